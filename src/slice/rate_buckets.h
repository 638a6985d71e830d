#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "replication/replicated_state.h"

namespace shardnat::slice {

// One replica of the token buckets of the tenants whose ledgers are on a slice. No token waits for
// a commit, so a takeover forgets those of the last round trip.
class RateBuckets {
 public:
  // When the bucket of `tenant` is full again.
  Time GetFullTime(TenantId tenant) const;

  // As owner.
  void SetFullTime(TenantId tenant, Time time);
  // No snapshot has the buckets. They follow in the log instead.
  void MarkAllUnlogged(Time now);
  // Leaves the changes for a later call while `log` admits nothing.
  void LogChanges(Time now, replication::Log& log);

  // `bytes` are a log record or a snapshot chunk of kRateBucketRecordType.
  absl::Status ApplyRecord(Time now, Bytes bytes);

 private:
  absl::btree_map<TenantId, Time> full_times_;
  absl::btree_set<TenantId> unlogged_tenants_;
};

}  // namespace shardnat::slice
