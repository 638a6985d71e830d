#include "bench/generator/trial.h"

#include <algorithm>
#include <numeric>

namespace shardnat::bench {

void DelayHistogram::AddDelay(Duration delay) {
  ++counts_[std::min<size_t>(delay / kBucketWidth, counts_.size() - 1)];
}

void DelayHistogram::AddHistogram(const DelayHistogram& other) {
  for (size_t index = 0; index < counts_.size(); ++index) counts_[index] += other.counts_[index];
}

Duration DelayHistogram::GetQuantile(double fraction) const {
  const double rank = fraction * std::accumulate(counts_.begin(), counts_.end(), 0.0);
  int64_t bucket_count = 0;
  for (double sample_count = 0; sample_count < rank; ++bucket_count)
    sample_count += counts_[bucket_count];
  return bucket_count * kBucketWidth;
}

void TrialResult::AddResult(const TrialResult& other) {
  data.sent += other.data.sent;
  data.received += other.data.received;
  control.sent += other.control.sent;
  control.received += other.control.received;
  started_flow_count += other.started_flow_count;
  completed_flow_count += other.completed_flow_count;
  unestablished_flow_count += other.unestablished_flow_count;
  wrong_packet_count += other.wrong_packet_count;
  delays.AddHistogram(other.delays);
}

}  // namespace shardnat::bench
