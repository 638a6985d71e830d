#include "wire/link_quality.h"

#include <algorithm>

namespace shardnat::wire {
namespace {

// A symptom changes after this many consecutive samples, so one outage or stall never activates it.
constexpr int kHysteresisSampleCount = 2;
// A loss sample ends early once it reaches either count, and otherwise after max_packet_age.
constexpr uint64_t kLossSampleBundleCount = 256;
constexpr uint64_t kLossSampleLostCount = 5;
// A sample shows loss if it exceeds both of these.
constexpr uint64_t kToleratedLossPercent = 2;
constexpr uint64_t kToleratedLostCount = 2;

}  // namespace

void LinkQuality::Symptom::RecordSample(bool is_present) {
  contrary_sample_count = is_present == is_active ? 0 : contrary_sample_count + 1;
  if (contrary_sample_count >= kHysteresisSampleCount) {
    *this = {is_present};
  }
}

void LinkQuality::TakeSample(Time now, const LinkProgress& progress, bool is_up) {
  next_sample_time_ = now + max_packet_age_ / kSamplesPerPacketAge;
  SampleLoss(progress);
  // A slow network delivers in bursts, and so causes brief overloads. Those explain no long delay.
  const bool was_mostly_overloaded = std::exchange(overloaded_bundle_surplus_, 0) > 0;
  delay_.RecordSample(is_up && !was_mostly_overloaded &&
                      progress.acknowledged_counter + 1 < checkpoints_[0].next_counter);
  was_overloaded_ = false;

  if (progress.sent_counter == 0) return;
  std::shift_right(checkpoints_.begin(), checkpoints_.end(), 1);
  checkpoints_[0] = {progress.sent_counter + 1, progress.last_send_time};
  for (const SendCheckpoint& checkpoint : checkpoints_) {
    if (now - checkpoint.time >= max_packet_age_) {
      min_fresh_counter_ = std::max(min_fresh_counter_, checkpoint.next_counter);
    }
  }
}

void LinkQuality::SampleLoss(const LinkProgress& progress) {
  const uint64_t expected_count = progress.expected_count - sampled_expected_count_;
  const uint64_t received_count = progress.received_count - sampled_received_count_;
  const uint64_t lost_count = expected_count - std::min(expected_count, received_count);
  if (++loss_period_count_ < kSamplesPerPacketAge && expected_count < kLossSampleBundleCount &&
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
