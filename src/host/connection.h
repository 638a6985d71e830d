#pragma once

#include <cstdint>

#include "base/time.h"
#include "host/exported_flows.h"
#include "packet/connection_report.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// The fields of a TCP segment that a Connection reads.
struct Segment {
  uint32_t time_us = 0;  // Wraps around.
  uint32_t sequence = 0;
  uint32_t sequence_end = 0;
  uint32_t ack = 0;
  uint32_t sack_end = 0;  // The highest of `ack` and the ends of the SACK blocks.
  uint16_t window = 0;
  uint8_t flags = 0;
  bool has_unknown_option = false;  // Any but timestamps and SACK.
  packet::Direction direction{};

  bool HasFlag(uint8_t mask) const { return (flags & mask) != 0; }
};

Segment ReadSegment(Time now, const packet::PacketView& packet, packet::Direction direction);

// Infers the state of a VM's TCP socket from its segments. Unlike a shard, the host sees all of
// them, once, and in the VM's order. Anyone can spoof the inbound ones, so the VM's overrule them.
class Connection {
 public:
  // Ignores inbound segments before the first outbound one.
  void TrackSegment(const Segment& segment);
  // Whether the untracked `segment` and the last tracked one are both redundant ACKs, with which a
  // server answers replayed data. After three, a VM's conntrack shortens its timeout to 300 s.
  bool RepeatsRedundantAck(const Segment& segment) const {
    return is_last_segment_redundant_ && IsRedundantAck(segment);
  }

  packet::ConnectionReport GetReport() const;
  bool IsEstablished() const { return GetReport().state == packet::ConnectionState::kOpen; }
  // Whether the outbound `segment` must not be replayed: its data is acknowledged or of the tuple's
  // previous connection, or this one has closed and `segment` is acknowledged or has its first
  // data. False for the empty segments that close a connection.
  bool IsSegmentObsolete(const Segment& segment) const;

  SerializedConnection Serialize() const;
  static Connection Deserialize(const SerializedConnection& serialized);

 private:
  void TrackOutbound(const Segment& segment);
  void TrackInbound(const Segment& segment);
  void TrackDelivery(const Segment& segment, bool is_ack_current);
  void SetDeliveredEnd(uint32_t end);
  void TrackOutboundReset(const Segment& reset);
  void RevertIgnoredReset();
  bool IsAcceptedByVm(const Segment& reset) const;
  bool IsInboundFinEnd(uint32_t sequence) const {
    return has_inbound_fin_ && inbound_fin_end_ == sequence;
  }
  bool IsAtInboundFin(const Segment& reset) const;
  bool IsAtOutboundFin(uint32_t sequence) const;
  bool IsRedundantAck(const Segment& segment) const;
  bool IsClosed() const;

  // In the VM's sequence space.
  uint32_t first_sequence_ = 0;  // Of the SYN, or a lower bound on recent segments' numbers.
  uint32_t sent_end_ = 0;
  uint32_t remote_ack_ = 0;
  uint32_t bare_reset_sequence_ = 0;  // If `has_bare_reset_`.
  // In the remote endpoint's sequence space.
  uint32_t vm_ack_ = 0;
  uint32_t delivered_end_ = 0;    // Exceeds `vm_ack_` by data that is new or in a SACK block.
  uint32_t inbound_fin_end_ = 0;  // If `has_inbound_fin_`.
  // The range that has all missing data, as distances before `delivered_end_`. The first is 0 if
  // there is no gap or its bounds are unknown.
  uint16_t gap_start_distance_ = 0;
  uint16_t gap_end_distance_ = 0;

  uint32_t inbound_reset_time_us_ = 0;
  uint16_t remote_window_ = 0;
  // Never kClosed.
  packet::ConnectionState handshake_state_ : 6 = packet::ConnectionState::kUnknown;
  bool has_inbound_fin_ : 1 = false;
  bool is_last_segment_redundant_ : 1 = false;
  bool has_sent_fin_ : 1 = false;
  bool has_bare_reset_ : 1 = false;
  bool is_confirmed_ : 1 = false;  // The remote endpoint has acknowledged a tracked number.
  bool is_aborted_ : 1 = false;    // By the VM.
  bool has_gap_ : 1 = false;       // The VM may have rejected some data before `delivered_end_`.
  bool is_reset_by_remote_ : 1 = false;
  bool has_vm_sent_since_reset_ : 1 = false;
  bool has_remote_sent_since_reset_ : 1 = false;
};

}  // namespace shardnat::host
