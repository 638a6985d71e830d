#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace shardnat::tunnel {

// Decides from one path's probes and counts whether it is slow or lossy. A single outage or stall
// is neither. See journal/path-health.md.
//
// With the default health period, a path is degraded if its round trip stays above 50 ms, or it
// keeps losing over 2% of its datagrams. A lossy one is avoided for 5 s, and for up to 180 s if the
// loss keeps returning.
class PathQuality {
 public:
  static constexpr int kSamplesPerHealthPeriod = 4;

  // Samples and hold-downs scale with `health_period`.
  explicit PathQuality(Duration health_period) : health_period_(health_period) {}

  // A later echo counts as lost. The limit is lower just after a hold-down.
  Duration GetMaxRoundTrip() const { return std::max<Duration>(50ms, health_period_ / 20); }

  void RecordProbe(Time now);
  // `probe_count` includes the probes since the previous echo, which are lost.
  void RecordEcho(Time now, Duration round_trip, uint32_t probe_count);
  // For the echo of a probe that RecordEcho() has just counted as lost.
  void RecordOvertakenEcho() { probes_.lost_count -= probes_.lost_count != 0; }
  void RecordDatagrams(uint32_t sent_count, uint32_t lost_count);
  // For those that the next hop has not counted. They are lost only if its worker does not find
  // them either, which a worker with a backlog reports late or never.
  void RecordMissingDatagrams(uint32_t count) { missing_count_ += count; }

  // Whether none of the last probes had an echo within GetMaxRoundTrip().
  bool IsLate(Time now) const { return now >= late_time_; }
  bool IsDegraded(Time now) const { return IsLate(now) || now < hold_down_end_; }
  // Unlike IsDegraded(), it does not last through a hold-down.
  bool IsFailing(Time now) const {
    return IsLate(now) || (now < hold_down_end_ && now < loss_time_ + 2 * health_period_);
  }
  // Whether the last sample lost so many datagrams that copies would only displace others.
  bool IsCongested() const { return is_congested_; }
  // Whether the last sample missed a datagram, and most of its echoes took much longer than usual.
  bool HasFullQueue() const { return has_full_queue_; }
  // Whether it also missed over 5% of its datagrams.
  bool IsDropping() const { return is_dropping_; }
  // Whether this sample or the last had a loss, so that a verdict needs more than the idle probes.
  bool NeedsProbes(Time now) const {
    return (had_loss_ || probes_.GetExcessiveLossCount() != 0) && !IsDegraded(now);
  }

 private:
  struct Tally {
    // Returns 0 if the fraction is tolerable.
    uint64_t GetExcessiveLossCount() const;

    uint64_t sent_count = 0;
    uint64_t lost_count = 0;
  };

  Duration GetEchoTimeout(Time now) const;
  void DetectOverflow(Time now);
  void EndSample(Time now);

  Duration health_period_;
  int unanswered_probe_count_ = 0;
  int late_echo_count_ = 0;     // Since the last timely one.
  Duration idle_round_trip_{};  // Of the last echo during a hold-down.
  Time late_time_ = kNever;
  // A sample ends with an echo, so that an outage of any length is within one sample.
  Time sample_end_ = Time::min();
  Tally probes_;
  Tally datagrams_;
  uint64_t missing_count_ = 0;
  int echo_count_ = 0;
  int queued_echo_count_ = 0;
  Duration round_trip_sum_{};
  std::optional<Duration> usual_round_trip_;   // Smoothed over the samples of a healthy path.
  Duration min_round_trip_ = Duration::max();  // Replaces that until the first such sample.
  bool had_loss_ = false;
  bool is_congested_ = false;
  bool has_full_queue_ = false;
  bool is_dropping_ = false;
  Time loss_time_ = Time::min();
  int lossy_sample_count_ = 0;  // Each sample without a loss cancels one.
  Duration hold_down_{};
  Time hold_down_end_ = Time::min();
};

}  // namespace shardnat::tunnel
