#include "shard/uplink_monitor.h"

#include <algorithm>
#include <utility>

namespace shardnat::shard {
namespace {

using replication::UplinkReport;

// The consecutive failures that make an uplink silent. The greatest keeps an outage under 3 s.
constexpr int kMinSilenceThreshold = 5;
constexpr int kMaxSilenceThreshold = 20;
constexpr int kRecoveryAnswerCount = 5;

// An uplink is lossy from kMinLossCount losses in this many probes, until they have no loss.
constexpr size_t kLossWindowSize = 32;
constexpr size_t kMinLossCount = 8;

// The sessions with one peer end up to a keepalive interval apart, and return a retry apart.
constexpr Duration kMaxBgpSessionSkew = 10s;

}  // namespace

bool UplinkMonitor::RecordProbe(const absl::Status& result, const absl::Status& bgp_session) {
  const std::pair previous(status(), GetReport());
  const bool has_session_changed = probe_count_ > 0 && bgp_session.ok() != bgp_session_.ok();
  bgp_change_probe_count_ = has_session_changed ? int{kMaxBgpSessionSkew / kProbeInterval}
                                                : std::max(bgp_change_probe_count_ - 1, 0);
  bgp_session_ = bgp_session;
  probe_count_ = std::min(probe_count_ + 1, kHistorySize);
  UpdateSilence(result);
  UpdateLoss(result);
  return std::pair(status(), GetReport()) != previous;
}

void UplinkMonitor::UpdateSilence(const absl::Status& result) {
  const bool is_answered = IsUsable(result);
  (recoveries_ <<= 1)[0] = is_answered && consecutive_failure_count_ > 0;
  consecutive_failure_count_ = is_answered ? 0 : consecutive_failure_count_ + 1;
  // A gateway that ignores many pings also ignores several in a row.
  const int threshold =
      std::min(kMinSilenceThreshold + static_cast<int>(recoveries_.count()), kMaxSilenceThreshold);
  if (consecutive_failure_count_ >= threshold) {
    consecutive_failure_count_ = threshold;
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
    loss_ = absl::IsDataLoss(result)
                ? result
                : absl::DataLossError("the uplink loses or delays ICMP echo requests");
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
                    (bgp_change_probe_count_ == 0 ? 0 : UplinkReport::kRecentBgpChangeFlag);
  return {static_cast<uint8_t>(probe_count_), static_cast<uint8_t>(losses_.count()),
          static_cast<uint8_t>(flags)};
}

}  // namespace shardnat::shard
