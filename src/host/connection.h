#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "packet/connection_report.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// Infers the state of a VM's TCP socket from its segments. Unlike a shard, the host sees all of
// them, once, and in the VM's order. Anyone can spoof the inbound ones, so the VM's overrule them.
class Connection {
 public:
  // The first call must be this one.
  void TrackOutbound(Time now, const packet::PacketView& segment);
  void TrackInbound(Time now, const packet::PacketView& segment);

  packet::ConnectionReport GetReport() const;

 private:
  void TrackOutboundReset(const packet::PacketView& reset);
  void RevertIgnoredReset();
  bool IsAcceptedByVm(const packet::PacketView& reset) const;
  bool IsClosed() const;

  // In the VM's sequence space.
  uint32_t sent_end_ = 0;
  uint32_t remote_ack_ = 0;
  std::optional<uint32_t> bare_reset_sequence_;
  // In the remote endpoint's sequence space.
  uint32_t vm_ack_ = 0;
  uint32_t delivered_end_ = 0;  // Exceeds `vm_ack_` by the data since the VM's last segment.
  std::optional<uint32_t> inbound_fin_end_;

  uint32_t inbound_reset_time_us_ = 0;
  packet::ConnectionState handshake_state_ = packet::ConnectionState::kUnknown;  // Never kClosed.
  bool has_sent_fin_ : 1 = false;
  bool is_confirmed_ : 1 = false;  // The remote endpoint has acknowledged a tracked number.
  bool is_aborted_ : 1 = false;    // By the VM.
  bool has_gap_ : 1 = false;       // The VM may have rejected some data before `delivered_end_`.
  bool is_reset_by_remote_ : 1 = false;
  bool has_vm_sent_since_reset_ : 1 = false;
  bool has_remote_sent_since_reset_ : 1 = false;
};

}  // namespace shardnat::host
