#pragma once

#include <memory>
#include <vector>

#include "absl/container/btree_map.h"
#include "placement/placement_map.h"
#include "store/access_records.h"
#include "store/address_records.h"
#include "store/policy_records.h"
#include "store/record_table.h"
#include "store/records.h"
#include "store/slice_record.h"
#include "store/vm_records.h"

namespace shardnat::store {

// One process's view of the store. It may be arbitrarily stale.
//
// If the store loses data, the revisions follow it backwards. Every table keeps the newest records
// that this process has seen, and `repairs` writes those back.
//
// A table that workers read must also be in shard::ShardSaver::SaveClusterState().
struct ClusterState {
  Revision revision = 0;
  RecordTable<ShardRegistration> registrations;
  RecordTable<ShardIntent> intents;
  RecordTable<SliceRecord> slices;  // Includes removed slices.
  RecordTable<TenantRecord> tenants;
  RecordTable<ReleaseRecord> releases;
  RecordTable<AddressPool> address_pools;
  RecordTable<AddressRecord> addresses;
  VmTable vms;
  ReservationTable reservations;
  RecordTable<HostRecord> hosts;    // Includes removed hosts.
  RecordTable<TokenRecord> tokens;  // Includes revoked tokens.
  RecordTable<RuleRecord> rules;    // Includes removed rules.

  placement::MapPointer
      map;  // Without the released holdings. Null before the first shard is added.
  Revision map_revision = 0;

  std::vector<std::shared_ptr<const Transaction>> repairs;
  // One message for each key whose value cannot be decoded.
  std::vector<std::string> decode_errors;
};

using ClusterStatePointer = std::shared_ptr<const ClusterState>;

}  // namespace shardnat::store
