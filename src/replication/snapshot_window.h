#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace shardnat::replication {

// What one ack shows about the path to the follower, and about the follower's speed.
struct PathSample {
  Time send_time;                    // Of the latest transmission that has arrived.
  size_t delivered_chunk_count = 0;  // Acked since `send_time`.
  size_t lost_segment_count = 0;     // Since the previous sample.
};

// The congestion window of one snapshot, in chunks: the highest recent rate of delivery, times the
// path's own round trip and a bounded queueing delay. Jitter and batching leave some samples at the
// full rate, whereas no sample exceeds a bottleneck's. See journal/bug-slow-snapshots.md.
class SnapshotWindow {
 public:
  SnapshotWindow(Time now, size_t initial_size) : round_start_(now), previous_size_(initial_size) {}

  // `path_delay` is the round trip without a snapshot's queue.
  void HandleSample(Time now, const PathSample& sample, Duration path_delay,
                    Duration max_queueing_delay);

  size_t GetSize() const { return std::max(previous_size_, current_size_); }

 private:
  // A round ends with the first ack of something that was sent after its start.
  Time round_start_;
  // The greatest size that a sample of the previous and of the current round supports.
  size_t previous_size_;
  size_t current_size_ = 0;
  size_t lost_segment_count_ = 0;  // In the current round.
  int overflow_count_ = 0;         // The rounds that have lost many segments.
  bool has_seen_queue_ = false;
  Duration shortest_round_trip_time_ = Duration::max();  // Of the current round.
};

}  // namespace shardnat::replication
