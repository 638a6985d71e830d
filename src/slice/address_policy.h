#pragma once

#include <memory>
#include <vector>

#include "absl/container/btree_map.h"
#include "slice/replicated_table.h"

namespace shardnat::slice {

// Decides, during one epoch, which addresses a new flow may get. It copies the store's records to
// the AddressTable, applies that to the port allocator, and reports the drained and released
// addresses that have become empty. See journal/address-groups.md and model/address_release.pml.
class AddressPolicy {
 public:
  AddressPolicy(SliceContext& context, ReplicatedTable& table, replication::Log& log);

  // Must be called before the first packet, and after each change of the context's map or address
  // records.
  void HandleClusterChange();
  // Another slice has sent its entry of `tenant`.
  void AdoptTenant(TenantId tenant, const store::TenantAddresses& addresses);
  // Returns the time of the next call.
  Time Poll(Time now);

  // Whether this owner has logged all entries of the table, so that a barrier commits them.
  bool IsRepeated() const { return !repetition_; }
  // Whether every later owner will have all entries that the table has now.
  bool IsCommitted() const { return IsRepeated() && log_.GetCommitIndex() >= last_log_index_; }

 private:
  // Each returns whether it has changed the table.
  bool CopyPrefixes();
  bool CopyTenants();
  bool CopyAddressRecords();
  bool CopyTenant(TenantId tenant, const store::TenantAddresses& addresses);

  void ConfigureAllocator();  // Unless it is current.
  void AssignDedicatedAddresses();
  void EnableSharedAddresses();
  bool IsEmpty(Time now, const store::AddressRecord& record) const;
  Time ConfirmEmptyAddresses(Time now);

  SliceContext& context_;
  ReplicatedTable& table_;
  AddressTable& addresses_;
  replication::Log& log_;

  AddressRecords copied_records_;
  MapVersion copied_map_version_ = 0;
  bool is_allocator_current_ = false;
  // The buddy may lack entries that this replica made in an earlier epoch, so all are logged again.
  std::unique_ptr<replication::SnapshotReader> repetition_;
  replication::LogIndex last_log_index_ = 0;

  absl::btree_map<Ipv4Address, store::AddressRecord> emptying_records_;
  std::vector<store::AddressRecord> empty_records_;  // They wait for `empty_barrier_`.
  replication::LogIndex empty_barrier_ = 0;
  Time next_scan_time_ = Time::min();
};

}  // namespace shardnat::slice
