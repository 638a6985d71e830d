#include "nat/tcp_tracker.h"

namespace shardnat::nat {
namespace {

using packet::PacketView;
namespace tcp = packet::tcp;

constexpr size_t kVm = ToNumber(Direction::kOutbound);
constexpr size_t kRemote = ToNumber(Direction::kInbound);

// Distances in sequence space: of a few lost segments, and of a large window.
constexpr uint32_t kSmallGap = 1 << 15;
constexpr uint32_t kLargeGap = 1 << 24;

constexpr bool IsAfter(uint32_t sequence, uint32_t other) {
  return static_cast<int32_t>(sequence - other) > 0;
}

constexpr bool IsInRange(uint32_t sequence, uint32_t first, uint32_t last) {
  return sequence - first <= last - first;
}

constexpr bool IsNear(uint32_t sequence, uint32_t other, uint32_t distance) {
  return IsInRange(sequence, other - distance, other + distance);
}

constexpr FlowState GetFinishedFlag(size_t sender) {
  return sender == kVm ? kOutboundFinished : kInboundFinished;
}

constexpr FlowState GetFinUnackedFlag(size_t sender) {
  return sender == kVm ? kOutboundFinUnacked : kInboundFinUnacked;
}

constexpr FlowState GetFinFlags(size_t sender) {
  return GetFinishedFlag(sender) | GetFinUnackedFlag(sender);
}

}  // namespace

FlowState TcpTracker::TrackSegment(FlowState state, const PacketView& segment,
                                   Direction direction) {
  const size_t sender = ToNumber(direction);
  const size_t peer = 1 - sender;
  if (segment.HasTcpFlag(tcp::kRst)) {
    if (!IsResetAcceptable(state, segment, sender)) return state;
    flags_[kVm].has_sent_since_reset = flags_[kRemote].has_sent_since_reset = false;
    return state | kReset;
  }
  if (!segment.HasTcpFlag(tcp::kAck)) {
    return sender == kVm && segment.IsInitialSyn() ? TrackInitialSyn(state, segment) : state;
  }

  if (sender == kVm) {
    state |= kAnswered;
    if (!flags_[kVm].is_sequence_known) LearnSequence(kVm, segment.GetTcpSequence());
    if (!flags_[kRemote].is_sequence_known &&
        IsNear(segment.GetTcpSequence(), contiguous_end_[kVm], kSmallGap)) {
      LearnSequence(kRemote, segment.GetTcpAck());
    }
  } else if (segment.HasTcpFlag(tcp::kSyn)) {
    return TrackSynAck(state, segment);
  } else if ((state & kAnswered) == 0) {
    return state;  // A challenge ACK, or a segment of an earlier connection.
  }
  if ((state & kReset) != 0) {
    // Segments from one side may have been in flight. Both sides sending means that the RST was
    // ignored.
    flags_[sender].has_sent_since_reset = true;
    if (flags_[peer].has_sent_since_reset) state &= ~kReset;
  }
  if (IsOfOtherConnection(segment, sender)) return state;
  state = TrackInheritedFins(state, segment, sender);
  return TrackAck(TrackData(state, segment, sender), segment.GetTcpAck(), peer);
}

bool TcpTracker::IsKnownSyn(const PacketView& syn) const {
  const uint32_t syn_end = syn.GetTcpSequence() + 1;
  return (flags_[kVm].is_sequence_known && syn_end == last_acked_[kVm]) ||
         (flags_[kVm].has_repeated_syn &&
          static_cast<uint16_t>(syn_end) == awaited_ack_low_bits_[kVm]);
}

FlowState TcpTracker::TrackInitialSyn(FlowState state, const PacketView& segment) {
  if ((state & kAnswered) != 0) {
    const uint32_t syn_end = segment.GetTcpSequence() + 1;
    if (flags_[kVm].is_sequence_known && syn_end == last_acked_[kVm]) return state;
    // An old duplicate, or the VM reuses the tuple after a close that was not seen. A SYN-ACK
    // decides.
    flags_[kVm].has_repeated_syn = true;
    flags_[kVm].has_unconfirmed_fin = false;
    awaited_ack_low_bits_[kVm] = static_cast<uint16_t>(syn_end);
    state &= ~(GetFinFlags(kVm) | GetFinFlags(kRemote));  // A deposed owner may get the SYN-ACK.
  } else {
    // With Fast Open the server may acknowledge the SYN with or without its data.
    LearnSequence(kVm, segment.GetTcpSequence() + 1);
    contiguous_end_[kVm] = segment.GetTcpSequenceEnd();
  }
  return state;
}

FlowState TcpTracker::TrackSynAck(FlowState state, const PacketView& segment) {
  if ((state & kAnswered) != 0) {
    if (!flags_[kVm].has_repeated_syn) return state;
    const bool is_awaited =
        static_cast<uint16_t>(segment.GetTcpAck()) == awaited_ack_low_bits_[kVm];
    *this = TcpTracker();
    if (is_awaited) {
      LearnSequence(kVm, segment.GetTcpAck());
      LearnSequence(kRemote, segment.GetTcpSequenceEnd());
    }
    return kAnswered;
  }
  if (!flags_[kVm].is_sequence_known) return kAnswered;
  if (!AcknowledgesSyn(segment)) return state;
  LearnSequence(kRemote, segment.GetTcpSequenceEnd());
  return kAnswered;
}

FlowState TcpTracker::TrackData(FlowState state, const PacketView& segment, size_t sender) {
  const uint32_t end = segment.GetTcpSequenceEnd();
  const bool is_contiguous = flags_[sender].is_sequence_known &&
                             IsInRange(contiguous_end_[sender], segment.GetTcpSequence(), end);
  if (is_contiguous && end != contiguous_end_[sender]) {
    contiguous_end_[sender] = end;
    state &= ~GetFinFlags(sender);  // Data after a FIN disproves that FIN.
  }
  if (!segment.HasTcpFlag(tcp::kFin)) return state;
  if ((state & GetFinFlags(sender)) == GetFinishedFlag(sender)) return state;
  flags_[sender].has_unconfirmed_fin = true;
  awaited_ack_low_bits_[sender] = static_cast<uint16_t>(end);
  return is_contiguous ? state | GetFinFlags(sender) : state;
}

FlowState TcpTracker::TrackAck(FlowState state, uint32_t ack, size_t acked_sender) {
  SenderFlags& flags = flags_[acked_sender];
  if (!flags.is_sequence_known || IsAfter(last_acked_[acked_sender], ack)) return state;
  last_acked_[acked_sender] = ack;
  if (IsAfter(ack, contiguous_end_[acked_sender])) {
    contiguous_end_[acked_sender] = ack;
    state &= ~GetFinFlags(acked_sender);
  }
  if (flags.has_unconfirmed_fin && ack == contiguous_end_[acked_sender] &&
      static_cast<uint16_t>(ack) == awaited_ack_low_bits_[acked_sender]) {
    flags.has_unconfirmed_fin = false;
    state = (state | GetFinishedFlag(acked_sender)) & ~GetFinUnackedFlag(acked_sender);
  }
  return state;
}

// The sequence number of a FIN that an earlier owner saw is unknown, so a segment of the peer
// counts as its acknowledgment. The peer's own FIN may be a retransmission, and counts only once
// the next segment of the first side shows that sequence number.
FlowState TcpTracker::TrackInheritedFins(FlowState state, const PacketView& segment,
                                         size_t sender) {
  const size_t peer = 1 - sender;
  if (segment.HasTcpFlag(tcp::kFin)) {
    if ((state & GetFinUnackedFlag(peer)) != 0 && !flags_[peer].has_unconfirmed_fin) {
      awaited_ack_low_bits_[peer] = static_cast<uint16_t>(segment.GetTcpAck());
    }
    return state;
  }
  if (!flags_[sender].has_unconfirmed_fin &&
      static_cast<uint16_t>(segment.GetTcpSequence()) == awaited_ack_low_bits_[sender]) {
    state &= ~GetFinUnackedFlag(sender);
  }
  return flags_[peer].has_unconfirmed_fin ? state : state & ~GetFinUnackedFlag(peer);
}

bool TcpTracker::IsOfOtherConnection(const PacketView& segment, size_t sender) const {
  if (!flags_[kVm].is_sequence_known) return false;
  const auto count_near_numbers = [&](uint32_t distance) {
    return IsNear(segment.GetTcpSequence(), contiguous_end_[sender], distance) +
           IsNear(segment.GetTcpAck(), contiguous_end_[1 - sender], distance);
  };
  return count_near_numbers(kSmallGap) == 0 && count_near_numbers(kLargeGap) < 2;
}

// An endpoint accepts only a RST at exactly its next expected sequence number (RFC 5961).
bool TcpTracker::IsResetAcceptable(FlowState state, const PacketView& segment,
                                   size_t sender) const {
  if (sender == kRemote && (state & kAnswered) == 0) return AcknowledgesSyn(segment);
  if (!flags_[sender].is_sequence_known) {
    // The VM is trusted, except during a handshake, when it answers stale segments with a RST.
    return sender == kVm && (state & kAnswered) != 0 && !flags_[kVm].has_repeated_syn;
  }
  const uint32_t sequence = segment.GetTcpSequence();
  return sequence == contiguous_end_[sender] || sequence == last_acked_[sender];
}

bool TcpTracker::AcknowledgesSyn(const PacketView& segment) const {
  return flags_[kVm].is_sequence_known && segment.HasTcpFlag(tcp::kAck) &&
         IsInRange(segment.GetTcpAck(), last_acked_[kVm], contiguous_end_[kVm]);
}

void TcpTracker::LearnSequence(size_t sender, uint32_t sequence) {
  flags_[sender].is_sequence_known = true;
  contiguous_end_[sender] = last_acked_[sender] = sequence;
}

}  // namespace shardnat::nat
