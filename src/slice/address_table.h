#pragma once

#include <memory>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_set.h"
#include "absl/status/statusor.h"
#include "nat/session_table.h"
#include "replication/replicated_state.h"
#include "store/records.h"

namespace shardnat::slice {

namespace proto {
class AddressRecord;
class TenantAddresses;
}  // namespace proto

void EncodeTenantAddresses(TenantId tenant, const store::TenantAddresses& addresses,
                           proto::TenantAddresses& message);
absl::StatusOr<store::TenantAddresses> DecodeTenantAddresses(const proto::TenantAddresses& message);

// One replica of what a slice's owners have learned about addresses: the slice's added prefixes,
// its drained addresses, and every tenant's dedicated ones. An owner with an older view of the
// store therefore cannot undo a change that an earlier one has committed.
//
// An entry is only ever replaced by a newer one, so records may repeat and apply in any order.
class AddressTable {
 public:
  struct Drain {
    uint64_t generation = 0;  // Of the store::AddressRecord.
    bool is_drained = false;
  };
  using Drains = absl::btree_map<Ipv4Address, Drain>;
  using Tenants = absl::btree_map<TenantId, store::TenantAddresses>;

  AddressTable(SliceId slice, nat::SessionTable& sessions) : slice_(slice), sessions_(sessions) {}

  bool IsEmpty() const { return added_prefixes_.empty() && drains_.empty() && tenants_.empty(); }
  const std::vector<Ipv4Prefix>& added_prefixes() const { return added_prefixes_; }
  const Drains& drains() const { return drains_; }
  const Tenants& tenants() const { return tenants_; }
  // Each returns generation 0 if there is no entry.
  Drain GetDrain(Ipv4Address address) const;
  const store::TenantAddresses& GetTenant(TenantId tenant) const;
  bool HasDedicatedAddresses(TenantId tenant) const { return !GetTenant(tenant).usable.empty(); }
  // These three are for home_group.h.
  bool HasHomeGroups() const { return home_group_count_ > 0; }
  // Whether this slice is the tenant's home group, and no other slice can have a session of it.
  bool IsExclusive(TenantId tenant) const { return exclusive_tenants_.contains(tenant); }
  // The other tenants whose home group this slice is.
  const absl::btree_set<TenantId>& unsettled_tenants() const { return unsettled_tenants_; }

  // The owner's changes. Each returns false, and logs nothing, unless its entry is new or newer.
  bool AddPrefix(Ipv4Prefix prefix, replication::Log& log);
  bool SetDrain(Ipv4Address address, Drain drain, replication::Log& log);
  bool SetTenant(TenantId tenant, const store::TenantAddresses& addresses, replication::Log& log);
  // For an unsettled tenant. It lasts until the tenant's entry is replaced.
  void MarkExclusive(TenantId tenant, replication::Log& log);

  // `bytes` are a log record or a snapshot chunk of kAddressRecordType.
  absl::Status ApplyRecord(Bytes bytes);
  std::unique_ptr<replication::SnapshotReader> StartSnapshot() const;

 private:
  class Reader;

  absl::StatusOr<bool> MergePrefix(Ipv4Prefix prefix);
  bool MergeDrain(Ipv4Address address, Drain drain);
  bool MergeTenant(TenantId tenant, const store::TenantAddresses& addresses);
  void MergeExclusive(TenantId tenant);
  void AppendTenant(TenantId tenant, proto::AddressRecord& record) const;
  void LogTenant(TenantId tenant, replication::Log& log) const;

  const SliceId slice_;
  nat::SessionTable& sessions_;
  std::vector<Ipv4Prefix> added_prefixes_;
  Drains drains_;
  Tenants tenants_;
  size_t home_group_count_ = 0;
  absl::flat_hash_set<TenantId> exclusive_tenants_;
  absl::btree_set<TenantId> unsettled_tenants_;
};

}  // namespace shardnat::slice
