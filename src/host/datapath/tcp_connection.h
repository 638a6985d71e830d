#pragma once

// The close rule: infers the state of a VM's TCP socket from its segments, which the host sees once
// and in the VM's order. A false close breaks a connection and a missed one only holds a session
// until its idle timeout, so whatever is ambiguous counts as open. See journal/host-close-rule.md.
//
// Segments cannot show that an endpoint has accepted a RST, or that a socket has timed out. So the
// agent probes the sockets of such a connection. See journal/socket-probes.md.
//
// The headers of this directory use no allocation, clock or library, so that BPF can run them.

#include <cstdint>

#include "base/mix_bits.h"
#include "packet/headers.h"
#include "packet/sequence_numbers.h"

namespace shardnat::host {

struct TcpSegment {
  uint32_t sequence = 0;
  uint32_t sequence_end = 0;  // Counts the payload, SYN and FIN.
  uint32_t ack = 0;
  uint16_t window = 0;
  uint8_t flags = 0;
  bool has_unknown_option = false;  // Any but timestamps and SACK.

  bool HasFlag(uint8_t mask) const { return (flags & mask) != 0; }
  bool IsEmpty() const { return sequence == sequence_end; }
  bool HasData() const {
    return sequence_end - sequence >
           uint32_t{HasFlag(packet::tcp::kSyn)} + HasFlag(packet::tcp::kFin);
  }
  // Whether it has both numbers of a synchronized connection.
  bool CanBeProbed() const {
    return (flags & (packet::tcp::kSyn | packet::tcp::kAck)) == packet::tcp::kAck;
  }
  bool IsInitialSyn() const {
    namespace tcp = packet::tcp;
    return (flags & (tcp::kSyn | tcp::kAck | tcp::kRst | tcp::kFin)) == tcp::kSyn;
  }
};

// Selects a flow's timeout.
enum class FlowPhase : uint8_t { kOpen, kOpening, kHalfClosed, kClosed, kAnsweredDns };

// kAfterClose also follows an unanswered connect. kNew may be on an established connection.
enum class SynKind : uint8_t { kRetransmission, kNew, kAfterClose };

// One tuple's connection, and its latest SYN. The two are separate until an endpoint accepts that
// SYN, because a SYN alone does not prove that the previous connection has ended.
//
// Invariants while `is_tracking_`, in sequence order:
//   remote_ack_ <= vm_end_
//   vm_ack_ <= in_order_end_ <= highest_end_
//
// `is_after_pause` says that the flow was idle for longer than a segment waits in a VM's queue.
class TcpConnection {
 public:
  // `syn` is an initial SYN from the VM.
  SynKind TrackSyn(const TcpSegment& syn) {
    awaits_probe_answer_ = false;
    const bool is_closed = GetPhase() == FlowPhase::kClosed;
    awaits_repeated_syn_ = false;
    if (has_syn_ && syn.sequence == syn_sequence_ && !is_closed &&
        (is_syn_pending_ || !has_vm_acked_)) {
      is_syn_pending_ = true;  // It keeps `syn_data_size_`: Linux omits Fast Open data here.
      return SynKind::kRetransmission;
    }
    const bool has_ended = IsClosed() || IsConnectUnanswered();
    if (IsClosed() || !has_vm_acked_) *this = {};
    // The handshake's ACK can overtake a retransmission on another CPU.
    is_syn_late_ = has_syn_ && syn.sequence == syn_sequence_;
    if (!is_syn_late_) syn_data_size_ = 0;
    const auto data_size = static_cast<uint16_t>(syn.sequence_end - syn.sequence - 1);
    if (data_size > syn_data_size_) syn_data_size_ = data_size;
    has_syn_ = is_syn_pending_ = true;
    syn_sequence_ = syn.sequence;
    return has_ended ? SynKind::kAfterClose : SynKind::kNew;
  }

  // Whether the inbound `segment` is a SYN-ACK for the VM's latest SYN.
  bool AnswersLastSyn(const TcpSegment& segment) const {
    return has_syn_ && segment.HasFlag(packet::tcp::kSyn) && segment.HasFlag(packet::tcp::kAck) &&
           segment.ack - syn_sequence_ - 1 <= syn_data_size_;
  }

