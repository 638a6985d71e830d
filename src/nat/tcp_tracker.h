#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "packet/connection_report.h"
#include "packet/packet_view.h"
#include "packet/sequence_numbers.h"

namespace shardnat::nat {

using packet::Direction;

// The part of a flow's state that selects its idle timeout. A set of the flags below.
using FlowState = uint8_t;

// TCP: the handshake has completed. DNS: every query has had its response.
inline constexpr FlowState kAnswered = 0x01;
inline constexpr FlowState kOutboundFinished = 0x02;
inline constexpr FlowState kInboundFinished = 0x04;
inline constexpr FlowState kReset = 0x08;
// TCP: the side has finished, but its FIN may still need retransmitting.
inline constexpr FlowState kOutboundFinUnacked = 0x10;
inline constexpr FlowState kInboundFinUnacked = 0x20;
// The timeout has passed since the last known packet, and the session remains only because a failed
// owner may have translated a later one. Further takeovers do not extend its life, so a packet must
// wait until the buddy has cleared this flag.
inline constexpr FlowState kOverdue = 0x40;
// The Update that clears kOverdue may not be committed yet.
inline constexpr FlowState kRenewing = 0x80;

constexpr bool IsClosed(FlowState state) {
  constexpr FlowState kBothFinished = kOutboundFinished | kInboundFinished;
  constexpr FlowState kFinFlags = kBothFinished | kOutboundFinUnacked | kInboundFinUnacked;
  return (state & kReset) != 0 || (state & kFinFlags) == kBothFinished;
}

// Follows the sequence numbers of one connection, to tell the FIN and RST segments that an endpoint
// accepts from stale or spoofed ones. When in doubt it leaves the connection open. Without
// knowledge of the sequence numbers it trusts the VM's segments to teach them.
class TcpTracker {
 public:
  TcpTracker() = default;
  // For a connection whose SYN, from the VM, has the sequence number `syn_sequence`.
  explicit TcpTracker(uint32_t syn_sequence);

  // Returns the state that follows `state` after `segment`.
  FlowState TrackSegment(FlowState state, const packet::PacketView& segment, Direction direction);
  // The one rule for copies: the VM's `syn` matches the last tracked SYN, and the VM's tracked data
  // could follow it. A new connection can match too, so a match must not cost it more than a retry.
  bool IsCopyOfLastSyn(const packet::PacketView& syn) const;
  // Whether `syn` is such a copy, and no SYN has been tracked since the handshake.
  bool IsStartedBy(const packet::PacketView& syn) const {
    return !HasFlag(kRepeatedSyn) && IsCopyOfLastSyn(syn);
  }
  // Whether the tracker already reflects `syn`, even if that starts a new connection. This is false
  // for the first copy that arrives after acknowledged data.
  bool HasTrackedSyn(const packet::PacketView& syn) const;
  // Before the handshake's end: whether the inbound `segment` acknowledges data of the SYN.
  bool AcknowledgesSynData(const packet::PacketView& segment) const {
    return AcknowledgesSyn(segment) && segment.GetTcpAck() != last_acked_[0];
  }

  // An inherited tracker is a copy from another owner. It may have missed segments, and even the
  // start of another connection.
  void MarkInherited() { SetFlag(kInherited); }
  bool IsInherited() const { return HasFlag(kInherited); }
  // Call it before TrackSegment() with a `segment` that cannot be an old duplicate. An ACK from the
  // VM ends the inherited status, and restarts the tracking if it is of another connection.
  FlowState VerifyConnection(FlowState state, const packet::PacketView& segment,
                             Direction direction);

  // Returns the state that follows `state` after the host's `report`, which must be more recent
  // than every tracked segment. kOpening counts as a close, which any later segment reverts.
  FlowState ApplyReport(FlowState state, const packet::ConnectionReport& report);
  // Whether the tracker has other numbers than the open connection of `report`.
  bool IsContradictedBy(const packet::ConnectionReport& report) const {
    return report.state == packet::ConnectionState::kOpen &&
           (contiguous_end_[0] != report.sequence_end ||
            (HasFlag(kAcked, 1) && packet::IsAfter(last_acked_[1], report.ack)));
  }
  // Whether a segment since the last report may have closed the connection unnoticed.
  bool HasUnverifiedClose() const { return HasFlag(kUnverifiedClose); }
  void MarkUnverifiedClose() { SetFlag(kUnverifiedClose); }
  // Whether late segments of the tuple's previous connection may have caused the closed `state`.
  bool MayBeStaleClose(FlowState state) const {
    return (state & kAnswered) != 0 &&
           (HasFlag(kRestarted) || ((state & kReset) != 0 && HasUnverifiedClose()));
  }

