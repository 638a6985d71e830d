#include "wire/link_quality.h"

#include <algorithm>
#include <utility>

namespace shardnat::wire {
namespace {

constexpr int kSamplesPerHealthPeriod = 4;
// A condition changes after this many consecutive samples, so one outage or stall never sets it.
constexpr int kHysteresisSampleCount = 2;
// A loss sample ends early once it reaches either count, and otherwise after health_period.
constexpr uint64_t kLossSampleDatagramCount = 256;
constexpr uint64_t kLossSampleLostCount = 5;
// A sample shows loss if it exceeds both of these.
constexpr uint64_t kToleratedLossPercent = 2;
constexpr uint64_t kToleratedLostCount = 2;

}  // namespace

void LinkQuality::Hysteresis::RecordSample(bool is_present) {
  contrary_sample_count = is_present == is_active ? 0 : contrary_sample_count + 1;
  if (contrary_sample_count >= kHysteresisSampleCount) *this = {is_present};
}

void LinkQuality::TakeSampleIfDue(Time now, const LinkSession& session, bool is_up) {
  if (now < next_sample_time_) return;
  next_sample_time_ = now + health_period_ / kSamplesPerHealthPeriod;
  SampleLoss();
  // A slow network delivers in bursts, and so causes brief overloads. Those explain no long delay.
  const bool was_mostly_overloaded = std::exchange(overloaded_datagram_surplus_, 0) > 0;
  delay_.RecordSample(is_up && !was_mostly_overloaded &&
                      session.GetAcknowledgedTime() < sampled_send_time_);
  was_overloaded_ = false;
  sampled_send_time_ = session.GetLastSendTime();
}

void LinkQuality::SampleLoss() {
  const uint64_t lost_count = expected_count_ - std::min(expected_count_, received_count_);
  if (++loss_period_count_ < kSamplesPerHealthPeriod &&
      expected_count_ < kLossSampleDatagramCount && lost_count < kLossSampleLostCount &&
      !was_overloaded_) {
    return;
  }
  // A lossy link is avoided, and then carries too few datagrams to exceed the tolerated count.
  const uint64_t tolerated_count = loss_.is_active ? 0 : kToleratedLostCount;
  loss_.RecordSample(!was_overloaded_ && lost_count > tolerated_count &&
                     lost_count * 100 > expected_count_ * kToleratedLossPercent);
  loss_period_count_ = 0;
  expected_count_ = 0;
  received_count_ = 0;
}

}  // namespace shardnat::wire
