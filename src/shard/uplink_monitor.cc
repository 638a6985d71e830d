#include "shard/uplink_monitor.h"

#include <algorithm>
#include <utility>

namespace shardnat::shard {
namespace {

using replication::UplinkReport;

constexpr int kExtraPingCount = 10;

// The consecutive unanswered probes that make an uplink silent. The last two have extra pings, so
// a gateway that ignores half of all pings causes that once in 8 million times.
constexpr int kSilenceThreshold = 5;
constexpr int kSinglePingFailureCount = 3;
constexpr int kRecoveryAnswerCount = 5;

// An uplink is lossy from kMinLossCount losses in this many probes, until they have no loss.
constexpr size_t kLossWindowSize = 32;
constexpr size_t kMinLossCount = 8;

// A measurement lasts this many probes. The next can start only when its age reaches
// kNoMeasurement, which bounds the load on a gateway that limits pings.
constexpr int kMeasurementProbeCount = 15;
// The uplink is also lossy once a measurement has this many losses, in at most 6 times as many
// pings.
constexpr int kMinMeasuredLossCount = 12;
constexpr int kMaxPingsPerMeasuredLoss = 6;

absl::Status MakeLossError() {
  return absl::DataLossError("the uplink loses or delays ICMP echo requests");
}

}  // namespace

int UplinkMonitor::GetExtraPingCount() const {
  const bool may_become_silent = consecutive_failure_count_ >= kSinglePingFailureCount;
  return silence_.ok() && (IsMeasuring() || may_become_silent) ? kExtraPingCount : 0;
}

void UplinkMonitor::StartMeasurement() {
  if (measurement_age_ != UplinkReport::kNoMeasurement) return;
  measurement_age_ = 0;
  measurement_ = {};
}

bool UplinkMonitor::IsMeasuring() const { return measurement_age_ < kMeasurementProbeCount; }

bool UplinkMonitor::RecordProbe(const absl::Status& result, const BgpSession& bgp_session,
                                ExtraPings extra_pings) {
  const std::pair previous(status(), GetReport());
  UpdateBgpSession(bgp_session);
  probe_count_ = std::min(probe_count_ + 1, kHistorySize);
  UpdateSilence(extra_pings.answered_count > 0 ? absl::OkStatus() : result);
  UpdateLoss(result);
  UpdateMeasurement(result, extra_pings);
  return std::pair(status(), GetReport()) != previous;
}

void UplinkMonitor::UpdateMeasurement(const absl::Status& result, ExtraPings extra_pings) {
  // A probe without any answer is an outage, which must not count as many losses.
  if (IsMeasuring() && (IsUsable(result) || extra_pings.answered_count > 0)) {
    measurement_.ping_count += extra_pings.sent_count;
    measurement_.loss_count += extra_pings.sent_count - extra_pings.answered_count;
    if (measurement_.loss_count >= kMinMeasuredLossCount &&
        measurement_.loss_count * kMaxPingsPerMeasuredLoss >= measurement_.ping_count) {
      loss_.Update(MakeLossError());
    }
  }
  if (measurement_age_ != UplinkReport::kNoMeasurement) {
    ++measurement_age_;
    requests_measurement_ &= IsMeasuring();
  } else if (!result.ok() && silence_.ok()) {
    StartMeasurement();
    requests_measurement_ = true;
  }
}

void UplinkMonitor::UpdateBgpSession(const BgpSession& session) {
  const bool has_changed = probe_count_ > 0 && session.status.ok() != bgp_session_.ok();
  bgp_change_age_ = has_changed ? 0 : std::min<int>(bgp_change_age_ + 1, UplinkReport::kMaxBgpAge);
  bgp_data_age_ = std::min<int64_t>(session.silence / kProbeInterval, UplinkReport::kMaxBgpAge);
  bgp_session_ = session.status;
}

void UplinkMonitor::UpdateSilence(const absl::Status& result) {
  const bool is_answered = IsUsable(result);
  consecutive_failure_count_ = is_answered ? 0 : consecutive_failure_count_ + 1;
  if (consecutive_failure_count_ >= kSilenceThreshold) {
    consecutive_failure_count_ = kSilenceThreshold;
    missing_answer_count_ = kRecoveryAnswerCount;
    silence_ = result;
  } else if (is_answered && !silence_.ok() && --missing_answer_count_ == 0) {
    silence_ = absl::OkStatus();
  }
}

void UplinkMonitor::UpdateLoss(const absl::Status& result) {
  (losses_ <<= 1)[0] = !result.ok();
  const size_t recent_loss_count = (losses_ << (kHistorySize - kLossWindowSize)).count();
  if (recent_loss_count == 0) {
    loss_ = absl::OkStatus();
  } else if (recent_loss_count >= kMinLossCount && !result.ok() && silence_.ok()) {
    loss_ = absl::IsDataLoss(result) ? result : MakeLossError();
  }
}

absl::Status UplinkMonitor::status() const {
  absl::Status status = silence_;
  status.Update(bgp_session_);
  status.Update(loss_);
  return status;
}

UplinkReport UplinkMonitor::GetReport() const {
  const int flags = (loss_.ok() ? 0 : UplinkReport::kLossyFlag) |
                    (silence_.ok() ? 0 : UplinkReport::kSilentFlag) |
                    (bgp_session_.ok() ? 0 : UplinkReport::kNoBgpSessionFlag) |
                    (consecutive_failure_count_ > 0 ? UplinkReport::kUnansweredFlag : 0) |
                    (requests_measurement_ ? UplinkReport::kRequestsMeasurementFlag : 0);
  return {.probe_count = static_cast<uint8_t>(probe_count_),
          .loss_count = static_cast<uint8_t>(losses_.count()),
          .measurement = measurement_,
          .measurement_age = measurement_age_,
          .flags = static_cast<uint8_t>(flags),
          .bgp_change_age = bgp_change_age_,
          .bgp_data_age = bgp_data_age_};
}

}  // namespace shardnat::shard
