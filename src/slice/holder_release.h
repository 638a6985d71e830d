#pragma once

#include <vector>

#include "nat/session_store.h"
#include "replication/replicated_state.h"
#include "slice/slice_context.h"

namespace shardnat::slice {

// Finds the buckets of which the slice is a previous holder and in which it has no session left,
// and releases them after a barrier. A slice creates no session in such a bucket while the map
// version stays the same, so an incremental scan is exact and the packet path keeps no counts.
class HolderRelease {
 public:
  HolderRelease(SliceContext& context, const nat::SessionStore& sessions, replication::Log& log)
      : context_(context), sessions_(sessions), log_(log) {}

  // The context must have a map. Returns the time of the next call, unless the map or the commit
  // index changes earlier.
  Time Poll(Time now);

 private:
  enum class Phase : uint8_t { kIdle, kScanning, kAwaitingBarrier };

  void StartScan(Time now);
  void ContinueScan();

  SliceContext& context_;
  const nat::SessionStore& sessions_;
  replication::Log& log_;

  MapVersion version_ = 0;
  Phase phase_ = Phase::kIdle;
  Time next_scan_time_ = kNever;
  nat::SessionId next_session_id_ = 0;
  std::vector<placement::Bucket> candidates_;
  std::vector<bool> is_bucket_occupied_;
  replication::LogIndex barrier_ = 0;
};

}  // namespace shardnat::slice