  // The last segments that have passed without this tracker seeing them. Anyone can spoof the
  // remote endpoint's, so its sequence number is left out.
  struct LastSegments {
    struct Numbers {
      uint32_t sequence_end;
      uint32_t ack;
    };
    std::optional<Numbers> vm;
    std::optional<uint32_t> remote_ack;
  };
  // Ignores numbers that are shortly behind the tracked ones. Unless it `may_jump`, it also ignores
  // those that are so distant that they may belong to another connection.
  void CatchUp(const LastSegments& segments, bool may_jump = true);
  // Returns `state` without kReset if a segment with the numbers `vm` acknowledges data beyond the
  // RST, which the VM then ignores (RFC 5961). The remote endpoint need not send again.
  FlowState RevertIgnoredReset(FlowState state, LastSegments::Numbers vm);
  // Whether a FIN has been seen, but not its acknowledgment.
  bool HasUnconfirmedFin() const {
    return HasFlag(kUnconfirmedFin, 0) || HasFlag(kUnconfirmedFin, 1);
  }

  constexpr void VisitFields(auto visit) {
    visit(contiguous_end_[0], contiguous_end_[1], last_acked_[0], last_acked_[1],
          fin_end_low_bits_[0], fin_end_low_bits_[1], syn_end_low_bits_, flags_);
  }

 private:
  enum Flag : uint16_t {
    // Each of these is two bits, one for each sender.
    kSequenceKnown = 1 << 0,
    kAcked = 1 << 2,  // `last_acked_` comes from a segment of the peer.
    kUnconfirmedFin = 1 << 4,
    kSentSinceReset = 1 << 6,

    kRepeatedSyn = 1 << 8,      // A SYN after the handshake, which may start a new connection.
    kUnmatchedSynAck = 1 << 9,  // A SYN-ACK followed the repeated SYN without acknowledging it.
    kInherited = 1 << 10,
    kReportedClose = 1 << 11,
    kUnverifiedClose = 1 << 12,
    kNewSyn = 1 << 14,     // The repeated SYN is not a copy of the first.
    kRestarted = 1 << 15,  // A handshake has replaced the numbers since the last report.
  };

  bool HasFlag(Flag flag, size_t sender = 0) const { return (flags_ & flag << sender) != 0; }
  void SetFlag(Flag flag, size_t sender = 0) { flags_ |= flag << sender; }
  void ClearFlag(Flag flag, size_t sender = 0) { flags_ &= ~(flag << sender); }

  FlowState RestartTracking();
  FlowState TrackReset(FlowState state, const packet::PacketView& segment, size_t sender);
  FlowState TrackInitialSyn(FlowState state, const packet::PacketView& segment);
  FlowState TrackSynAck(FlowState state, const packet::PacketView& segment);
  FlowState TrackData(FlowState state, const packet::PacketView& segment, size_t sender);
  FlowState TrackAck(FlowState state, uint32_t ack, size_t acked_sender);
  FlowState TrackAfterReset(FlowState state, const packet::PacketView& segment, size_t sender);
  bool IsOfOtherConnection(const packet::PacketView& segment, size_t sender) const;
  bool AreNumbersDistant(uint32_t sequence, uint32_t ack, size_t sender) const;
  bool IsResetAcceptable(FlowState state, const packet::PacketView& segment, size_t sender) const;
  bool AcknowledgesSyn(const packet::PacketView& segment) const;
  void LearnSequence(size_t sender, uint32_t sequence);

  // The arrays are indexed by the sender's Direction.
  std::array<uint32_t, 2> contiguous_end_{};    // The end of the data seen without a gap.
  std::array<uint32_t, 2> last_acked_{};        // The peer's highest acknowledgment number.
  std::array<uint16_t, 2> fin_end_low_bits_{};  // Of an unconfirmed FIN.
  uint16_t syn_end_low_bits_ = 0;               // Of the VM's last SYN.
  uint16_t flags_ = 0;
};

}  // namespace shardnat::nat