  // For any other segment from the VM.
  void TrackOutbound(const TcpSegment& segment, bool is_after_pause) {
    is_in_ack_run_ = is_syn_ack_repeated_ = false;
    has_seen_reset_ |= segment.HasFlag(packet::tcp::kRst);
    if (segment.HasFlag(packet::tcp::kRst)) return TrackOutboundReset(segment);
    if (!segment.HasFlag(packet::tcp::kAck) || !SelectConnection(segment)) return;
    if (packet::IsAfter(segment.sequence_end, vm_end_)) {
      vm_end_ = segment.sequence_end;
      has_vm_fin_ = false;
    }
    // An ACK may have passed a FIN that the VM's device dropped.
    has_vm_fin_ |= segment.HasFlag(packet::tcp::kFin) && segment.sequence_end == vm_end_;
    is_reset_challenged_ = segment.IsEmpty() && !packet::IsAfter(segment.ack, vm_ack_);
    TrackVmAck(segment.ack);
    // The window of a SYN-ACK is not scaled.
    vm_window_ = segment.HasFlag(packet::tcp::kSyn) ? 0 : segment.window;
    is_reset_by_vm_ = is_reset_at_vm_fin_ = is_reset_at_remote_ack_ = false;
    // A segment that follows a delivered RST closely may have left the VM before it.
    has_vm_sent_since_reset_ = true;
    if (is_after_pause || has_remote_sent_since_reset_ ||
        packet::IsAfter(vm_ack_, remote_reset_sequence_)) {
      has_remote_reset_ = false;
    }
  }

  // Returns false if the VM must not get `segment`. A run of three duplicate ACKs, in either
  // direction, shortens the timeout of a conntrack to 300 s, and replays would cause such runs.
  bool TrackInbound(const TcpSegment& segment, bool is_copy, bool is_after_pause) {
    if (awaits_repeated_syn_ && segment.HasFlag(packet::tcp::kSyn)) {
      awaits_repeated_syn_ = false;
      return false;
    }
    if (!is_tracking_ && !has_syn_) {
      if (segment.CanBeProbed()) RecordProbeNumbers(segment);
      return true;
    }
    if (is_copy && IsRepeatedData(segment, in_order_end_)) return false;
    if (is_copy && IsObsoleteSynAck(segment)) return false;
    const bool is_redundant_ack = IsRedundantAck(segment);
    // Originals follow their copies if a shard was only paused.
    const bool is_late_original = has_delivered_copy_ && IsRepeatedData(segment, vm_ack_);
    const bool continues_run = (is_redundant_ack && is_in_ack_run_) ||
                               (is_late_original && is_in_data_run_ && !is_after_pause);
    has_seen_reset_ |= segment.HasFlag(packet::tcp::kRst);
    is_syn_ack_repeated_ |= has_vm_acked_ && segment.HasFlag(packet::tcp::kSyn);
    is_handshake_ack_overdue_ |=
        is_tracking_ && segment.HasFlag(packet::tcp::kSyn) && (is_after_pause || is_syn_pending_);
    if (segment.HasFlag(packet::tcp::kRst)) {
      TrackInboundReset(segment);
    } else if (segment.HasFlag(packet::tcp::kAck)) {
      TrackInboundAck(segment);
    }
    is_in_ack_run_ = is_redundant_ack;
    is_in_data_run_ = is_late_original;
    has_delivered_copy_ |= is_copy && segment.HasData();
    return !continues_run;
  }

  // Adds what the VM's previous host knew to a connection that this host has met in mid-stream.
  // The VM's segments here may have cancelled a RST, so that only starts the probes.
  void MergeEarlierState(const TcpConnection& earlier) {
    if (has_syn_ || !is_tracking_ || !earlier.is_tracking_ ||
        packet::AreNumbersDistant(vm_end_, vm_ack_, earlier.vm_end_, earlier.vm_ack_)) {
      return;
    }
    has_seen_reset_ |= earlier.has_seen_reset_;
    if (!packet::IsAfter(vm_end_, earlier.vm_end_)) {
      has_vm_fin_ = earlier.has_vm_fin_ || (has_vm_fin_ && vm_end_ == earlier.vm_end_);
      vm_end_ = earlier.vm_end_;
    }
    if (earlier.is_confirmed_ &&
        (!is_confirmed_ || packet::IsAfter(earlier.remote_ack_, remote_ack_))) {
      is_confirmed_ = true;
      remote_ack_ = earlier.remote_ack_;
    }
    if (packet::IsAfter(earlier.vm_ack_, vm_ack_)) TrackVmAck(earlier.vm_ack_);
    if (!has_remote_fin_) {
      has_remote_fin_ = earlier.has_remote_fin_;
      remote_fin_end_ = earlier.remote_fin_end_;
    }
  }

