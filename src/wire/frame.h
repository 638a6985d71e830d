#pragma once

// The frames that datagrams bundle. A frame's body is a fixed header followed by a payload. The
// wire form of a header is its first kWireSize bytes in memory, which contain no padding. The
// `history` of a header with a packet is that of its frame, and travels in the frame's prefix.

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "tunnel/format.h"
#include "tunnel/transit_history.h"
#include "wire/peer.h"

namespace shardnat::wire {

using tunnel::TransitHistory;

static_assert(std::endian::native == std::endian::little, "The wire format is little-endian");

enum class FrameType : uint8_t {
  // Forwarded by routers. The payload is an IPv4 packet or, except on an edge link, a stub.
  kOutbound,
  kLookup,
  kInbound,
  kEgress,
  kDelivery,
  // Forwarded by routers.
  kRedirect,
  kSliceMessage,
  // Between the two ends of a link. The body has no header and is opaque to this library.
  kReplication,
  kMapRequest,
  kMapChunk,
  kDirectoryRequest,
  kDirectoryReply,
  kTenantRecords,
  kStoreRelay,
  kActivity,
  // Consumed by the link itself.
  kStateChunk,
  kStateAck,
  kTimestamp,
  kCount,
};

constexpr bool HasPacket(FrameType type) { return type <= FrameType::kDelivery; }
constexpr bool IsForwarded(FrameType type) { return type <= FrameType::kSliceMessage; }

// The destination of an outbound frame from a host that has no placement map.
inline constexpr SliceId kAnySlice{0xffff};

// Host to slice. The router has checked `vm`, `tenant` and the packet's source address against the
// attachment. If `slice` has no route, the router replaces it with a slice that has one.
struct OutboundHeader {
  static constexpr FrameType kType = FrameType::kOutbound;
  static constexpr size_t kWireSize = 22;
  // MarkAsCopy() replaces `map_version`, which is only a hint.
  static constexpr MapVersion kCopyMark = 0;

  VmId vm{};
  TenantId tenant{};
  MapVersion map_version = 1;  // As the host claims; 1 if it has no map.
  SliceId slice{};
  RouterWorkerId ingress = kNoRouterWorker;  // Set by the router that the host sent to.
  // The low bits of the host's clock. They distinguish a retransmission from a replayed copy.
  uint8_t send_tick = 0;
  // Not 0 if the host has sent this SYN before. Its connection may then have a session already.
  uint8_t is_repeated_syn = 0;
  TransitHistory history{};
};

// Slice to slice: an outbound packet in search of its session. Routers read only `slice`, `tenant`.
struct LookupHeader {
  static constexpr FrameType kType = FrameType::kLookup;
  static constexpr size_t kWireSize = 40;
  static constexpr size_t kMaxRouteLength = 8;
  static constexpr uint8_t kCopyFlag = 0x80;  // See MarkAsCopy().

  VmId vm{};
  TenantId tenant{};
  MapVersion map_version = 0;
  SliceId slice{};  // The destination.
  RouterWorkerId ingress = kNoRouterWorker;
  std::array<SliceId, kMaxRouteLength> route{};  // The slices to visit after `slice`.
  uint8_t route_length = 0;                      // At most kMaxRouteLength in a received frame.
  uint8_t flags = 0;                             // kCopyFlag, and bits that the slices define.
  uint8_t hop_count = 0;                         // Maintained by the slices.
  uint8_t send_tick = 0;
  TransitHistory history{};
};

// Uplink to slice. The router sets `slice` from the packet's destination address.
struct InboundHeader {
  static constexpr FrameType kType = FrameType::kInbound;
  static constexpr size_t kWireSize = 4;

  SliceId slice = kAnySlice;
  RouterWorkerId ingress = kNoRouterWorker;  // Set by a router that asks for the delivery frame.
  TransitHistory history{};
};

// Slice to uplink, subject to the epoch fence. The packet's source must be in the slice's prefix.
struct EgressHeader {
  static constexpr FrameType kType = FrameType::kEgress;
  static constexpr size_t kWireSize = 6;

