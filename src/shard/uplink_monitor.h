#pragma once

#include "absl/status/status.h"
#include "base/time.h"
#include "shard/loss_detector.h"

namespace shardnat::shard {

// Decides from periodic probes whether a shard's uplink works. It counts probes and measures no
// time, so a pause of the process is no failure.
class UplinkMonitor {
 public:
  // Shards notice a common outage at most this far apart. That is less than the time for which an
  // owner must be less healthy than its buddy before it hands over, so such an outage moves no
  // slice.
  static constexpr Duration kProbeInterval = 100ms;

  // `result` is OK if the probe was answered. Returns whether status() has changed.
  bool RecordProbe(const absl::Status& result) {
    const absl::Status previous_status = status();
    losses_.RecordProbe(!result.ok());
    contrary_count_ = result.code() == status_.code() ? 0 : contrary_count_ + 1;
    if (contrary_count_ == 0 || contrary_count_ == kThreshold) {
      contrary_count_ = 0;
      status_ = result;
    }
    return status() != previous_status;
  }
  absl::Status status() const {
    return status_.ok() && losses_.IsLossy()
               ? absl::DataLossError("the uplink loses or delays ICMP echo requests")
               : status_;
  }
  // Whether an uplink with this status() carries packets, although it may lose some.
  static bool IsUsable(const absl::Status& status) {
    return status.ok() || absl::IsDataLoss(status);
  }

 private:
  static constexpr int kThreshold = 5;
  // Of 32 probes. A gateway may ignore some pings to itself while it forwards every packet.
  static constexpr int kMinLossCount = 10;

  LossDetector losses_{kMinLossCount};
  absl::Status status_;
  int contrary_count_ = 0;  // Consecutive results that contradict `status_`.
};

}  // namespace shardnat::shard