  FlowPhase GetPhase() const {
    if (is_syn_pending_ && !(is_syn_late_ && IsClosed())) {
      return has_vm_acked_ && !IsClosed() ? FlowPhase::kOpen : FlowPhase::kOpening;
    }
    if (IsClosed()) return FlowPhase::kClosed;
    // One ACK may be lost in the VM's device, but the VM answers each SYN-ACK and probe.
    if (is_handshake_ack_overdue_ && !has_vm_acked_) return FlowPhase::kOpening;
    return is_confirmed_ && (has_vm_fin_ || IsRemoteFinAcked()) ? FlowPhase::kHalfClosed
                                                                : FlowPhase::kOpen;
  }

  // Whether a server with SYN cookies may accept the connection again from the outbound `segment`.
  bool IsFirstData(const TcpSegment& segment) const {
    return has_syn_ && !segment.IsEmpty() &&
           packet::IsInRange(segment.sequence, syn_sequence_ + 1,
                             syn_sequence_ + 1 + packet::kMaxFirstDataOffset);
  }

  // Whether the last segment in either direction was a redundant ACK of an open connection. A
  // closed window is probed, which ends the run.
  bool IsIdleAfterAckRun() const { return is_in_ack_run_ && vm_window_ != 0 && !IsClosed(); }
  // A segment that repeats the VM's latest numbers and window, and so changes no endpoint.
  TcpSegment GetLastVmAck() const {
    return {vm_end_, vm_end_, vm_ack_, vm_window_, packet::tcp::kAck};
  }

  // Whether a copy of the outbound `segment` can only do harm: its data is acknowledged or of an
  // earlier connection, or it has none and precedes the close.
  bool IsCopyObsolete(const TcpSegment& segment) const {
    if (segment.HasFlag(packet::tcp::kRst)) return false;
    if (!segment.HasData()) {
      return !segment.HasFlag(packet::tcp::kFin) && is_confirmed_ && IsClosed() &&
             packet::IsAfter(remote_ack_, segment.sequence);
    }
    if (!is_tracking_) return has_syn_ && segment.sequence != syn_sequence_;
    return is_confirmed_ && segment.sequence_end - remote_ack_ - 1 >= vm_end_ - remote_ack_;
  }

  // Whether the VM's socket may have ended, or survived a RST, without a segment that shows it.
  bool NeedsProbe() const {
    if (has_only_remote_numbers_) return true;
    return is_confirmed_ && !AreBothFinsAcked() &&
           (has_seen_reset_ || has_vm_fin_ || has_remote_fin_ || is_syn_pending_ ||
            !has_vm_acked_ || remote_ack_ != vm_end_ || highest_end_ != vm_ack_);
  }
  // While a SYN cookie may be valid, a server's RST does not prove that it will have no socket.
  bool CanProbeRemote(bool has_cookie_expired) const {
    if (has_only_remote_numbers_) return true;
    return has_vm_acked_ && !is_syn_pending_ &&
           (IsClosed() || !MayRemoteLackSocket() || (has_cookie_expired && remote_ack_ != vm_end_));
  }
  bool IsClosed() const {
    return is_refused_ || IsResetByRemote() || IsResetByVm() || AreBothFinsAcked();
  }

  // Whether only an inbound RST says so, which the VM may have ignored.
  bool IsClosedOnlyByRemote() const { return IsResetByRemote() && !IsResetByVm(); }

