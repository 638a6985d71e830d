#include "wire/link_quality.h"

#include <algorithm>
#include <utility>

namespace shardnat::wire {
namespace {

// A symptom changes after this many consecutive samples, so one outage or stall never activates it.
constexpr int kHysteresisSampleCount = 2;
// A loss sample ends early once it reaches either count, and otherwise after health_period.
constexpr uint64_t kLossSampleBundleCount = 256;
constexpr uint64_t kLossSampleLostCount = 5;
// A sample shows loss if it exceeds both of these.
constexpr uint64_t kToleratedLossPercent = 2;
constexpr uint64_t kToleratedLostCount = 2;
// A bundle that is not ancient is at most twice as old, and timestamps cover 32 s.
constexpr Duration kCheckpointInterval = 10s;

}  // namespace

void LinkQuality::Symptom::RecordSample(bool is_present) {
  contrary_sample_count = is_present == is_active ? 0 : contrary_sample_count + 1;
  if (contrary_sample_count >= kHysteresisSampleCount) {
    *this = {is_present};
  }
}

void LinkQuality::TakeSample(Time now, const LinkProgress& progress, bool is_up) {
  next_sample_time_ = now + health_period_ / kSamplesPerHealthPeriod;
  SampleLoss(progress);
  // A slow network delivers in bursts, and so causes brief overloads. Those explain no long delay.
  const bool was_mostly_overloaded = std::exchange(overloaded_bundle_surplus_, 0) > 0;
  delay_.RecordSample(is_up && !was_mostly_overloaded &&
                      progress.acknowledged_counter < sampled_sent_counter_);
  was_overloaded_ = false;
  sampled_sent_counter_ = progress.sent_counter;

  // After a long stall, the new checkpoint is old too.
  while (progress.sent_counter != 0 && now - checkpoint_.time >= kCheckpointInterval) {
    min_recent_counter_ = checkpoint_.next_counter;
    if (checkpoint_.next_counter > progress.sent_counter) break;
    checkpoint_ = {progress.sent_counter + 1, progress.last_send_time};
  }
}

void LinkQuality::SampleLoss(const LinkProgress& progress) {
  const uint64_t expected_count = progress.expected_count - sampled_expected_count_;
  const uint64_t received_count = progress.received_count - sampled_received_count_;
  const uint64_t lost_count = expected_count - std::min(expected_count, received_count);
  if (++loss_period_count_ < kSamplesPerHealthPeriod && expected_count < kLossSampleBundleCount &&
      lost_count < kLossSampleLostCount && !was_overloaded_) {
    return;
  }
  // A lossy link is avoided, and then carries too few bundles to exceed the tolerated count.
  const uint64_t tolerated_count = loss_.is_active ? 0 : kToleratedLostCount;
  has_last_sample_loss_ =
      lost_count > tolerated_count && lost_count * 100 > expected_count * kToleratedLossPercent;
  loss_.RecordSample(!was_overloaded_ && has_last_sample_loss_);
  loss_period_count_ = 0;
  sampled_expected_count_ = progress.expected_count;
  sampled_received_count_ = progress.received_count;
}

}  // namespace shardnat::wire
