#pragma once

// All that a host knows about one flow of a VM, and what each packet does to it.

#include <compare>
#include <cstdint>

#include "host/datapath/dns_exchange.h"
#include "host/datapath/tcp_connection.h"
#include "packet/flow_types.h"
#include "tunnel/format.h"

namespace shardnat::host {

// Identifies an attachment. A VM that has returned from another host may have reused its tuples.
struct AttachmentKey {
  VmId vm{};
  uint32_t move_counter = 0;
  uint32_t reserved = 0;

  auto operator<=>(const AttachmentKey&) const = default;
};

constexpr AttachmentKey MakeAttachmentKey(VmId vm, uint32_t move_counter) {
  return {.vm = vm, .move_counter = move_counter};
}
constexpr VmId GetVmId(AttachmentKey key) { return key.vm; }
constexpr uint32_t GetMoveCounter(AttachmentKey key) { return key.move_counter; }

// The remote address and both ports. For a ping, the inside port is the identifier.
enum class Tuple : uint64_t {};

constexpr Tuple MakeTuple(uint16_t inside_port, Endpoint remote) {
  return Tuple{uint64_t{remote.address.value} << 32 | uint64_t{remote.port} << 16 | inside_port};
}
constexpr uint16_t GetInsidePort(Tuple tuple) { return static_cast<uint16_t>(ToNumber(tuple)); }
constexpr Endpoint GetRemote(Tuple tuple) {
  return {{static_cast<uint32_t>(ToNumber(tuple) >> 32)},
          static_cast<uint16_t>(ToNumber(tuple) >> 16)};
}

// That of a free entry, so that zeroed memory has only those.
inline constexpr auto kNoProtocol = static_cast<packet::Protocol>(0);

struct FlowId {
  AttachmentKey attachment;
  Tuple tuple{};
  packet::Protocol protocol = kNoProtocol;

  bool IsTcp() const { return protocol == packet::Protocol::kTcp; }
  bool IsDns() const {
    return protocol == packet::Protocol::kUdp && GetRemote(tuple).port == packet::udp::kDnsPort;
  }
  bool operator==(const FlowId&) const = default;
};

// The fields of a packet, or of its first fragment, that an entry needs.
struct FlowPacket {
  FlowId id;
  TcpSegment segment;
  uint16_t dns_id = 0;
  bool has_header = true;  // False if the packet is too short for `segment` or `dns_id`.
  bool is_copy = false;    // Only for a delivery.

  // For an outbound packet.
  bool MayBeSyn() const { return id.IsTcp() && (!has_header || segment.IsInitialSyn()); }
};

struct PacketTime {
  tunnel::CoarseTime now = 0;
  uint64_t connection_counter = 0;  // tunnel::ToConnectionCounter() of the send clock.
};

// What the answers say about an earlier RST that the VM's ACK has not cancelled.
enum class ProbeAnswer : uint8_t { kNone, kRemoteAck, kReset };

// The probes since a TCP flow's last packet.
struct SocketProbes {
  static constexpr tunnel::CoarseTime kMaxAckDelay = 16;  // About 1 s.

  tunnel::CoarseTime last_time = 0;
  uint8_t count = 0;
  bool awaits_vm = false;  // It has sent no ACK.
  bool awaits_remote = false;
  ProbeAnswer answer = ProbeAnswer::kNone;  // The strongest so far.
};

// Invariant: no SYN or DNS query carries a number for which a notice has been sent.
// NOLINTNEXTLINE(bugprone-tagged-union-member-count): `id.protocol` is the tag.
struct FlowEntry {
  // A VM's segment that comes this long after the flow's last packet has not waited behind that.
  static constexpr tunnel::CoarseTime kMinPause = 4;

  bool IsFree() const { return id.protocol == kNoProtocol; }
  bool HasRedirect() const { return redirect != tunnel::kAnySlice; }

  FlowPhase GetPhase() const {
    if (id.IsTcp()) return tcp.GetPhase();
    return dns.IsAnswered() ? FlowPhase::kAnsweredDns : FlowPhase::kOpen;
  }

  // Whether the host's packets can carry `number`, which an import may have set.
  bool HasOwnNumber() const {
    return number.IsSet() && number.move_counter == GetMoveCounter(id.attachment);
  }
  // The tag of the flow's session.
  tunnel::FlowTag GetFlowTag() const {
    return id.IsDns() && HasOwnNumber() ? number.counter_low : flow_tag;
  }