  // Keepalives (RFC 9293 section 3.8.4), which change no socket. Without one, the answer is a RST.
  TcpSegment GetVmProbe() const {
    return {vm_ack_ - 1, vm_ack_ - 1, remote_ack_, remote_window_, packet::tcp::kAck};
  }
  TcpSegment GetRemoteProbe() const {
    // The server must not take it for the ACK of a SYN cookie.
    const uint32_t sequence =
        remote_ack_ - 1 - (MayRemoteLackSocket() ? packet::kMaxFirstDataOffset : 0);
    return {sequence, sequence, vm_ack_, vm_window_, packet::tcp::kAck};
  }
  void TrackVmProbe() {
    is_handshake_ack_overdue_ = is_tracking_;
    awaits_probe_answer_ = true;
  }
  bool awaits_probe_answer() const { return awaits_probe_answer_; }
  // For a SYN that may have crossed a probe, which the connecting socket would then reset.
  void AwaitRepeatedSyn() { awaits_repeated_syn_ = true; }

  // These return false, and change nothing, unless `segment` can be the answer to a probe.
  bool TrackVmAnswer(const TcpSegment& segment) {
    if (!IsProbeAnswer(segment, remote_ack_, vm_end_)) return false;
    awaits_probe_answer_ = false;
    // A RST proves nothing: a NAT in the VM may have lost a state that its socket will restore.
    if (segment.HasFlag(packet::tcp::kRst)) return true;
    // The server needs this ACK. Linux sends one in 500 ms, so a probe can take the SYN-ACK's turn.
    if (is_syn_ack_repeated_) return false;
    TrackOutbound(segment, /*is_after_pause=*/true);
    has_seen_reset_ = false;
    return true;
  }
  bool TrackRemoteAnswer(const TcpSegment& segment) {
    if (!IsProbeAnswer(segment, vm_ack_, highest_end_)) return false;
    // The VM does not get an ACK, so it must not count as delivered.
    if (!segment.HasFlag(packet::tcp::kRst)) return true;
    has_seen_reset_ = true;
    has_only_remote_numbers_ ? RefuseSyn() : TrackInboundReset(segment);
    return true;
  }

 private:
  // How far a segment's acknowledgment may lag for the VM to accept its data.
  static constexpr uint32_t kMaxAckLag = 1 << 16;

  static uint32_t HashBoundary(uint32_t sequence) {
    return static_cast<uint32_t>(MixBits(uint64_t{sequence} + 1) >> 32);
  }

  // `sender_end` is the end of what its sender has sent. The sender's own keepalives precede that.
  static bool IsProbeAnswer(const TcpSegment& segment, uint32_t probe_ack, uint32_t sender_end) {
    namespace tcp = packet::tcp;
    if (!segment.IsEmpty()) return false;
    if (segment.flags == tcp::kRst) return segment.sequence == probe_ack;
    return (segment.flags & (tcp::kAck | tcp::kRst | tcp::kPsh)) == tcp::kAck &&
           segment.sequence + 1 != sender_end;
  }

  uint32_t GetSynEnd() const { return syn_sequence_ + 1 + syn_data_size_; }
  bool FollowsSyn(uint32_t sequence) const {
    return packet::IsInRange(sequence, syn_sequence_ + 1, GetSynEnd());
  }
  bool MayRemoteLackSocket() const {
    return has_syn_ && FollowsSyn(remote_ack_) && !has_remote_sent_data_;
  }
  // After a SYN-ACK the VM may have an established socket, until its ACK is overdue.
  bool IsConnectUnanswered() const {
    return has_syn_ && !has_vm_acked_ && (!is_tracking_ || is_handshake_ack_overdue_);
  }
  bool IsRemoteFinAcked() const { return has_remote_fin_ && vm_ack_ == remote_fin_end_; }

  // A RST behind a gap is accepted only by Linux. Other stacks answer it with a duplicate ACK.
  bool IsResetByRemote() const {
    return has_remote_reset_ && (!is_reset_challenged_ || remote_reset_sequence_ == vm_ack_ ||
                                 remote_reset_sequence_ == in_order_end_);
  }

  // Numbers that the remote endpoint has not acknowledged may be those of a stale socket. Linux
  // accepts a RST at a FIN. A stack that ignores it has finished sending, or will retransmit.
  bool IsResetByVm() const {
    return is_confirmed_ &&
           (is_reset_by_vm_ || is_reset_at_remote_ack_ ||
            (is_reset_at_vm_fin_ &&
             (has_remote_fin_ || remote_ack_ + 1 == vm_end_ || highest_end_ != vm_ack_)));
  }

  bool AreBothFinsAcked() const {
    return has_vm_fin_ && remote_ack_ == vm_end_ && IsRemoteFinAcked();
  }

