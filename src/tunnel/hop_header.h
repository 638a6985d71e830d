#pragma once

// The start of every tunnel datagram: a Geneve header (RFC 8926) with one option, so that NICs can
// segment a VM's large packet and tcpdump can decode it. See journal/tunnel-header.md. BPF programs
// include this.

#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/id_types.h"

namespace shardnat::tunnel {

static_assert(std::endian::native == std::endian::little);

// Geneve's option type, whose first bit says that a receiver must understand the option.
inline constexpr uint8_t kVersion = 0x82;

enum class Type : uint8_t {
  // To a slice, through the fabric.
  kOutbound,      // AttachedHeader and a VM's packet.
  kHostMessage,   // AttachedHeader and a message, such as a map request.
  kInbound,       // HopHeader and a packet from the internet. Only routers send it.
  kSliceMessage,  // SliceMessageHeader and a message or a relayed packet of another slice.
  // From a shard to a host, directly or through another shard. See shard/host_output.h.
  kDelivery,      // AttachedHeader and a translated packet.
  kShardMessage,  // AttachedHeader and a message, such as a redirect or a part of the map.
  // To a next hop, and back.
  kProbe,
  kEcho,
};

constexpr bool IsAddressedToSlice(Type type) { return type <= Type::kSliceMessage; }

// The destination of a datagram from a host that has no placement map.
inline constexpr SliceId kAnySlice{0xffff};

// A path leads from a sender that keeps copies to one of its next hops. The sender divides the
// path's datagrams into rounds and ends each round with a probe. See tunnel/round_counters.h.
enum class PathIndex : uint16_t {};
inline constexpr PathIndex kFirstRouterPath{0xfe00};  // The paths of hosts are below it.
inline constexpr PathIndex kNoPath{0xffff};           // The sender keeps no copy.
using Round = uint32_t;
inline constexpr uint8_t kPacketClassCount = 32;

// It is not authenticated, because each hop rewrites it.
struct HopHeader {
  static constexpr uint8_t kGeneveFlags = 0x40;  // There is a critical option.
  // These three are in network byte order. The class is from the experimental range.
  static constexpr uint16_t kOptionClass = __builtin_bswap16(0xff53);
  static constexpr uint16_t kIpv4Protocol = __builtin_bswap16(0x0800);
  static constexpr uint16_t kMessageProtocol = __builtin_bswap16(0x88b5);  // For local use.
  // The option's data in words of 4 bytes: the rest of this struct, or of an AttachedHeader.
  static constexpr uint8_t kShortOptionLength = 3;
  static constexpr uint8_t kLongOptionLength = 15;

  // The datagram is a replayed copy, so it is never replayed again. A delivery inherits the flag.
  static constexpr uint8_t kCopyFlag = 0x01;
  // A router has passed the datagram to another router, which must not pass it on to a third.
  static constexpr uint8_t kDetourFlag = 0x80;
  // The other bits count the routers and shards that have kept a copy of the packet. A lookup can
  // restart any number of times, so only this count bounds the packet's duplicates.
  static constexpr uint8_t kKeptCopyUnit = 0x02;
  static constexpr uint8_t kMaxKeptCopyCount = 17;

  // Also sets the Geneve fields that depend on the type. Only NICs and tools read those.
  void SetType(Type new_type) {
    constexpr auto get_bit = [](Type value) { return 1U << ToNumber(value); };
    constexpr uint32_t kPacketTypes =
        get_bit(Type::kOutbound) | get_bit(Type::kInbound) | get_bit(Type::kDelivery);
    constexpr uint32_t kAttachedTypes = get_bit(Type::kOutbound) | get_bit(Type::kHostMessage) |
                                        get_bit(Type::kDelivery) | get_bit(Type::kShardMessage);
    type = new_type;
    protocol = (kPacketTypes & get_bit(type)) != 0 ? kIpv4Protocol : kMessageProtocol;
    option_length = (kAttachedTypes & get_bit(type)) != 0 ? kLongOptionLength : kShortOptionLength;
    total_option_length = option_length + 1;
  }
  bool HasKnownFormat() const {
    return geneve_flags == kGeneveFlags && option_class == kOptionClass && version == kVersion;
  }
  bool IsCopy() const { return (flags & kCopyFlag) != 0; }
  uint8_t GetKeptCopyCount() const { return flags % kDetourFlag / kKeptCopyUnit; }

  uint8_t total_option_length = kLongOptionLength + 1;  // And Geneve's version, 0.
  uint8_t geneve_flags = kGeneveFlags;
  uint16_t protocol = kIpv4Protocol;
  // These three are Geneve's VNI.
  Type type = Type::kOutbound;
  uint8_t flags = 0;
  // Below kPacketClassCount. A sender spreads each round's datagrams over all classes.
  uint8_t packet_class = 0;
  uint8_t reserved = 0;
  uint16_t option_class = kOptionClass;
  uint8_t version = kVersion;
  uint8_t option_length = kLongOptionLength;
  SliceId slice = kAnySlice;  // The destination, or the source if the datagram is for a host.
  PathIndex path = kNoPath;
  Round round = 0;
  uint32_t age_us = 0;  // The time that the datagram has spent in queues and replay buffers.
};
static_assert(offsetof(HopHeader, slice) == 12);
static_assert(sizeof(HopHeader) == 12 + 4 * HopHeader::kShortOptionLength);

// Tells the tunnel's datagrams from those of the control links on the same ports, whose second byte
// is a wire::DatagramType.
inline bool IsTunnelDatagram(const uint8_t* datagram, const uint8_t* end) {
  constexpr size_t kOffset = offsetof(HopHeader, geneve_flags);
  return datagram + kOffset + 1 <= end && datagram[kOffset] == HopHeader::kGeneveFlags;
}

}  // namespace shardnat::tunnel
