#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/check.h"
#include "replication/replicated_state.h"

namespace shardnat::replication {

// The simplest replicated state: a growing set of numbers.
class KeySetState final : public ReplicatedState {
 public:
  using Key = uint64_t;

  struct Insertion {
    Key key = 0;
    LogIndex index = 0;
    Epoch epoch = 0;
    Time time;
  };

  struct Ownership {
    Epoch epoch = 0;
    OwnershipCause cause = OwnershipCause::kCreation;
    Time start_time;
  };

  // Requires log().
  void Insert(Time now, Key key);

  void StartOwning(Time now, Epoch epoch, OwnershipCause cause, Log& log) override;
  void HandleCommit(Time now, LogIndex commit_index) override;
  void SetStaleLease(StaleLease lease) override { stale_lease_ = lease; }
  void RepeatUncommittedSessions(Time now) override;
  std::unique_ptr<SnapshotReader> StartSnapshot() override;
  bool AppendDeferredRecords(Time /*now*/) override { return !has_deferred_records_; }
  void StopOwning(Time now) override;
  absl::Status ApplyRecord(Time now, Bytes record, RecordPosition position) override;
  void HandleAppliedCommit(Time now, RecordPosition position) override;
  void StartStaging(Time now) override;
  bool IsStagingReady() const override { return is_staging_ready_; }
  void SetStagingReady(bool is_ready) { is_staging_ready_ = is_ready; }
  absl::Status ApplySnapshotChunk(Time now, Bytes chunk) override;
  void ActivateStaging(Time /*now*/) override { SHARDNAT_CHECK(IsStaging() && keys_.empty()); }
  void InstallStaging(Time now) override;
  void DiscardStaging() override;
  void Clear() override;

  void RejectNextRecord() { rejects_next_record_ = true; }
  void RejectSnapshots() { rejects_snapshots_ = true; }
  void DeferRecordsForever() { has_deferred_records_ = true; }
  // Returns the insertions that were committed since the last call.
  std::vector<Insertion> TakeCommittedInsertions() { return std::exchange(committed_, {}); }

  const std::set<Key>& keys() const { return keys_; }
  // Whether a follower with a lease would use `key`.
  bool IsUsable(Key key) const { return keys_.contains(key) && !applied_positions_.contains(key); }
  bool IsStaging() const { return staging_keys_.has_value(); }
  // Null unless this is the owner's state.
  Log* log() const { return log_; }
  StaleLease stale_lease() const { return stale_lease_; }
  const Ownership& last_ownership() const { return last_ownership_; }

 private:
  std::set<Key> keys_;
  std::optional<std::set<Key>> staging_keys_;
  std::map<Key, RecordPosition> applied_positions_;  // Of the live table's uncommitted records.
  Log* log_ = nullptr;
  Ownership last_ownership_;
  StaleLease stale_lease_;
  std::deque<Insertion> uncommitted_;
  std::vector<Insertion> committed_;
  bool rejects_next_record_ = false;
  bool is_staging_ready_ = true;
  bool rejects_snapshots_ = false;
  bool has_deferred_records_ = false;
};

}  // namespace shardnat::replication
