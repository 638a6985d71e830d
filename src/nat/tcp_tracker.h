#pragma once

#include <array>
#include <cstdint>

#include "packet/packet_view.h"

namespace shardnat::nat {

enum class Direction : uint8_t { kOutbound, kInbound };

// The replicated part of a flow's state, which selects its idle timeout. A set of the flags below.
using FlowState = uint8_t;

// TCP: the handshake has completed. DNS: the last packet was a response.
inline constexpr FlowState kAnswered = 0x01;
inline constexpr FlowState kOutboundFinished = 0x02;
inline constexpr FlowState kInboundFinished = 0x04;
inline constexpr FlowState kReset = 0x08;
// TCP: an earlier connection had the same tuple.
inline constexpr FlowState kTupleReused = 0x10;
// TCP: the side has finished, but its FIN may still need retransmitting.
inline constexpr FlowState kOutboundFinUnacked = 0x20;
inline constexpr FlowState kInboundFinUnacked = 0x40;
inline constexpr FlowState kAllFlowStateFlags = 0x7f;

constexpr bool IsClosed(FlowState state) {
  constexpr FlowState kBothFinished = kOutboundFinished | kInboundFinished;
  constexpr FlowState kFinFlags = kBothFinished | kOutboundFinUnacked | kInboundFinUnacked;
  return (state & kReset) != 0 || (state & kFinFlags) == kBothFinished;
}

// Follows the sequence numbers of one connection, to tell the FIN and RST segments that an endpoint
// accepts from stale or spoofed ones. When in doubt it leaves the connection open. It starts with
// no knowledge, as after a takeover, and then trusts the VM's segments to teach it.
class TcpTracker {
 public:
  // Returns the state that follows `state` after `segment`.
  FlowState TrackSegment(FlowState state, const packet::PacketView& segment, Direction direction);
  // Whether the VM's `syn` repeats one that this tracker has seen.
  bool IsKnownSyn(const packet::PacketView& syn) const;

 private:
  FlowState TrackInitialSyn(FlowState state, const packet::PacketView& segment);
  FlowState TrackSynAck(FlowState state, const packet::PacketView& segment);
  FlowState TrackData(FlowState state, const packet::PacketView& segment, size_t sender);
  FlowState TrackAck(FlowState state, uint32_t ack, size_t acked_sender);
  FlowState TrackInheritedFins(FlowState state, const packet::PacketView& segment, size_t sender);
  bool IsOfOtherConnection(const packet::PacketView& segment, size_t sender) const;
  bool IsResetAcceptable(FlowState state, const packet::PacketView& segment, size_t sender) const;
  bool AcknowledgesSyn(const packet::PacketView& segment) const;
  void LearnSequence(size_t sender, uint32_t sequence);

  struct SenderFlags {
    bool is_sequence_known : 1;
    bool has_unconfirmed_fin : 1;
    bool has_sent_since_reset : 1;
    bool has_repeated_syn : 1;  // A SYN after the handshake, which may start a new connection.
  };

  // The arrays are indexed by the sender's Direction.
  std::array<uint32_t, 2> contiguous_end_{};        // The end of the data seen without a gap.
  std::array<uint32_t, 2> last_acked_{};            // The peer's highest acknowledgment number.
  std::array<uint16_t, 2> awaited_ack_low_bits_{};  // Of an unconfirmed FIN or a repeated SYN.
  std::array<SenderFlags, 2> flags_{};
};

}  // namespace shardnat::nat
