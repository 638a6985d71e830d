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
// Every table must also be in VisitTablePairs().
struct ClusterState {
  Revision revision = 0;
  StoreId store_id = 0;
  // The Unix time of a read for a change, or 0. It is the least generation of the tenants, rules
  // and intents that the change writes, so they supersede any that the store has lost.
  uint64_t read_time_ms = 0;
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
  // Whether it is a previous process's state, which may contradict the store. See store/seed.h.
  bool is_seed = false;
  // Why the process has ignored its seed.
  absl::Status seed_status;
  // Those of the seed, if the store has been restored or replaced since it was saved.
  std::vector<ReplicaId> members_before_restore;
};

// Calls `visit` with each table of `first` and the same table of `second`.
template <typename State, typename Visitor>
void VisitTablePairs(const ClusterState& first, State& second, const Visitor& visit) {
  visit(first.registrations, second.registrations);
  visit(first.intents, second.intents);
  visit(first.slices, second.slices);
  visit(first.tenants, second.tenants);
  visit(first.releases, second.releases);
  visit(first.address_pools, second.address_pools);
  visit(first.addresses, second.addresses);
  visit(first.vms, second.vms);
  visit(first.reservations, second.reservations);
  visit(first.hosts, second.hosts);
  visit(first.tokens, second.tokens);
  visit(first.rules, second.rules);
}

using ClusterStatePointer = std::shared_ptr<const ClusterState>;

}  // namespace shardnat::store