  Epoch epoch = 0;
  SliceId slice{};  // The sender.
  TransitHistory history{};
};

// Slice to VM, subject to the epoch fence. The packet's destination must be the VM's address.
struct DeliveryHeader {
  static constexpr FrameType kType = FrameType::kDelivery;
  static constexpr size_t kWireSize = 20;

  VmId vm{};
  TenantId tenant{};
  Epoch epoch = 0;
  SliceId slice{};  // The sender.
  // InboundHeader::ingress, or else the worker through which the VM last sent, if known.
  RouterWorkerId ingress = kNoRouterWorker;
  TransitHistory history{};
};

using RedirectHeader = tunnel::Redirect;

// Slice to slice, with an opaque payload. May be lost, reordered or duplicated.
struct SliceMessageHeader {
  static constexpr FrameType kType = FrameType::kSliceMessage;
  static constexpr size_t kWireSize = 5;

  enum class Topic : uint8_t {
    kQuota,
    kTenantRecords,
    kSummaryRequest,
    kSummaryPage,
    kRefusedPackets,
    kReferral,
  };

  SliceId slice{};  // The destination.
  SliceId source{};
  Topic topic = Topic::kQuota;
};

template <typename Header>
TransitHistory GetHistory(const Header& header) {
  if constexpr (HasPacket(Header::kType)) {
    return header.history;
  } else {
    return {};
  }
}

// The bundle in which a shard has received a frame from a router. See LinkSet::GetCopyStatus().
struct FrameOrigin {
  uint32_t bundle_number = 0;
  RouterWorkerId router = kNoRouterWorker;  // kNoRouterWorker if the origin is unknown.
};

// A view of one frame. In a received frame, `body` is at least as long as the header of `type`,
// plus kMinPacketSize if HasPacket(type).
struct Frame {
  FrameType type = FrameType::kCount;
  uint8_t pass_count = 0;  // How often one router has passed the frame to another.
  MutableBytes body;
  FrameOrigin origin{};  // Not sent.
  TransitHistory history{};

  // Header::kType must equal `type` in these three methods.
  template <typename Header>
  Header GetHeader() const {
    Header header;
    std::memcpy(static_cast<void*>(&header), body.data(), Header::kWireSize);
    if constexpr (HasPacket(Header::kType)) header.history = history;
    return header;
  }
  template <typename Header>
  void SetHeader(const Header& header) const {
    std::memcpy(body.data(), &header, Header::kWireSize);
  }
  template <typename Header>
  MutableBytes GetPayload() const {
    return body.subspan(Header::kWireSize);
  }
};

// Returns the slice that `frame` is addressed to, or kAnySlice if its type has no such address.
inline SliceId GetDestinationSlice(const Frame& frame) {
  switch (frame.type) {
    case FrameType::kOutbound:
      return frame.GetHeader<OutboundHeader>().slice;
    case FrameType::kLookup:
      return frame.GetHeader<LookupHeader>().slice;
    case FrameType::kInbound:
      return frame.GetHeader<InboundHeader>().slice;
    case FrameType::kSliceMessage:
      return frame.GetHeader<SliceMessageHeader>().slice;
    default:
      return kAnySlice;
  }
}

// If `frame` has an outbound packet, marks it as one that may have a copy and returns true.
inline bool MarkAsCopy(const Frame& frame) {
  if (frame.type == FrameType::kOutbound) {
    auto header = frame.GetHeader<OutboundHeader>();
    header.map_version = OutboundHeader::kCopyMark;
    frame.SetHeader(header);
    return true;
  }
  if (frame.type != FrameType::kLookup) return false;
  auto header = frame.GetHeader<LookupHeader>();
  header.flags |= LookupHeader::kCopyFlag;
  frame.SetHeader(header);
  return true;
}

inline constexpr size_t kMinPacketSize = 20;       // An IPv4 header.
inline constexpr size_t kUnderlayHeaderSize = 28;  // IPv4 and UDP.
inline constexpr size_t kDatagramOverhead = 28;    // The datagram header and authentication tag.
inline constexpr size_t kFramePrefixSize = 4;

struct FramePrefix {
  static constexpr int kMaxAge = 255;  // Stands for `max_packet_age` or more.

