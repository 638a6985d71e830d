#pragma once

// What a host says about a VM's packet. A MAC covers it on every hop. BPF programs include this.

#include <compare>
#include <cstdint>

namespace shardnat::tunnel {

// A clock reading in units of 2^26 ns, about 67 ms. It wraps after 9 years.
using CoarseTime = uint32_t;
inline constexpr int kCoarseTimeShift = 26;
constexpr CoarseTime ToCoarseTime(uint64_t time_ns) { return time_ns >> kCoarseTimeShift; }

// Orders the connections that a VM makes with one tuple. The default value means "none", and is
// below every other.
struct ConnectionNumber {
  static constexpr uint64_t kMaxCounter = (uint64_t{1} << 48) - 1;

  // `counter` is from 1 to kMaxCounter, and rises within one attachment.
  static constexpr ConnectionNumber Make(uint32_t move_counter, uint64_t counter) {
    return {move_counter, static_cast<uint32_t>(counter >> 32), static_cast<uint32_t>(counter)};
  }

  constexpr uint64_t GetCounter() const { return uint64_t{counter_high} << 32 | counter_low; }
  constexpr bool IsSet() const { return GetCounter() != 0; }
  constexpr auto operator<=>(const ConnectionNumber&) const = default;

  uint32_t move_counter = 0;  // That of the attachment which sent the packet.
  uint32_t counter_high = 0;  // Two halves, so that the struct has no padding.
  uint32_t counter_low = 0;
};

// A counter that rises even across the loss of the host's table. It counts units of 16 us, which
// lasts for 146 years after the epoch of `time_ns`.
constexpr uint64_t ToConnectionCounter(uint64_t time_ns) { return time_ns >> 14; }

// Tells a flow from the others on its tuple, on each packet that has no number. That of a TCP
// connection is the `counter_low` of its SYN's number. See journal/flow-tags.md.
using FlowTag = uint32_t;
inline constexpr FlowTag kUnknownFlowTag = 0;
// In place of a TCP connection's tag: its host knows that it was idle for its whole timeout.
inline constexpr FlowTag kExpiredFlowTag = UINT32_MAX;
// No packet has it. A reachability answer does for a connection that its host has met in
// mid-stream, and a session whose first packet had no tag.
inline constexpr FlowTag kLostFlowTag = UINT32_MAX - 1;

struct PacketMarks {
  // The wire form of all but the number's value and the tag.
  // It leaves the low 4 bits of its byte free.
  static constexpr uint8_t kAnsweredFlag = 0x10;
  static constexpr uint8_t kNumberFlag = 0x20;
  static constexpr uint8_t kPreviousClosedFlag = 0x40;
  static constexpr uint8_t kFirstDataFlag = 0x80;

  static constexpr PacketMarks FromFlags(uint8_t flags, ConnectionNumber number, FlowTag tag) {
    return {number, (flags & kPreviousClosedFlag) != 0, (flags & kFirstDataFlag) != 0,
            (flags & kAnsweredFlag) != 0, tag};
  }
  constexpr bool IdentifiesFlow() const {
    return connection_number.IsSet() || flow_tag != kUnknownFlowTag;
  }
  constexpr uint8_t GetFlags() const {
    return (connection_number.IsSet() ? kNumberFlag : 0) |
           (is_previous_closed ? kPreviousClosedFlag : 0) | (is_first_data ? kFirstDataFlag : 0) |
           (is_answered ? kAnsweredFlag : 0);
  }

  // Only on a SYN or a UDP packet, or on every fragment of one.
  ConnectionNumber connection_number;
  // Only with a `connection_number`: the tuple's previous connection has closed, or its connect
  // was never answered.
  bool is_previous_closed = false;
  // The packet has a TCP connection's first data or FIN.
  bool is_first_data = false;
  // A UDP packet or ping without a number: the host had delivered a reply of its flow.
  bool is_answered = false;
  FlowTag flow_tag = kUnknownFlowTag;  // Only without a `connection_number`.

  bool operator==(const PacketMarks&) const = default;
};

}  // namespace shardnat::tunnel
