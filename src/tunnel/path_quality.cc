#include "tunnel/path_quality.h"

#include <algorithm>

namespace shardnat::tunnel {
namespace {

constexpr int kLateProbeCount = 3;
constexpr uint64_t kToleratedLossPercent = 2;
constexpr uint64_t kHeavyLossPercent = 25;
constexpr uint64_t kDroppingLossPercent = 5;
constexpr Duration kMinQueueingDelay = 1ms;
constexpr int kUsualRoundTripDivisor = 16;
constexpr int kMaxLossySampleCount = 3;
constexpr uint64_t kMinCongestionLossCount = 100;

// In health periods. A path with too little throughput loses nothing while it is avoided, so the
// hold-down grows if the loss returns within kRecurrenceWindow.
constexpr int kFirstHoldDown = 5;
constexpr int kMaxHoldDown = 180;
constexpr int kRecurrenceWindow = 10;
constexpr int kHoldDownGrowthFactor = 6;

}  // namespace

void PathQuality::RecordProbe(Time now) {
  if (late_time_ == kNever && ++unanswered_probe_count_ == kLateProbeCount) {
    late_time_ = now + GetEchoTimeout(now);
  }
}

void PathQuality::RecordEcho(Time now, Duration round_trip, uint32_t probe_count) {
  if (now >= sample_end_) EndSample(now);
  ++echo_count_;
  round_trip_sum_ += round_trip;
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  queued_echo_count_ +=
      round_trip > usual_round_trip_.value_or(min_round_trip_) * 3 / 2 + kMinQueueingDelay;
  if (now < hold_down_end_) idle_round_trip_ = round_trip;
  const bool is_timely = round_trip <= GetEchoTimeout(now);
  if (is_timely) {
    unanswered_probe_count_ = 0;
    late_echo_count_ = 0;
    late_time_ = kNever;
  } else if (late_echo_count_ + 1 < kLateProbeCount) {
    ++late_echo_count_;
  } else {
    // In a growing queue, these probes were sent before the last timely echo arrived.
    late_time_ = std::min(late_time_, now);
  }
  probes_.sent_count += probe_count;
  probes_.lost_count += probe_count - is_timely;
}

void PathQuality::RecordDatagrams(uint32_t sent_count, uint32_t lost_count) {
  datagrams_.sent_count += sent_count;
  datagrams_.lost_count += lost_count;
}

// The end of a hold-down returns all load at once. If the path cannot carry it, the queue keeps
// growing for a round trip after it has reached the limit.
Duration PathQuality::GetEchoTimeout(Time now) const {
  return now >= hold_down_end_ && now < hold_down_end_ + health_period_
             ? std::min(idle_round_trip_ + GetMaxRoundTrip() / 2, GetMaxRoundTrip())
             : GetMaxRoundTrip();
}

uint64_t PathQuality::Tally::GetExcessiveLossCount() const {
  return lost_count * 100 > sent_count * kToleratedLossPercent ? lost_count : 0;
}

void PathQuality::DetectOverflow(Time now) {
  has_full_queue_ = missing_count_ > 0 && 2 * queued_echo_count_ > echo_count_;
  is_dropping_ =
      has_full_queue_ && missing_count_ * 100 > datagrams_.sent_count * kDroppingLossPercent;
  if (echo_count_ > 0 && missing_count_ == 0 && !IsDegraded(now)) {
    const Duration mean = round_trip_sum_ / echo_count_;
    const Duration usual = usual_round_trip_.value_or(mean);
    usual_round_trip_ = usual + (mean - usual) / (mean < usual ? 2 : kUsualRoundTripDivisor);
  }
  missing_count_ = 0;
  echo_count_ = queued_echo_count_ = 0;
  round_trip_sum_ = {};
}

void PathQuality::EndSample(Time now) {
  const uint64_t lost_count = probes_.GetExcessiveLossCount() + datagrams_.GetExcessiveLossCount();
  is_congested_ = datagrams_.GetExcessiveLossCount() >= kMinCongestionLossCount;
  DetectOverflow(now);
  had_loss_ = lost_count > 0;
  lossy_sample_count_ =
      std::clamp(lossy_sample_count_ + (lost_count > 1) - !had_loss_, 0, kMaxLossySampleCount);
  // Two losses in one small sample also occur on a path whose loss is tolerable.
  const bool is_heavy =
      lost_count * 100 > (probes_.sent_count + datagrams_.sent_count) * kHeavyLossPercent;
  if (lost_count > 1 && (is_heavy || lossy_sample_count_ > 1)) loss_time_ = now;
  const Duration first_hold_down = kFirstHoldDown * health_period_;
  if (now < hold_down_end_) {
    if (had_loss_) hold_down_end_ = std::max(hold_down_end_, now + first_hold_down);
    // An idle path's samples have so few probes that a second loss in one of them is rare.
    if (is_heavy) loss_time_ = now;
  } else if (lossy_sample_count_ >= kMaxLossySampleCount) {
    hold_down_ = now < hold_down_end_ + kRecurrenceWindow * health_period_
                     ? std::min(kHoldDownGrowthFactor * hold_down_, kMaxHoldDown * health_period_)
                     : first_hold_down;
    hold_down_end_ = now + hold_down_;
  }
  sample_end_ = now + health_period_ / kSamplesPerHealthPeriod;
  probes_ = datagrams_ = {};
}

}  // namespace shardnat::tunnel