  // The VM acknowledges only what has been delivered, and its device loses little of what it sends.
  bool IsFarFromConfirmedNumbers(const TcpSegment& segment) const {
    return is_confirmed_ && !packet::IsNear(segment.sequence, vm_end_, packet::kSmallGap) &&
           !packet::IsInRange(segment.ack, vm_ack_ - packet::kSmallGap,
                              highest_end_ + packet::kSmallGap);
  }

  // Forgets the connection, but not the SYN.
  void ClearConnection() {
    const TcpConnection previous = *this;
    *this = {};
    has_syn_ = previous.has_syn_;
    is_syn_pending_ = previous.is_syn_pending_;
    syn_sequence_ = previous.syn_sequence_;
    syn_data_size_ = previous.syn_data_size_;
  }

  void StartConnection(uint32_t remote_ack, uint32_t vm_end, uint32_t vm_ack) {
    ClearConnection();
    is_tracking_ = true;
    remote_ack_ = remote_ack;
    vm_end_ = vm_end;
    vm_ack_ = in_order_end_ = highest_end_ = vm_ack;
  }

  // For a connection whose entry was lost, perhaps with the VM's socket. Nothing verifies these
  // numbers, so they serve only for probes, until the VM's next ACK.
  void RecordProbeNumbers(const TcpSegment& inbound) {
    *this = {};
    has_only_remote_numbers_ = true;
    remote_ack_ = vm_end_ = inbound.ack;
    vm_ack_ = highest_end_ = inbound.sequence;
    remote_window_ = inbound.window;
  }

  void AcceptSyn(uint32_t remote_start) {
    // Otherwise the VM's retransmitted SYN has crossed the SYN-ACK that started this connection.
    if (!is_tracking_ || has_vm_acked_) {
      StartConnection(syn_sequence_ + 1, GetSynEnd(), remote_start);
    }
    is_syn_pending_ = false;
    is_confirmed_ = true;
  }

  void RefuseSyn() {
    ClearConnection();
    is_syn_pending_ = false;
    is_refused_ = true;
  }

  // Makes the tracked connection that of the outbound `segment`. Returns false if that comes from
  // a stale socket, which can share the tuple of a connection behind a NAT in the VM.
  bool SelectConnection(const TcpSegment& segment) {
    // In a simultaneous open the VM sends a SYN-ACK.
    if ((is_syn_pending_ || is_refused_) &&
        FollowsSyn(segment.sequence + segment.HasFlag(packet::tcp::kSyn))) {
      AcceptSyn(segment.ack);
    } else if (!is_tracking_ || IsFarFromConfirmedNumbers(segment) ||
               packet::AreNumbersDistant(segment.sequence, segment.ack, vm_end_, vm_ack_)) {
      if (is_confirmed_) return false;
      StartConnection(segment.sequence - 1, segment.sequence, segment.ack);
    }
    return true;
  }

  void TrackVmAck(uint32_t ack) {
    const bool is_reordered = packet::IsInRange(ack, vm_ack_ - packet::kLargeGap, vm_ack_);
    if (is_reordered && has_vm_acked_) return;
    has_vm_acked_ = true;
    vm_ack_ = ack;
    if (!packet::IsInRange(in_order_end_, ack, ack + packet::kLargeGap)) SetInOrderEnd(ack);
  }

  void SetInOrderEnd(uint32_t end) {
    in_order_end_ = end;
    if (packet::IsInRange(highest_end_, end + 1, end + packet::kLargeGap)) return;
    highest_end_ = end;
    boundary_hash_ = 0;
  }

  void TrackOutboundReset(const TcpSegment& reset) {
    const uint32_t sequence = reset.sequence;
    if (GetPhase() == FlowPhase::kOpening && FollowsSyn(sequence)) return RefuseSyn();
    awaits_repeated_syn_ |= is_syn_pending_ && !reset.HasFlag(packet::tcp::kAck);
    if (!is_tracking_) return;
    if (sequence == vm_end_) {
      is_reset_by_vm_ = true;
    } else if (reset.HasFlag(packet::tcp::kAck)) {
      // The socket itself aborts, after data that its device has dropped or beyond a closed window.
      is_reset_by_vm_ |= packet::IsInRange(reset.ack, vm_ack_, highest_end_) &&
                         packet::IsInRange(sequence, remote_ack_, vm_end_ + packet::kLargeGap);
    } else if (has_vm_fin_ && sequence + 1 == vm_end_) {
      is_reset_at_vm_fin_ = true;
    } else {
      // It may come from a NAT in the VM, and then counts only if the remote endpoint accepts it.
      is_reset_at_remote_ack_ |= is_confirmed_ && sequence == remote_ack_;
    }
  }

