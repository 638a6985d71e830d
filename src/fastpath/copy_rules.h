#pragma once

// What a shard does with a replayed copy of a VM's packet. XDP, the worker and the simulator all
// include this. See journal/copies-start-nothing.md.
//
// No survivor of a failure knows what became of the original. So a copy only uses a session that
// exists: it opens no session or referral, is never refused, and gets no RST or ICMP error. A
// refusal is therefore one decision about one original.

#include <cstdint>

#include "packet/ip_header.h"
#include "packet/rewrite.h"

namespace shardnat::fastpath {

// Covers a copy's time on the network, which its age omits, and the drift of the clocks that
// measured that age.
inline constexpr uint64_t kCopyCommitMarginNs = 50'000'000;

// A session's commit time before this replica knows of the commit.
inline constexpr uint64_t kUnknownCommitTime = UINT64_MAX;

// Whether a copy of a segment with `tcp_flags` may be translated.
constexpr bool CanTranslateSegmentCopy(uint8_t tcp_flags) {
  return (tcp_flags & (packet::tcp::kSyn | packet::tcp::kAck)) != packet::tcp::kSyn;
}

// Whether a copy of a UDP datagram or a ping, whose age began at `origin_time_ns`, may use a
// session that this replica has known to be committed since `commit_time_ns`. If the session is
// younger, the original may have been refused before a later packet opened it.
constexpr bool CanTranslateDatagramCopy(uint64_t origin_time_ns, uint64_t commit_time_ns) {
  return commit_time_ns < origin_time_ns && origin_time_ns - commit_time_ns >= kCopyCommitMarginNs;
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