  // Returns the marks for the packet's datagrams.
  tunnel::PacketMarks TrackOutbound(const FlowPacket& packet, PacketTime time) {
    const bool has_recent_probe = probes.count != 0 && time.now - probes.last_time < kMinPause;
    const bool is_after_pause = RecordPacketTime(time.now);
    if (packet.MayBeSyn()) {
      if (!packet.has_header) tcp = {};
      const bool may_cross_probe = has_recent_probe && tcp.awaits_probe_answer();
      const SynKind kind = packet.has_header ? tcp.TrackSyn(packet.segment) : SynKind::kNew;
      if (may_cross_probe && kind != SynKind::kRetransmission) tcp.AwaitRepeatedSyn();
      if (kind != SynKind::kRetransmission || NeedsNextNumber()) {
        TakeNextNumber(time);
        follows_close = kind == SynKind::kAfterClose;
      }
      // A retransmission can cross the SYN-ACK that has set the redirect.
      if (kind != SynKind::kRetransmission) redirect = tunnel::kAnySlice;
      return {.connection_number = number, .is_previous_closed = follows_close};
    }
    if (id.IsTcp()) {
      tcp.TrackOutbound(packet.segment, is_after_pause);
      return {.is_first_data = tcp.IsFirstData(packet.segment), .flow_tag = flow_tag};
    }
    if (!id.IsDns()) return {.is_answered = dns.has_reply(), .flow_tag = flow_tag};
    if (notice_count != 0) dns = {};
    dns.TrackQuery(packet.has_header, packet.dns_id);
    // An imported exchange continues with its tag, because a new number needs a commit.
    if (notice_count == 0 && !HasOwnNumber() && flow_tag != tunnel::kUnknownFlowTag) {
      return {.flow_tag = flow_tag};
    }
    if (NeedsNextNumber()) TakeNextNumber(time);
    return {.connection_number = number};
  }

  // Returns false if the VM must not get the packet.
  bool TrackInbound(const FlowPacket& packet, tunnel::CoarseTime now) {
    const bool is_after_pause = RecordPacketTime(now);
    if (!id.IsTcp()) dns.RecordReply();
    if (!packet.has_header) return true;
    if (id.IsTcp() && tcp.AnswersLastSyn(packet.segment)) flow_tag = number.counter_low;
    if (id.IsTcp()) return tcp.TrackInbound(packet.segment, packet.is_copy, is_after_pause);
    dns.TrackResponse(packet.dns_id);
    return true;
  }

  // Returns false, and changes nothing, unless `packet` answers the last probe. No endpoint may get
  // such an answer: it could reset a socket, or draw a RST that discards unread data.
  bool TrackProbeAnswer(const FlowPacket& packet, bool is_outbound, tunnel::CoarseTime now) {
    if (!packet.has_header || !(is_outbound ? probes.awaits_vm : probes.awaits_remote)) {
      return false;
    }
    // A later ACK may be a window update, which the other endpoint needs.
    if (!packet.segment.HasFlag(packet::tcp::kRst) &&
        now - probes.last_time > SocketProbes::kMaxAckDelay) {
      return false;
    }
    const bool was_closed = tcp.IsClosed();
    if (!(is_outbound ? tcp.TrackVmAnswer(packet.segment)
                      : tcp.TrackRemoteAnswer(packet.segment))) {
      return false;
    }
    const bool is_reset = packet.segment.HasFlag(packet::tcp::kRst);
    if (!is_outbound) probes.awaits_remote = false;
    if (is_outbound && !is_reset) probes.awaits_vm = false;
    // The remote endpoint's RST needs the same confirmation as any other.
    if (!was_closed && tcp.IsClosed()) RecordPacketTime(now);
    if (is_reset) {
      probes.answer = ProbeAnswer::kReset;
    } else if (!is_outbound && probes.answer == ProbeAnswer::kNone) {
      probes.answer = ProbeAnswer::kRemoteAck;
    }
    return true;
  }

  FlowId id;
  tunnel::ConnectionNumber number;  // An imported entry keeps that of its earlier attachment.
  // A SYN alone does not change it. A connection that this host has met in mid-stream has none
  // until an import or a Redirect brings it.
  tunnel::FlowTag flow_tag = tunnel::kUnknownFlowTag;
  tunnel::CoarseTime last_packet_time = 0;
  SliceId redirect = tunnel::kAnySlice;  // The slice with the session, if that is not the home.
  uint8_t notice_count = 0;              // Sent for this number. It saturates.
  bool follows_close = false;
  SocketProbes probes;
  union {
    TcpConnection tcp{};
    DnsExchange dns;  // Unless `id.IsTcp()`. It matches no IDs unless `id.IsDns()`.
  };

 private:
  // Returns whether the flow has paused.
  bool RecordPacketTime(tunnel::CoarseTime now) {
    const bool has_paused = now - last_packet_time >= kMinPause;
    last_packet_time = now;
    probes = {};
    return has_paused;
  }

  bool NeedsNextNumber() const { return notice_count != 0 || !HasOwnNumber(); }

  // Numbers are compared only within a tuple, and an entry outlasts its number's clock reading.
  void TakeNextNumber(PacketTime time) {
    const uint64_t counter = number.GetCounter() + 1;
    number = tunnel::ConnectionNumber::Make(
        GetMoveCounter(id.attachment),
        counter > time.connection_counter ? counter : time.connection_counter);
    notice_count = 0;
  }
};

inline FlowEntry MakeFlowEntry(const FlowId& id, PacketTime time) {
  FlowEntry entry{.id = id,
                  .number = tunnel::ConnectionNumber::Make(GetMoveCounter(id.attachment),
                                                           time.connection_counter),
                  .last_packet_time = time.now};
  if (id.IsTcp()) return entry;
  entry.flow_tag = entry.number.counter_low | 1;
  entry.dns = {};
  return entry;
}

}  // namespace shardnat::host