  // An endpoint accepts a RST only at exactly its next expected number (RFC 5961). Linux also
  // accepts one at a FIN that it has received, and at the end of its last SACK block.
  void TrackInboundReset(const TcpSegment& reset) {
    if (is_syn_pending_ && reset.HasFlag(packet::tcp::kAck) && FollowsSyn(reset.ack)) {
      return RefuseSyn();
    }
    if (!is_tracking_) return;
    const bool is_at_fin = has_remote_fin_ && remote_fin_end_ == in_order_end_ &&
                           reset.sequence + 1 == remote_fin_end_;
    const uint32_t sequence = reset.sequence + is_at_fin;
    if (sequence != in_order_end_) {
      // A closed server also answers the VM's earlier ACKs, with RSTs at their numbers.
      if (IsResetByRemote() && !packet::IsAfter(in_order_end_, remote_reset_sequence_) &&
          packet::IsAfter(remote_reset_sequence_, sequence)) {
        return;
      }
      if (sequence != vm_ack_ && sequence != highest_end_) return;
    }
    has_remote_reset_ = true;
    remote_reset_sequence_ = sequence;
    has_vm_sent_since_reset_ = has_remote_sent_since_reset_ = is_reset_challenged_ = false;
  }

  void TrackInboundAck(const TcpSegment& segment) {
    const bool is_syn = segment.HasFlag(packet::tcp::kSyn);
    if (is_syn && is_syn_pending_ && FollowsSyn(segment.ack)) AcceptSyn(segment.sequence + 1);
    if (!is_tracking_ || !packet::IsInRange(segment.ack, remote_ack_ - kMaxAckLag, vm_end_)) return;
    if (packet::IsInRange(segment.ack, remote_ack_, vm_end_)) {
      if (segment.ack != remote_ack_) is_reset_at_remote_ack_ = false;
      remote_ack_ = segment.ack;
      remote_window_ = segment.window;
      is_confirmed_ = has_remote_sent_since_reset_ = true;
      // A live VM answers data, and that answer cancels the RST.
      if (has_vm_sent_since_reset_ && segment.IsEmpty()) has_remote_reset_ = false;
    }
    if (!segment.IsEmpty() && !IsRemoteFinAcked()) TrackInboundData(segment);
  }

  void TrackInboundData(const TcpSegment& segment) {
    const uint32_t end = segment.sequence_end;
    if (!packet::IsInRange(end, vm_ack_ + 1, highest_end_ + packet::kLargeGap)) return;
    has_remote_sent_data_ |= !segment.HasFlag(packet::tcp::kSyn);
    if (segment.HasFlag(packet::tcp::kFin)) {
      has_remote_fin_ = true;
      remote_fin_end_ = end;
    } else if (packet::IsInRange(remote_fin_end_, segment.sequence + 1, end)) {
      has_remote_fin_ = false;  // Data has the FIN's sequence number, which disproves that FIN.
    }
    if (!packet::IsAfter(end, in_order_end_)) return;
    if (packet::IsAfter(segment.sequence, in_order_end_)) {
      boundary_hash_ ^= HashBoundary(segment.sequence) ^ HashBoundary(end);
      if (packet::IsAfter(end, highest_end_)) highest_end_ = end;
    } else {
      SetInOrderEnd(end);
    }
    if (boundary_hash_ == (HashBoundary(in_order_end_) ^ HashBoundary(highest_end_))) {
      SetInOrderEnd(highest_end_);
    }
  }

  // Whether the inbound `segment` has data, all of it before `end`, and acknowledges nothing new.
  bool IsRepeatedData(const TcpSegment& segment, uint32_t end) const {
    return is_tracking_ && !is_syn_pending_ && segment.HasData() &&
           !segment.HasFlag(packet::tcp::kRst) &&
           packet::IsInRange(segment.sequence_end, end - packet::kLargeGap, end) &&
           !packet::IsInRange(segment.ack, remote_ack_ + 1, remote_ack_ + packet::kLargeGap);
  }

