#pragma once

#include <memory>

#include "nat/session_replica.h"
#include "replication/replicated_state.h"
#include "slice/address_table.h"
#include "slice/closure.h"
#include "slice/fast_slice.h"
#include "slice/rate_buckets.h"
#include "slice/referral_table.h"
#include "slice/slice_context.h"

namespace shardnat::slice {

// Learns of the commits that waiting packets depend on. Its methods may modify the table.
class SessionObserver {
 public:
  virtual ~SessionObserver() = default;
  // These are those of nat::SessionDelegate.
  virtual void HandleSessionConfirmed(Time now, nat::Session& session, bool is_new) = 0;
  virtual void PrefetchTenant(TenantId tenant) const = 0;
  virtual void HandleCountChange(TenantId tenant) = 0;
  virtual void HandleSessionRemoved(Time now, nat::SessionId id, TenantId tenant) = 0;
};

// Everything that a slice's log replicates: the session table, its VMs' locations, the referrals,
// the closure, the addresses, the rate buckets, and the version floor, which is the highest
// map version that any owner has acted on.
class ReplicatedTable : private nat::SessionDelegate {
 public:
  ReplicatedTable(const SliceContext& context, Random random, Time now,
                  nat::FlowEventSink* flow_events, FastSlice& fast_slice);

  nat::SessionReplica& nat() { return nat_; }
  const nat::SessionReplica& nat() const { return nat_; }
  nat::SessionTable& sessions() { return nat_.table(); }
  const nat::SessionTable& sessions() const { return nat_.table(); }

  ReferralTable& referrals() { return referrals_; }
  const ReferralTable& referrals() const { return referrals_; }
  RateBuckets& rate_buckets() { return rate_buckets_; }
  AddressTable& addresses() { return addresses_; }
  const AddressTable& addresses() const { return addresses_; }
  // Whether `tenant` has dedicated addresses, and this slice has shared ones.
  bool MustRefer(TenantId tenant) const {
    return !context_.IsDedicated() && addresses_.HasDedicatedAddresses(tenant);
  }
  Closure& closure() { return closure_; }
  const Closure& closure() const { return closure_; }
  MapVersion GetVersionFloor() const { return version_floor_; }

  // Whether it has all of the slice's committed state, so that the next process must restore it.
  bool holds_slice() const { return holds_slice_; }
  void SetHoldsSlice() { holds_slice_ = true; }
  // Whether it translates before it holds the slice, so that a session's absence proves nothing.
  bool IsPartial() const { return is_activated_ && !holds_slice_; }
  void SetActivated() { is_activated_ = true; }
  // Fills the empty table with that of the previous process.
  absl::Status Restore(Time now, const nat::SavedTable& saved);
  // Keeps `record` for the next process, unless it is one of the session table's.
  void SaveRecord(Time now, Bytes record);
  // Replaces the saved records with a snapshot in steps. Returns the time of the next call.
  Time CompactSavedRecords(Time now);

  // As buddy or learner. `bytes` are a log record, or a snapshot chunk with `position` 0.
  absl::Status ApplyRecord(Time now, Bytes bytes, replication::RecordPosition position);
  void PrefetchRecords(std::span<const Bytes> records) const;

  // See nat::SessionReplica::StartOwning(). `log` and `observer` must stay valid until
  // StopOwning().
  void StartOwning(Time now, nat::Inheritance inheritance, Duration confirmation_timeout,
                   replication::Log& log, SessionObserver& observer);

  // As owner.
  void StopOwning();
  // Has no effect unless `version` exceeds the floor.
  void RaiseVersionFloor(MapVersion version);
  // The index of the last record that this owner appended, or 0.
  replication::LogIndex GetLastRecordIndex() const { return last_record_index_; }
  std::unique_ptr<replication::SnapshotReader> StartSnapshot() const;

 private:
  // Saved releases name port indexes, so a restored table must number its addresses as this one
  // does. Passes the records for the addresses from `first_index` on to `save`.
  void SaveAddressOrder(size_t first_index, absl::FunctionRef<void(Bytes)> save);
  absl::Status ApplyToPart(Time now, Bytes bytes, replication::RecordPosition position);
  uint64_t AppendRecord(Bytes record) override;
  bool HasPartialFollower() const override { return log_->HasPartialFollower(); }
  void HandleFirstSession(VmId vm) override;
  void HandleSessionConfirmed(Time now, nat::Session& session, bool is_new) override {
    observer_->HandleSessionConfirmed(now, session, is_new);
  }
  void PrefetchTenant(TenantId tenant) const override { observer_->PrefetchTenant(tenant); }
  void HandleCountChange(TenantId tenant) override { observer_->HandleCountChange(tenant); }
  void HandleSessionRemoved(Time now, nat::SessionId id, const nat::Session& session) override;

  const SliceContext& context_;

  nat::SessionReplica nat_;
  nat::RecordLog saved_records_{sessions().storage()};
  ReferralTable referrals_;
  RateBuckets rate_buckets_;
  Closure closure_{context_};
  AddressTable addresses_{context_.id, nat_.table()};
  MapVersion version_floor_ = 0;
  bool holds_slice_ = false;
  bool is_activated_ = false;
  std::unique_ptr<replication::SnapshotReader> compaction_;
  bool has_early_address_ = false;  // In a snapshot, a session has preceded its prefix.
  replication::Log* log_ = nullptr;
  SessionObserver* observer_ = nullptr;
  replication::LogIndex last_record_index_ = 0;
};

}  // namespace shardnat::slice
