#include "replication/snapshot_window.h"

#include <utility>

namespace shardnat::replication {
namespace {

// No sample supports less, so that other traffic's queue cannot stop a snapshot.
constexpr size_t kMinSize = 8;
// In one round trip.
constexpr double kMaxGrowthFactor = 3;
// A round that loses more than this part of the window has overflowed a short queue. Each one
// halves the queueing delay for the rest of the snapshot.
constexpr size_t kLossDivisor = 8;
constexpr int kMaxOverflowCount = 3;

}  // namespace

void SnapshotWindow::HandleSample(Time now, const PathSample& sample, Duration path_delay,
                                  Duration max_queueing_delay) {
  const Duration round_trip_time = std::max<Duration>(now - sample.send_time, 1ns);
  // The delay of a path varies in proportion to its length.
  const Duration tolerated_delay = std::max(max_queueing_delay, path_delay / 4);
  // Until a queue forms, the window at least doubles in each round.
  const Duration queueing_delay =
      (has_seen_queue_ ? tolerated_delay : std::max(tolerated_delay, path_delay)) /
      (1 << overflow_count_);
  const double factor =
      std::min(ToMilliseconds(path_delay + queueing_delay) / ToMilliseconds(round_trip_time),
               kMaxGrowthFactor);
  current_size_ =
      std::max({kMinSize, current_size_,
                static_cast<size_t>(factor * static_cast<double>(sample.delivered_chunk_count))});

  shortest_round_trip_time_ = std::min(shortest_round_trip_time_, round_trip_time);
  lost_segment_count_ += sample.lost_segment_count;
  if (sample.send_time < round_start_) return;
  has_seen_queue_ = shortest_round_trip_time_ > path_delay + tolerated_delay / 2;
  if (lost_segment_count_ > GetSize() / kLossDivisor) {
    overflow_count_ = std::min(overflow_count_ + 1, kMaxOverflowCount);
  }
  round_start_ = now;
  previous_size_ = std::exchange(current_size_, 0);
  shortest_round_trip_time_ = Duration::max();
  lost_segment_count_ = 0;
}

}  // namespace shardnat::replication