  uint32_t type : 5;
  uint32_t pass_count : 2;
  uint32_t is_replayed : 1;
  uint32_t age : 8;  // When the bundle was opened.
  uint32_t body_size : 16;
};
static_assert(sizeof(FramePrefix) == kFramePrefixSize && ToNumber(FrameType::kCount) <= 32);

// Converts between the first arrival times of one bundle's frames and FramePrefix::age.
struct AgeScale {
  static AgeScale Create(Time open_time, Duration max_packet_age) {
    return {open_time, max_packet_age / FramePrefix::kMaxAge + 1ns};
  }
  // Rounds up.
  uint8_t EncodeAge(Time first_arrival_time) const {
    if (first_arrival_time >= open_time) return 0;
    return std::min<int64_t>((open_time - first_arrival_time - 1ns) / unit + 1,
                             FramePrefix::kMaxAge);
  }
  Time DecodeAge(int age) const { return open_time - age * unit; }

  Time open_time{};  // On the local clock, and never later than the true time.
  Duration unit{};
};

// Removes the first frame from `frames`. Returns nullopt and leaves `frames` unchanged if it is
// empty or malformed.
inline std::optional<Frame> TakeFrame(MutableBytes& frames, const AgeScale& age_scale = {}) {
  static constexpr std::array<uint8_t, ToNumber(FrameType::kCount)> kMinBodySizes = {
      OutboundHeader::kWireSize + kMinPacketSize,
      LookupHeader::kWireSize + kMinPacketSize,
      InboundHeader::kWireSize + kMinPacketSize,
      EgressHeader::kWireSize + kMinPacketSize,
      DeliveryHeader::kWireSize + kMinPacketSize,
      RedirectHeader::kWireSize,
      SliceMessageHeader::kWireSize};
  if (frames.size() < kFramePrefixSize) return std::nullopt;
  const auto prefix = LoadUnaligned<FramePrefix>(frames.data());
  const size_t body_size = prefix.body_size;
  if (prefix.type >= kMinBodySizes.size() || body_size < kMinBodySizes[prefix.type] ||
      body_size > frames.size() - kFramePrefixSize) {
    return std::nullopt;
  }
  const Frame frame{.type = static_cast<FrameType>(prefix.type),
                    .pass_count = static_cast<uint8_t>(prefix.pass_count),
                    .body = frames.subspan(kFramePrefixSize, body_size),
                    .history = {age_scale.DecodeAge(prefix.age), prefix.is_replayed != 0}};
  if (frame.type == FrameType::kLookup &&
      frame.GetHeader<LookupHeader>().route_length > LookupHeader::kMaxRouteLength) {
    return std::nullopt;
  }
  frames = frames.subspan(kFramePrefixSize + body_size);
  return frame;
}

// The largest frame body, and so the largest opaque message: 1,440 bytes at an MTU of 1,500.
constexpr size_t GetMaxBodySize(size_t underlay_mtu) {
  return underlay_mtu - kUnderlayHeaderSize - kDatagramOverhead - kFramePrefixSize;
}

// The largest packet that fits in every frame type, and so the VMs' MTU: 1,400 bytes at 1,500.
constexpr size_t GetTunnelMtu(size_t underlay_mtu) {
  constexpr size_t kMaxHeaderSize = 40;
  static_assert(LookupHeader::kWireSize <= kMaxHeaderSize);
  return GetMaxBodySize(underlay_mtu) - kMaxHeaderSize;
}

}  // namespace shardnat::wire
