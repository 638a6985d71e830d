#pragma once

// What a shard does with a replayed copy of a VM's packet. XDP, the worker and the simulator all
// include this. See journal/copies-start-nothing.md.
//
// No survivor of a failure knows what became of the original. So a copy only uses a session that
// exists: it opens no session or referral, is never refused, and gets no RST or ICMP error. A
// refusal is therefore one decision about one original.

#include <cstdint>

#include "nat/session_entry.h"
#include "packet/ip_header.h"
#include "packet/rewrite.h"
#include "packet/sequence_numbers.h"
#include "tunnel/format.h"

namespace shardnat::fastpath {

// Whether a copy of a segment with `tcp_flags` may be translated.
constexpr bool CanTranslateSegmentCopy(uint8_t tcp_flags) {
  return (tcp_flags & (packet::tcp::kSyn | packet::tcp::kAck)) != packet::tcp::kSyn;
}

// The number that a session gets from a packet that can open it, if it has had `previous`. A flow
// without numbers keeps its tag there, and whether an answered datagram has opened the session. The
// host's mark then refers to an earlier session.
constexpr tunnel::ConnectionNumber GetSessionNumber(const tunnel::PacketMarks& marks,
                                                    tunnel::ConnectionNumber previous = {}) {
  if (marks.connection_number.IsSet()) {
    return marks.connection_number > previous ? marks.connection_number : previous;
  }
  if (marks.is_answered && previous.counter_high == 0) previous.counter_high = 1;
  if (marks.flow_tag != tunnel::kUnknownFlowTag && marks.flow_tag != previous.counter_low) {
    ++previous.move_counter;  // Tags have no order, but a session's number only rises.
    previous.counter_low = marks.flow_tag;
  }
  return previous;
}
constexpr bool MayFollowReply(tunnel::ConnectionNumber session_number) {
  return session_number.counter_high != 0;
}

// A UDP packet or ping from a VM.
struct DatagramOrigin {
  uint64_t origin_time_ns = 0;  // When its age began. An age omits the time on the network.
  bool is_answered = false;     // See tunnel::PacketMarks.
};

// What this replica knows about the session of that packet.
struct SessionStart {
  uint64_t commit_time_ns = nat::kUnknownCommitTime;  // When it learned of the commit.
  bool may_follow_reply = false;                      // See GetSessionNumber().
};

// Covers a copy's time on the network, and the drift of the clocks that measured its age.
constexpr uint64_t GetCopyCommitMarginNs(uint64_t max_packet_age_ns) {
  return max_packet_age_ns + max_packet_age_ns / 20;
}

// Whether a copy of `datagram` may use `session`. If the session may be younger than the datagram,
// the original may have been refused before a later packet opened it. A reply through this very
// session proves that it is older, without any clock.
constexpr bool CanTranslateDatagramCopy(DatagramOrigin datagram, SessionStart session,
                                        uint64_t max_packet_age_ns) {
  if (datagram.is_answered && !session.may_follow_reply) return true;
  return session.commit_time_ns < datagram.origin_time_ns &&
         datagram.origin_time_ns - session.commit_time_ns >=
             GetCopyCommitMarginNs(max_packet_age_ns);
}

// Whether the authentic datagram of `header` has a connection's first data. The segments of a large
// packet share its header, and have no IP options. No byte from `end` on is read.
inline bool HasFirstData(const tunnel::AttachedHeader& header, const uint8_t* ip_header,
                         const uint8_t* end) {
  if (!header.GetMarks().is_first_data) return false;
  const uint8_t* sequence = ip_header + packet::ipv4::kMinHeaderSize + packet::tcp::kSequenceOffset;
  return !header.stamp.HasRange() || sequence + sizeof(uint32_t) > end ||
         Load32(sequence) - header.stamp.GetRange().first_sequence <= packet::kMaxFirstDataOffset;
}

// For a copy of a connection's first data. A server with SYN cookies would accept a connection that
// it has closed again from that copy, and read its request twice. But the copy may carry the
// handshake's only ACK, without which that server answers the next segment with a RST.
//
// Cuts the valid, unfragmented segment at `ip_header`, whose TCP header is at `tcp_header`, down to
// its headers, and returns its new size. No byte from `end` on is read.
inline uint16_t RemovePayloadAndFin(uint8_t* ip_header, uint8_t* tcp_header, const uint8_t* end) {
  namespace ipv4 = packet::ipv4;
  namespace tcp = packet::tcp;
  constexpr size_t kMaxTcpHeaderSize = 60;
  const auto tcp_size = static_cast<uint16_t>(tcp::GetHeaderSize(tcp_header));
  const auto size = static_cast<uint16_t>(ipv4::GetHeaderSize(ip_header) + tcp_size);
  packet::ChecksumDelta ip_delta;
  packet::Replace16(ip_header + ipv4::kLengthOffset, size, ip_delta);
  packet::UpdateChecksum(ip_header + ipv4::kChecksumOffset, ip_delta);

  tcp_header[tcp::kFlagsOffset] &= ~(tcp::kFin | tcp::kPsh);
  Store16(tcp_header + tcp::kChecksumOffset, 0);
  uint64_t sum = uint64_t{Load32(ip_header + ipv4::kSourceOffset)} +
                 Load32(ip_header + ipv4::kDestinationOffset) + ToNumber(packet::Protocol::kTcp) +
                 tcp_size;
  for (size_t offset = 0; offset < kMaxTcpHeaderSize; offset += sizeof(uint32_t)) {
    if (offset >= tcp_size || tcp_header + offset + sizeof(uint32_t) > end) break;
    sum += Load32(tcp_header + offset);
  }
  Store16(tcp_header + tcp::kChecksumOffset, ~packet::FoldSum(sum));
  return size;
}

}  // namespace shardnat::fastpath
