#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace shardnat::wire {

// The running totals of one link.
struct LinkProgress {
  uint64_t sent_counter = 0;          // Of the last bundle sent.
  uint64_t acknowledged_counter = 0;  // The highest that the peer has acknowledged.
  Time last_send_time;
  uint64_t expected_count = 0;  // Bundles that the peer has sent, judging by their counters.
  uint64_t received_count = 0;
};

// Derives loss, delay and the age of received bundles from periodic samples of a LinkProgress.
class LinkQuality {
 public:
  explicit LinkQuality(Duration max_packet_age) : max_packet_age_(max_packet_age) {}

  // Must be called before the link sends or receives at a new time. Cheap between samples.
  void Update(Time now, const LinkProgress& progress, bool is_up) {
    if (now >= next_sample_time_) TakeSample(now, progress, is_up);
  }
  // Must be called for each received bundle. `is_overloaded` tells whether either end is.
  void RecordBundle(bool is_overloaded) {
    was_overloaded_ |= is_overloaded;
    overloaded_bundle_surplus_ += is_overloaded ? 1 : -1;
  }

  // Whether the peer's bundles are persistently lost.
  bool IsLossy() const { return loss_.is_active; }
  // Whether IsLossy(), or the last sample had such loss, even during an overload.
  bool HasLoss() const { return loss_.is_active || has_last_sample_loss_; }
  // Whether acknowledgments persistently take over a quarter of max_packet_age.
  bool IsSlow() const { return delay_.is_active; }
  // Whether a bundle with this acknowledgment may be older than max_packet_age. A bundle is younger
  // than the one that it acknowledges, so this needs no common clock and covers a stall of either
  // end as well as a delay in the network.
  bool IsStale(uint64_t acknowledged_counter) const {
    return acknowledged_counter < min_fresh_counter_;
  }

 private:
  static constexpr size_t kSamplesPerPacketAge = 4;

  // A condition with hysteresis.
  struct Symptom {
    void RecordSample(bool is_present);

    bool is_active = false;
    int contrary_sample_count = 0;
  };

  // Every bundle below `next_counter` was sent by `time`.
  struct SendCheckpoint {
    uint64_t next_counter = 0;
    Time time;
  };

  void TakeSample(Time now, const LinkProgress& progress, bool is_up);
  void SampleLoss(const LinkProgress& progress);

  Time next_sample_time_ = Time::min();
  uint64_t min_fresh_counter_ = 0;
  bool was_overloaded_ = false;
  bool has_last_sample_loss_ = false;
  // In the current sample, the bundles received during an overload minus all others.
  int overloaded_bundle_surplus_ = 0;
  Symptom loss_;
  Symptom delay_;
  Duration max_packet_age_;
  size_t loss_period_count_ = 0;
  uint64_t sampled_expected_count_ = 0;
  uint64_t sampled_received_count_ = 0;
  std::array<SendCheckpoint, kSamplesPerPacketAge + 1> checkpoints_{};  // Newest first.
};

}  // namespace shardnat::wire