  // Whether the inbound `segment` is a SYN-ACK that the VM has followed with data or a FIN. The VM
  // would answer it with a later sequence number than that of the handshake's ACK. If that answer
  // overtakes the ACK's copy, a server with SYN cookies resets the connection.
  bool IsObsoleteSynAck(const TcpSegment& segment) const {
    return has_vm_acked_ && !is_syn_pending_ && AnswersLastSyn(segment) && segment.ack != vm_end_;
  }

  // With no data outstanding it signals no loss. It is no keepalive, window probe or window update,
  // and has no message in an option, as Multipath TCP's ACKs can.
  bool IsRedundantAck(const TcpSegment& segment) const {
    return is_tracking_ && !is_syn_pending_ && segment.HasFlag(packet::tcp::kAck) &&
           !segment.HasFlag(packet::tcp::kRst) && segment.IsEmpty() && segment.ack == remote_ack_ &&
           segment.ack == vm_end_ && segment.sequence == highest_end_ &&
           segment.window == remote_window_ && !segment.has_unknown_option;
  }

  // In the VM's sequence space.
  uint32_t syn_sequence_ = 0;  // If `has_syn_`.
  uint32_t vm_end_ = 0;
  uint32_t remote_ack_ = 0;
  // In the remote endpoint's sequence space.
  uint32_t vm_ack_ = 0;
  uint32_t in_order_end_ = 0;  // Of the delivered data.
  uint32_t highest_end_ = 0;
  // The XOR of the hashes of both ends of each segment beyond `in_order_end_`. Adjacent ends
  // cancel, so only two remain once the segments form one range, however many gaps there were.
  uint32_t boundary_hash_ = 0;
  uint32_t remote_fin_end_ = 0;         // If `has_remote_fin_`.
  uint32_t remote_reset_sequence_ = 0;  // If `has_remote_reset_`.

  uint16_t syn_data_size_ = 0;
  uint16_t remote_window_ = 0;
  uint16_t vm_window_ = 0;

  bool has_syn_ : 1 = false;
  bool is_syn_pending_ : 1 = false;
  bool is_syn_late_ : 1 = false;  // It equals that of the tracked connection, and ends with that.
  // The connecting socket has reset a segment of the tuple's last connection, such as a probe that
  // crossed its SYN. A conntrack in the VM then counts the connection as closed until the SYN is
  // repeated, which Linux does at once. An earlier SYN-ACK would open a connection that it resets.
  bool awaits_repeated_syn_ : 1 = false;
  // An endpoint has reset the SYN, or a probe without `is_tracking_`. Excludes `is_tracking_`.
  bool is_refused_ : 1 = false;
  bool has_only_remote_numbers_ : 1 = false;  // Excludes `is_tracking_` and `has_syn_`.
  bool is_tracking_ : 1 = false;
  bool is_handshake_ack_overdue_ : 1 = false;
  bool is_syn_ack_repeated_ : 1 = false;  // Since the VM's last segment.
  bool has_vm_acked_ : 1 = false;
  bool is_confirmed_ : 1 = false;  // The remote endpoint has acknowledged a tracked number.
  bool has_vm_fin_ : 1 = false;    // At `vm_end_`.
  bool has_remote_fin_ : 1 = false;
  bool has_seen_reset_ : 1 = false;  // With any numbers, since the VM's last answer to a probe.
  bool is_reset_by_vm_ : 1 = false;
  bool is_reset_at_vm_fin_ : 1 = false;
  bool is_reset_at_remote_ack_ : 1 = false;
  bool has_remote_reset_ : 1 = false;
  bool is_reset_challenged_ : 1 = false;  // The VM's last segment since then was a duplicate ACK.
  bool has_vm_sent_since_reset_ : 1 = false;
  bool has_remote_sent_since_reset_ : 1 = false;
  bool has_delivered_copy_ : 1 = false;
  bool is_in_ack_run_ : 1 = false;         // The last segment was a redundant ACK.
  bool is_in_data_run_ : 1 = false;        // The last inbound segment was a late original.
  bool has_remote_sent_data_ : 1 = false;  // Or a FIN.
  bool awaits_probe_answer_ : 1 = false;   // Of the VM.
};

}  // namespace shardnat::host
