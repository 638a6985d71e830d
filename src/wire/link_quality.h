#pragma once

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

// Derives loss and delay from periodic samples of a LinkProgress.
class LinkQuality {
 public:
  explicit LinkQuality(Duration health_period) : health_period_(health_period) {}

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
  // Whether acknowledgments persistently take over a quarter of health_period.
  bool IsSlow() const { return delay_.is_active; }
  // Whether a bundle's `delay` is as long as that of a slow link's acknowledgments.
  bool IsLate(Duration delay) const { return delay >= health_period_ / kSamplesPerHealthPeriod; }
  // Whether a bundle with this acknowledgment may be so old that BundleHeader::open_timestamp has
  // wrapped around. A bundle is younger than the one that it acknowledges.
  bool IsAncient(uint64_t acknowledged_counter) const {
    return acknowledged_counter < min_recent_counter_;
  }

 private:
  static constexpr size_t kSamplesPerHealthPeriod = 4;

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
  uint64_t min_recent_counter_ = 0;
  bool was_overloaded_ = false;
  bool has_last_sample_loss_ = false;
  // In the current sample, the bundles received during an overload minus all others.
  int overloaded_bundle_surplus_ = 0;
  Symptom loss_;
  Symptom delay_;
  Duration health_period_;
  size_t loss_period_count_ = 0;
  uint64_t sampled_expected_count_ = 0;
  uint64_t sampled_received_count_ = 0;
  uint64_t sampled_sent_counter_ = 0;
  SendCheckpoint checkpoint_;
};

}  // namespace shardnat::wire
