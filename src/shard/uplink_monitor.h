#pragma once

#include <bitset>

#include "absl/status/status.h"
#include "base/time.h"
#include "replication/uplink_report.h"

namespace shardnat::shard {

// The pings that a probe has sent right after its first.
struct ExtraPings {
  int sent_count = 0;
  int answered_count = 0;
};

struct BgpSession {
  absl::Status status;                 // OK unless a required session is missing.
  Duration silence = Duration::max();  // Since a neighbor last sent data.
};

// Decides from periodic probes whether a shard's uplink works. It counts probes and measures no
// time, so a pause of the process is no failure.
//
// A probe is one ping while all is well. That is too few for a quick verdict that chance does not
// decide, so extra pings precede each verdict. See journal/uplink-measurements.md.
//
// An uplink is silent after five unanswered probes in a row, and lossy if it loses about a fifth of
// its pings. So a gateway may ignore up to half of all pings without being taken for dead.
class UplinkMonitor {
 public:
  // Shards notice a common outage at most this far apart. That is less than the time for which an
  // owner must be less healthy than its buddy before it hands over, so such an outage moves no
  // slice.
  static constexpr Duration kProbeInterval = 100ms;

  // For the next probe.
  int GetExtraPingCount() const;
  // Starts a measurement unless one is recent. Call it when a peer requests one.
  void StartMeasurement();
  // `result` is OK if the probe's first ping was answered, and kDataLoss if only some gateways
  // answered it. Returns whether status() or GetReport() has changed.
  bool RecordProbe(const absl::Status& result, const BgpSession& bgp_session = {},
                   ExtraPings extra_pings = {});
  absl::Status status() const;
  replication::UplinkReport GetReport() const;
  // Whether an uplink with this status() carries packets, although it may lose some.
  static bool IsUsable(const absl::Status& status) {
    return status.ok() || absl::IsDataLoss(status);
  }

 private:
  static constexpr int kHistorySize = 128;
  using History = std::bitset<kHistorySize>;  // Bit 0 is for the last probe.

  bool IsMeasuring() const;
  void UpdateMeasurement(const absl::Status& result, ExtraPings extra_pings);
  void UpdateBgpSession(const BgpSession& session);
  void UpdateSilence(const absl::Status& result);
  void UpdateLoss(const absl::Status& result);

  // Each is OK without its fault.
  absl::Status silence_;
  absl::Status bgp_session_;
  absl::Status loss_;

  int probe_count_ = 0;  // At most kHistorySize.
  History losses_;
  replication::PingCounts measurement_;
  uint8_t measurement_age_ = replication::UplinkReport::kNoMeasurement;
  bool requests_measurement_ = false;
  int consecutive_failure_count_ = 0;
  int missing_answer_count_ = 0;  // Until `silence_` ends.
  uint8_t bgp_change_age_ = replication::UplinkReport::kMaxBgpAge;
  uint8_t bgp_data_age_ = replication::UplinkReport::kMaxBgpAge;
};

}  // namespace shardnat::shard
