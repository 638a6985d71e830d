#include "host/connection.h"

#include <algorithm>
#include <bitset>

#include "packet/options.h"
#include "packet/sequence_numbers.h"
#include "packet/syn_cookie.h"

namespace shardnat::host {
namespace {

using packet::ConnectionState;
using packet::IsAfter;
using packet::IsInRange;
using packet::kLargeGap;
namespace tcp = packet::tcp;

constexpr uint32_t kMaxUnscaledWindow = 65'535;
constexpr uint32_t kMaxWindow = 1 << 30;
// A segment that the agent reads this soon after writing a RST may have left the VM before it.
constexpr uint32_t kMaxCrossingDelayUs = 1000;

// The bit indexes in the first word of a SerializedConnection.
enum SerializedFlag : uint8_t {
  kIsOpening,
  kIsOpen,
  kHasBareReset,
  kHasInboundFin,
  kHasSentFin,
  kIsConfirmed,
  kIsAborted,
  kHasGap,
  kIsResetByRemote,
  kHasVmSentSinceReset,
  kHasRemoteSentSinceReset,
};

void ReadOptions(const packet::PacketView& packet, Segment& segment) {
  constexpr uint8_t kSackOption = 5;
  constexpr uint8_t kTimestampsOption = 8;
  constexpr size_t kFirstEndOffset = 6;
  constexpr size_t kBlockSize = 8;
  const Bytes header = packet.GetTransportBytes();
  const Bytes options =
      header.first(tcp::GetHeaderSize(header.data())).subspan(tcp::kMinHeaderSize);
  packet::VisitOptions(options, [&](uint8_t type, size_t option_offset, size_t size) {
    segment.has_unknown_option |= type != kSackOption && type != kTimestampsOption;
    if (type != kSackOption) return;
    for (size_t offset = kFirstEndOffset; offset + sizeof(uint32_t) <= size; offset += kBlockSize) {
      const uint32_t block_end = Load32(&options[option_offset + offset]);
      if (IsAfter(block_end, segment.sack_end)) segment.sack_end = block_end;
    }
  });
}

}  // namespace

Segment ReadSegment(Time now, const packet::PacketView& packet, packet::Direction direction) {
  Segment segment{.time_us = static_cast<uint32_t>(now.time_since_epoch() / 1us),
                  .sequence = packet.GetTcpSequence(),
                  .sequence_end = packet.GetTcpSequenceEnd(),
                  .ack = packet.GetTcpAck(),
                  .sack_end = packet.GetTcpAck(),
                  .window = Load16(&packet.GetTransportBytes()[tcp::kWindowOffset]),
                  .flags = packet.GetTransportBytes()[tcp::kFlagsOffset],
                  .direction = direction};
  ReadOptions(packet, segment);
  return segment;
}

void Connection::TrackSegment(const Segment& segment) {
  is_last_segment_redundant_ = IsRedundantAck(segment);
  segment.direction == packet::Direction::kOutbound ? TrackOutbound(segment)
                                                    : TrackInbound(segment);
}

void Connection::TrackOutbound(const Segment& segment) {
  if (segment.HasFlag(tcp::kRst)) return TrackOutboundReset(segment);
  if (!segment.HasFlag(tcp::kSyn | tcp::kAck)) return;
  // Behind a NAT in the VM, a stale socket can share the tuple of an open connection.
  const bool is_of_other_socket =
      handshake_state_ == ConnectionState::kOpen && !segment.HasFlag(tcp::kSyn) &&
      packet::AreNumbersDistant(segment.sequence, segment.ack, sent_end_, vm_ack_);
  if (is_of_other_socket && !IsClosed()) return;
  // The VM has got a SYN-ACK, which this state lacks if a retransmitted SYN has crossed it.
  is_confirmed_ |= handshake_state_ == ConnectionState::kOpening &&
                   IsInRange(segment.sequence, sent_end_, sent_end_ + kMaxUnscaledWindow);
  if (is_of_other_socket || segment.HasFlag(tcp::kSyn) ||
      handshake_state_ == ConnectionState::kUnknown) {
    // A retransmitted SYN omits its Fast Open data, which the SYN-ACK may still acknowledge.
    const bool is_retransmission =
        handshake_state_ == ConnectionState::kOpening && segment.sequence == remote_ack_ + 1;
    const uint32_t sent_end = is_retransmission ? sent_end_ : segment.sequence;
    *this = Connection();
    handshake_state_ = ConnectionState::kOpening;
    sent_end_ = sent_end;
    remote_ack_ = segment.sequence - 1;
    first_sequence_ = segment.sequence - (segment.HasFlag(tcp::kSyn) ? 0 : kMaxWindow);
  }
  if (IsAfter(segment.sequence_end, sent_end_)) {
    sent_end_ = segment.sequence_end;
    has_sent_fin_ = segment.HasFlag(tcp::kFin);
    first_sequence_ = sent_end_ - std::min(sent_end_ - first_sequence_, kMaxWindow);
  }
  if (!segment.HasFlag(tcp::kAck)) return;
  const uint32_t ack = segment.ack;
  // The VM may have queued the segment before the last deliveries. But after a gap in those, an
  // empty one is also its answer to data or a RST that it has rejected.
  const bool may_be_rejection = has_gap_ && segment.sequence_end == segment.sequence;
  const bool may_have_crossed =
      IsInRange(delivered_end_, ack, ack + (may_be_rejection ? 0 : kLargeGap));
  if (handshake_state_ != ConnectionState::kOpen || !may_have_crossed) {
    SetDeliveredEnd(segment.sack_end);
    is_reset_by_remote_ = false;
  } else if (!is_reset_by_remote_ && IsAfter(segment.sack_end, delivered_end_)) {
    SetDeliveredEnd(segment.sack_end);  // An earlier ACK has only seemed to reject that data.
  }
  // A SACK block that has crossed a RST may report a gap that the deliveries have filled. If that
  // RST was spoofed and the gap remains, the remote endpoint's retransmission overrules it.
  has_gap_ =
      delivered_end_ != ack && (has_gap_ || (segment.sack_end != ack && !is_reset_by_remote_));
  if (!has_gap_) gap_start_distance_ = 0;
  has_vm_sent_since_reset_ |= segment.time_us - inbound_reset_time_us_ >= kMaxCrossingDelayUs;
  RevertIgnoredReset();
  handshake_state_ = ConnectionState::kOpen;
  vm_ack_ = ack;
  is_aborted_ = false;
  has_bare_reset_ = false;
}

void Connection::TrackOutboundReset(const Segment& reset) {
  // Unconfirmed numbers may be those of a stale socket.
  if (handshake_state_ != ConnectionState::kOpening && !is_confirmed_) return;
  const uint32_t sequence = reset.sequence;
  if (reset.HasFlag(tcp::kAck)) {
    // A socket that aborts sets ACK. Its sequence number may follow data that no agent has seen.
    is_aborted_ |= handshake_state_ == ConnectionState::kOpening
                       ? sequence == sent_end_
                       : IsInRange(sequence, remote_ack_, sent_end_ + kLargeGap) &&
                             packet::IsNear(reset.ack, vm_ack_, kLargeGap);
  } else if (IsInRange(sequence, remote_ack_, sent_end_) || IsAtOutboundFin(sequence)) {
    // A bare RST may come from a NAT or a firewall in the VM, in answer to one segment, and then
    // ends the connection only if the remote endpoint accepts it.
    bare_reset_sequence_ = sequence;
    has_bare_reset_ = true;
  }
}

// Segments from one side may have been in flight. Those from both mean that the RST was ignored.
void Connection::RevertIgnoredReset() {
  if (has_vm_sent_since_reset_ && has_remote_sent_since_reset_) is_reset_by_remote_ = false;
}

void Connection::TrackInbound(const Segment& segment) {
  if (handshake_state_ == ConnectionState::kUnknown) return;
  if (segment.HasFlag(tcp::kRst)) {
    if (!IsAcceptedByVm(segment)) return;
    // The RST that answers an earlier ACK finds no socket if the VM has accepted a previous one.
    if (is_reset_by_remote_ && !has_gap_ && IsAfter(delivered_end_, segment.sequence)) return;
    is_reset_by_remote_ = true;
    has_vm_sent_since_reset_ = has_remote_sent_since_reset_ = false;
    inbound_reset_time_us_ = segment.time_us;
    if (!IsAtInboundFin(segment)) SetDeliveredEnd(segment.sequence);
    return;
  }
  if (!segment.HasFlag(tcp::kAck)) return;
  const uint32_t end = segment.sequence_end;
  const bool is_ack_current = IsInRange(segment.ack, remote_ack_, sent_end_);
  if (handshake_state_ == ConnectionState::kOpening) {
    if (!segment.HasFlag(tcp::kSyn) || !is_ack_current) return;
    handshake_state_ = ConnectionState::kOpen;
    delivered_end_ = vm_ack_ = end;
  }
  if (is_ack_current) {
    remote_ack_ = segment.ack;
    remote_window_ = segment.window;
    is_confirmed_ = has_remote_sent_since_reset_ = true;
    RevertIgnoredReset();
  }
  if (end == segment.sequence) return;
  if (!is_reset_by_remote_) TrackDelivery(segment, is_ack_current);
  if (IsInboundFinEnd(vm_ack_)) return;
  if (segment.HasFlag(tcp::kFin)) {
    has_inbound_fin_ = true;
    inbound_fin_end_ = end;
  } else if (IsInboundFinEnd(end)) {
    has_inbound_fin_ = false;  // Data has the FIN's sequence number, which disproves that FIN.
  }
}

// Reordered data that leaves no gap counts like data in order.
void Connection::TrackDelivery(const Segment& segment, bool is_ack_current) {
  const uint32_t start = segment.sequence;
  const uint32_t end = segment.sequence_end;
  const bool are_bounds_known = !has_gap_ || gap_start_distance_ != 0;
  uint32_t gap_start = delivered_end_ - gap_start_distance_;
  uint32_t gap_end = delivered_end_ - gap_end_distance_;
  if (IsInRange(end, delivered_end_ + 1, delivered_end_ + kMaxUnscaledWindow)) {
    if (!is_ack_current || IsAfter(start, delivered_end_)) {
      has_gap_ = true;
      gap_end = is_ack_current ? start : end;
    }
    SetDeliveredEnd(end);
  }
  if (!has_gap_ || !are_bounds_known) return;
  if (is_ack_current && IsInRange(gap_start, start, end)) {
    has_gap_ = IsAfter(gap_end, end);
    gap_start = end;
  } else if (is_ack_current && IsInRange(gap_end, start, end)) {
    gap_end = start;
  }
  const uint32_t start_distance = delivered_end_ - gap_start;
  gap_start_distance_ = has_gap_ && start_distance <= UINT16_MAX ? start_distance : 0;
  gap_end_distance_ = delivered_end_ - gap_end;
}

void Connection::SetDeliveredEnd(uint32_t end) {
  delivered_end_ = end;
  gap_start_distance_ = 0;
}

// An endpoint accepts only a RST at exactly its next expected sequence number (RFC 5961). If it has
// missed or not yet acknowledged the delivered data, its next ACK overrules this result. Linux also
// accepts one at the end of its last SACK block, or at a FIN that it has received.
bool Connection::IsAcceptedByVm(const Segment& reset) const {
  if (handshake_state_ == ConnectionState::kOpening) {
    return reset.HasFlag(tcp::kAck) && reset.ack == sent_end_;
  }
  return reset.sequence == delivered_end_ || reset.sequence == vm_ack_ || IsAtInboundFin(reset);
}

bool Connection::IsAtInboundFin(const Segment& reset) const {
  return !has_gap_ && IsInboundFinEnd(delivered_end_) && reset.sequence + 1 == delivered_end_;
}

// Linux accepts a RST there. Another stack may ignore it and send more data, unless it has
// finished.
bool Connection::IsAtOutboundFin(uint32_t sequence) const {
  return has_sent_fin_ && has_inbound_fin_ && sequence + 1 == sent_end_;
}

// With no data outstanding it signals no loss. It is no keepalive, window probe or window update,
// and has no message in an option, as Multipath TCP's ACKs can.
bool Connection::IsRedundantAck(const Segment& segment) const {
  return segment.direction == packet::Direction::kInbound &&
         handshake_state_ == ConnectionState::kOpen && segment.HasFlag(tcp::kAck) &&
         !segment.HasFlag(tcp::kRst) && segment.ack == remote_ack_ && segment.ack == sent_end_ &&
         segment.sequence == delivered_end_ && segment.sequence_end == delivered_end_ &&
         segment.window == remote_window_ && !segment.has_unknown_option;
}

bool Connection::IsClosed() const {
  return is_aborted_ || is_reset_by_remote_ ||
         (has_bare_reset_ &&
          (bare_reset_sequence_ == sent_end_ || bare_reset_sequence_ == remote_ack_ ||
           IsAtOutboundFin(bare_reset_sequence_))) ||
         (has_sent_fin_ && remote_ack_ == sent_end_ && IsInboundFinEnd(vm_ack_));
}

packet::ConnectionReport Connection::GetReport() const {
  return {.state = IsClosed() ? ConnectionState::kClosed : handshake_state_,
          .sequence_end = sent_end_,
          .ack = vm_ack_};
}

bool Connection::IsSegmentObsolete(const Segment& segment) const {
  const uint32_t flag_count = segment.HasFlag(tcp::kSyn) + segment.HasFlag(tcp::kFin);
  const bool has_data = segment.sequence_end - segment.sequence > flag_count;
  if (segment.HasFlag(tcp::kRst) || (segment.HasFlag(tcp::kFin) && !has_data)) return false;
  if (has_data && !IsInRange(segment.sequence, first_sequence_, sent_end_)) return true;
  if (!has_data && !IsClosed()) return false;
  if (has_data && IsClosed() &&
      packet::MayHaveValidSynCookie(segment.sequence, first_sequence_ + 1))
    return true;
  return is_confirmed_ && IsInRange(segment.sequence, remote_ack_ - kLargeGap, remote_ack_ - 1) &&
         !IsAfter(segment.sequence_end, remote_ack_);
}

SerializedConnection Connection::Serialize() const {
  std::bitset<32> flags;
  flags[kIsOpening] = handshake_state_ == ConnectionState::kOpening;
  flags[kIsOpen] = handshake_state_ == ConnectionState::kOpen;
  flags[kHasBareReset] = has_bare_reset_;
  flags[kHasInboundFin] = has_inbound_fin_;
  flags[kHasSentFin] = has_sent_fin_;
  flags[kIsConfirmed] = is_confirmed_;
  flags[kIsAborted] = is_aborted_;
  flags[kHasGap] = has_gap_;
  flags[kIsResetByRemote] = is_reset_by_remote_;
  flags[kHasVmSentSinceReset] = has_vm_sent_since_reset_;
  flags[kHasRemoteSentSinceReset] = has_remote_sent_since_reset_;
  return {static_cast<uint32_t>(flags.to_ulong()),
          sent_end_,
          remote_ack_,
          bare_reset_sequence_,
          vm_ack_,
          delivered_end_,
          inbound_fin_end_};
}

Connection Connection::Deserialize(const SerializedConnection& serialized) {
  const auto [flag_word, sent_end, remote_ack, bare_reset_sequence, vm_ack, delivered_end,
              inbound_fin_end] = serialized;
  const std::bitset<32> flags(flag_word);
  Connection connection;
  connection.first_sequence_ = sent_end - kMaxWindow;
  connection.sent_end_ = sent_end;
  connection.remote_ack_ = remote_ack;
  connection.vm_ack_ = vm_ack;
  connection.delivered_end_ = delivered_end;
  if (flags[kIsOpening]) connection.handshake_state_ = ConnectionState::kOpening;
  if (flags[kIsOpen]) connection.handshake_state_ = ConnectionState::kOpen;
  connection.has_bare_reset_ = flags[kHasBareReset];
  connection.bare_reset_sequence_ = bare_reset_sequence;
  connection.has_inbound_fin_ = flags[kHasInboundFin];
  connection.inbound_fin_end_ = inbound_fin_end;
  connection.has_sent_fin_ = flags[kHasSentFin];
  connection.is_confirmed_ = flags[kIsConfirmed];
  connection.is_aborted_ = flags[kIsAborted];
  connection.has_gap_ = flags[kHasGap];
  connection.is_reset_by_remote_ = flags[kIsResetByRemote];
  connection.has_vm_sent_since_reset_ = flags[kHasVmSentSinceReset];
  connection.has_remote_sent_since_reset_ = flags[kHasRemoteSentSinceReset];
  return connection;
}

}  // namespace shardnat::host
