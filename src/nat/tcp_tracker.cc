#include "nat/tcp_tracker.h"

#include "packet/sequence_numbers.h"

namespace shardnat::nat {
namespace {

using packet::IsAfter;
using packet::IsInRange;
using packet::IsNear;
using packet::kLargeGap;
using packet::kSmallGap;
using packet::PacketView;
namespace tcp = packet::tcp;

constexpr size_t kVm = ToNumber(Direction::kOutbound);
constexpr size_t kRemote = ToNumber(Direction::kInbound);

constexpr FlowState GetFinishedFlag(size_t sender) {
  return sender == kVm ? kOutboundFinished : kInboundFinished;
}

constexpr FlowState GetFinUnackedFlag(size_t sender) {
  return sender == kVm ? kOutboundFinUnacked : kInboundFinUnacked;
}

constexpr FlowState GetFinFlags(size_t sender) {
  return GetFinishedFlag(sender) | GetFinUnackedFlag(sender);
}

constexpr FlowState AcknowledgeFin(FlowState state, size_t sender) {
  return (state | GetFinishedFlag(sender)) & ~GetFinUnackedFlag(sender);
}

}  // namespace

TcpTracker::TcpTracker(uint32_t syn_sequence) : syn_end_low_bits_(syn_sequence + 1) {
  LearnSequence(kVm, syn_sequence + 1);
}

FlowState TcpTracker::TrackSegment(FlowState state, const PacketView& segment,
                                   Direction direction) {
  const size_t sender = ToNumber(direction);
  const size_t peer = 1 - sender;
  if (segment.HasTcpFlag(tcp::kRst)) return TrackReset(state, segment, sender);
  if (HasFlag(kReportedClose)) {
    ClearFlag(kReportedClose);
    SetFlag(kUnverifiedClose);
    state &= ~kReset;
  }
  if (!segment.HasTcpFlag(tcp::kAck)) {
    return sender == kVm && segment.IsInitialSyn() ? TrackInitialSyn(state, segment) : state;
  }

  if (sender == kVm) {
    if (HasFlag(kUnmatchedSynAck) && IsOfOtherConnection(segment, kVm)) {
      state = RestartTracking();
      SetFlag(kRestarted);
    }
    state |= kAnswered;
    if (!HasFlag(kSequenceKnown, kVm)) LearnSequence(kVm, segment.GetTcpSequence());
    if (!HasFlag(kSequenceKnown, kRemote) &&
        IsNear(segment.GetTcpSequence(), contiguous_end_[kVm], kSmallGap)) {
      LearnSequence(kRemote, segment.GetTcpAck());
    }
  } else if (segment.HasTcpFlag(tcp::kSyn)) {
    return TrackSynAck(state, segment);
  } else if ((state & kAnswered) == 0) {
    return state;  // A challenge ACK, or a segment of an earlier connection.
  }
  if (IsOfOtherConnection(segment, sender)) return state;
  if (sender == kVm) {
    state = RevertIgnoredReset(state, {segment.GetTcpSequenceEnd(), segment.GetTcpAck()});
  }
  if ((state & kReset) != 0) state = TrackAfterReset(state, segment, sender);
  return TrackAck(TrackData(state, segment, sender), segment.GetTcpAck(), peer);
}

bool TcpTracker::HasTrackedSyn(const PacketView& syn) const {
  const uint32_t syn_end = syn.GetTcpSequence() + 1;
  return (HasFlag(kSequenceKnown, kVm) && syn_end == last_acked_[kVm]) ||
         (HasFlag(kRepeatedSyn) && static_cast<uint16_t>(syn_end) == syn_end_low_bits_);
}

bool TcpTracker::IsCopyOfLastSyn(const PacketView& syn) const {
  const uint32_t syn_end = syn.GetTcpSequence() + 1;
  return static_cast<uint16_t>(syn_end) == syn_end_low_bits_ &&
         IsInRange(contiguous_end_[kVm], syn_end, syn_end + kLargeGap);
}

FlowState TcpTracker::VerifyConnection(FlowState state, const PacketView& segment,
                                       Direction direction) {
  if (direction != Direction::kOutbound || !segment.HasTcpFlag(tcp::kAck) ||
      segment.HasTcpFlag(tcp::kRst)) {
    return state;
  }
  ClearFlag(kInherited);
  return IsOfOtherConnection(segment, kVm) ? RestartTracking() : state;
}

void TcpTracker::CatchUp(const LastSegments& segments, bool may_jump) {
  const auto apply_remote_ack = [&] {
    if (segments.remote_ack &&
        IsInRange(*segments.remote_ack, last_acked_[kVm], contiguous_end_[kVm])) {
      last_acked_[kVm] = *segments.remote_ack;
      SetFlag(kAcked, kVm);
    }
  };
  if (!segments.vm) return apply_remote_ack();
  const auto [vm_end, vm_ack] = *segments.vm;
  // A long download moves only the remote endpoint's number far, and never the VM's back.
  const bool is_jump = !IsNear(vm_end, contiguous_end_[kVm], kLargeGap) ||
                       (IsAfter(contiguous_end_[kVm], vm_end) &&
                        !IsNear(vm_ack, contiguous_end_[kRemote], kLargeGap));
  if (is_jump && !may_jump) return;
  const auto is_news = [&](size_t sender, uint32_t number, uint32_t tracked) {
    return !HasFlag(kSequenceKnown, sender) || !IsInRange(number, tracked - kLargeGap, tracked);
  };
  if (is_news(kVm, vm_end, contiguous_end_[kVm])) {
    if (!HasFlag(kSequenceKnown, kVm) || !IsNear(vm_end, last_acked_[kVm], kLargeGap)) {
      LearnSequence(kVm, vm_end - kLargeGap);
    }
    contiguous_end_[kVm] = vm_end;
  }
  apply_remote_ack();
  if (is_news(kRemote, vm_ack, contiguous_end_[kRemote])) LearnSequence(kRemote, vm_ack);
  if (IsInRange(vm_ack, last_acked_[kRemote], contiguous_end_[kRemote])) {
    last_acked_[kRemote] = vm_ack;
    SetFlag(kAcked, kRemote);
  }
}

FlowState TcpTracker::RevertIgnoredReset(FlowState state, LastSegments::Numbers vm) {
  if ((state & kReset) == 0 || HasFlag(kReportedClose) || !HasFlag(kSequenceKnown, kRemote) ||
      !IsAfter(vm.ack, contiguous_end_[kRemote]) ||
      AreNumbersDistant(vm.sequence_end, vm.ack, kVm)) {
    return state;
  }
  SetFlag(kUnverifiedClose);  // The VM may have accepted another RST since.
  return state & ~kReset;
}

FlowState TcpTracker::ApplyReport(FlowState state, const packet::ConnectionReport& report) {
  using enum packet::ConnectionState;
  ClearFlag(kUnverifiedClose);
  ClearFlag(kRestarted);
  if (report.state == kUnknown) return state;
  if (report.state != kOpen) {
    SetFlag(kReportedClose);
    return state | kReset;
  }
  if (AreNumbersDistant(report.sequence_end, report.ack, kVm)) {
    state = RestartTracking() | (state & (kOverdue | kRenewing));
  }
  ClearFlag(kInherited);
  ClearFlag(kNewSyn);
  // Data after a FIN disproves that FIN.
  if (IsAfter(report.sequence_end, contiguous_end_[kVm])) state &= ~GetFinFlags(kVm);
  if (!HasFlag(kSequenceKnown, kVm)) LearnSequence(kVm, report.sequence_end);
  CatchUp({.vm = {{report.sequence_end, report.ack}}});
  return state;
}

FlowState TcpTracker::TrackReset(FlowState state, const PacketView& segment, size_t sender) {
  // After a new SYN, the RST may be a copy that must not close the next connection's session.
  if (HasFlag(kNewSyn) || !IsResetAcceptable(state, segment, sender)) {
    SetFlag(kUnverifiedClose);
    return state;
  }
  // The VM accepts this RST only if it lacks the data beyond it.
  if (sender == kRemote && (state & kReset) == 0) {
    contiguous_end_[kRemote] = segment.GetTcpSequence();
  }
  ClearFlag(kReportedClose);
  for (const size_t side : {kVm, kRemote}) ClearFlag(kSentSinceReset, side);
  return state | kReset;
}

FlowState TcpTracker::RestartTracking() {
  *this = TcpTracker();
  return kAnswered;
}

FlowState TcpTracker::TrackInitialSyn(FlowState state, const PacketView& segment) {
  const uint32_t syn_end = segment.GetTcpSequence() + 1;
  if ((state & kAnswered) == 0) {
    if (!HasFlag(kSequenceKnown, kVm) || syn_end != last_acked_[kVm]) {
      if (HasFlag(kSequenceKnown, kVm)) SetFlag(kRestarted);
      LearnSequence(kVm, syn_end);
    }
    syn_end_low_bits_ = static_cast<uint16_t>(syn_end);
    // With Fast Open the server may acknowledge the SYN with or without its data, which a
    // retransmission omits.
    const uint32_t end = segment.GetTcpSequenceEnd();
    if (IsAfter(end, contiguous_end_[kVm])) contiguous_end_[kVm] = end;
    return state;
  }
  if (HasFlag(kSequenceKnown, kVm) && syn_end == last_acked_[kVm]) return state;
  // An old duplicate, or the VM reuses the tuple after a close that was not seen. A SYN-ACK
  // decides.
  const bool is_probably_copy = IsCopyOfLastSyn(segment);
  SetFlag(kRepeatedSyn);
  if (is_probably_copy) return state;  // A FIN that is forgotten would not be repeated.
  SetFlag(kNewSyn);
  ClearFlag(kUnconfirmedFin, kVm);
  syn_end_low_bits_ = static_cast<uint16_t>(syn_end);
  return state & ~(GetFinFlags(kVm) | GetFinFlags(kRemote));  // Another owner may get the SYN-ACK.
}

FlowState TcpTracker::TrackSynAck(FlowState state, const PacketView& segment) {
  if ((state & kAnswered) != 0) {
    if (!HasFlag(kRepeatedSyn)) return state;
    if (static_cast<uint16_t>(segment.GetTcpAck()) != syn_end_low_bits_) {
      // It is stale or spoofed, or it answers another SYN. The VM's next segment decides.
      SetFlag(kUnmatchedSynAck);
      return state;
    }
    *this = TcpTracker(segment.GetTcpAck() - 1);
    SetFlag(kRestarted);
  } else if (!AcknowledgesSyn(segment)) {
    return IsInherited() ? kAnswered : state;
  }
  LearnSequence(kRemote, segment.GetTcpSequenceEnd());
  return kAnswered;
}

// Segments from one side may have been in flight. Current segments from both sides mean that the
// RST was ignored.
FlowState TcpTracker::TrackAfterReset(FlowState state, const PacketView& segment, size_t sender) {
  const size_t peer = 1 - sender;
  const auto is_acked = [&](size_t side, uint32_t sequence) {
    return HasFlag(kAcked, side) && IsAfter(last_acked_[side], sequence);
  };
  // A keepalive ends one byte before the acknowledged sequence number.
  if (is_acked(sender, segment.GetTcpSequenceEnd() + 1) || is_acked(peer, segment.GetTcpAck())) {
    return state;
  }
  SetFlag(kSentSinceReset, sender);
  if (!HasFlag(kSentSinceReset, peer)) return state;
  SetFlag(kUnverifiedClose);  // Both segments may have been in flight.
  return state & ~kReset;
}

FlowState TcpTracker::TrackData(FlowState state, const PacketView& segment, size_t sender) {
  const uint32_t end = segment.GetTcpSequenceEnd();
  const bool is_contiguous = HasFlag(kSequenceKnown, sender) &&
                             IsInRange(contiguous_end_[sender], segment.GetTcpSequence(), end);
  if (is_contiguous && end != contiguous_end_[sender]) {
    contiguous_end_[sender] = end;
    state &= ~GetFinFlags(sender);  // Data after a FIN disproves that FIN.
  }
  if (!segment.HasTcpFlag(tcp::kFin)) return state;
  // Like a RST, a FIN that follows a new SYN must not close the next connection's session.
  if (HasFlag(kNewSyn)) return state;
  if ((state & GetFinFlags(sender)) == GetFinishedFlag(sender)) return state;
  // In a replay by several routers, an acknowledgment can precede its FIN.
  if (HasFlag(kAcked, sender) && end == last_acked_[sender]) return AcknowledgeFin(state, sender);
  SetFlag(kUnconfirmedFin, sender);
  fin_end_low_bits_[sender] = static_cast<uint16_t>(end);
  return is_contiguous ? state | GetFinFlags(sender) : state;
}

FlowState TcpTracker::TrackAck(FlowState state, uint32_t ack, size_t acked_sender) {
  if (!HasFlag(kSequenceKnown, acked_sender) || IsAfter(last_acked_[acked_sender], ack)) {
    return state;
  }
  SetFlag(kAcked, acked_sender);
  last_acked_[acked_sender] = ack;
  if (IsAfter(ack, contiguous_end_[acked_sender])) {
    contiguous_end_[acked_sender] = ack;
    state &= ~GetFinFlags(acked_sender);
  }
  if (HasFlag(kUnconfirmedFin, acked_sender) && ack == contiguous_end_[acked_sender] &&
      static_cast<uint16_t>(ack) == fin_end_low_bits_[acked_sender]) {
    ClearFlag(kUnconfirmedFin, acked_sender);
    return AcknowledgeFin(state, acked_sender);
  }
  return state;
}

bool TcpTracker::IsOfOtherConnection(const PacketView& segment, size_t sender) const {
  return AreNumbersDistant(segment.GetTcpSequence(), segment.GetTcpAck(), sender);
}

bool TcpTracker::AreNumbersDistant(uint32_t sequence, uint32_t ack, size_t sender) const {
  if (!HasFlag(kSequenceKnown, kVm)) return false;
  return packet::AreNumbersDistant(sequence, ack, contiguous_end_[sender],
                                   contiguous_end_[1 - sender]);
}

// An endpoint accepts only a RST at exactly its next expected sequence number (RFC 5961).
bool TcpTracker::IsResetAcceptable(FlowState state, const PacketView& segment,
                                   size_t sender) const {
  if (sender == kRemote && (state & kAnswered) == 0) return AcknowledgesSyn(segment);
  if (!HasFlag(kSequenceKnown, sender)) return sender == kRemote && AcknowledgesSyn(segment);
  const uint32_t sequence = segment.GetTcpSequence();
  // A bare RST behind the VM's data may come from a NAT in the VM, whose connection continues if
  // the remote endpoint has that data.
  const bool may_be_ignored =
      sender == kVm && (state & kAnswered) != 0 && !segment.HasTcpFlag(tcp::kAck);
  return sequence == contiguous_end_[sender] ||
         (sequence == last_acked_[sender] && !may_be_ignored);
}

bool TcpTracker::AcknowledgesSyn(const PacketView& segment) const {
  return HasFlag(kSequenceKnown, kVm) && segment.HasTcpFlag(tcp::kAck) &&
         IsInRange(segment.GetTcpAck(), last_acked_[kVm], contiguous_end_[kVm]);
}

void TcpTracker::LearnSequence(size_t sender, uint32_t sequence) {
  SetFlag(kSequenceKnown, sender);
  contiguous_end_[sender] = last_acked_[sender] = sequence;
}

}  // namespace shardnat::nat
