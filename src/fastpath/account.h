#pragma once

// Whose token buckets admit a packet to a worker. BPF programs include this.

#include <cstddef>
#include <cstdint>

#include "bpf/queue_shares.h"
#include "packet/ip_header.h"
#include "tunnel/format.h"

namespace shardnat::fastpath {

// The first class has one bucket for each tenant. The fast path cannot verify the sender of
// any other class, so each of those has one bucket for each worker, of which each sender
// gets a share.
enum class TrafficClass : uint32_t {
  kTenantPacket,
  kRelayedReply,    // By tenant. What RelayDelivery() does not take.
  kUnknownReply,    // By source address. It has no ports, as a fragment.
  kUnmatchedReply,  // By source address, unless the slice is complete and has a lease.
  kHostMessage,     // By host.
  kLookup,          // By tenant.
  kBuddysReply,     // By source address.
  kSliceMessage,    // By source slice and topic.
};

enum class Account : uint64_t {};

struct Sender {
  Account GetAccount() const { return Account{uint64_t{ToNumber(traffic_class)} << 32 | id}; }
  Account GetClassAccount(uint8_t worker_index) const {
    return Account{~(uint64_t{worker_index} << 32 | ToNumber(traffic_class))};
  }
  bool IsVerified() const { return traffic_class == TrafficClass::kTenantPacket; }
  bpf::QueueAccount GetQueueAccount() const {
    return {static_cast<uint8_t>(traffic_class), id, IsVerified()};
  }

  TrafficClass traffic_class = TrafficClass::kTenantPacket;
  uint32_t id = 0;
};

// Source addresses share 256 ids, so that forged ones displace no other bucket.
inline Sender IdentifySource(TrafficClass traffic_class, const uint8_t* ip_header,
                             const uint8_t* end) {
  if (ip_header + packet::ipv4::kMinHeaderSize > end) return {traffic_class};
  constexpr uint32_t kFibonacciMultiplier = 0x9e37'79b1;
  return {traffic_class,
          Load32(ip_header + packet::ipv4::kSourceOffset) * kFibonacciMultiplier >> 24};
}

// For a datagram of `type` that only the worker authenticates.
inline Sender IdentifySender(tunnel::Type type, const uint8_t* datagram, const uint8_t* end) {
  using tunnel::AttachedHeader, tunnel::MessageType, tunnel::SliceMessageHeader;
  const auto read_id = [&](size_t offset) {
    const uint8_t* field = datagram + offset;
    return field + sizeof(uint32_t) <= end ? LoadUnaligned<uint32_t>(field) : 0;
  };
  if (type == tunnel::Type::kHostMessage) {
    return {TrafficClass::kHostMessage, read_id(offsetof(AttachedHeader, attachment.host_address))};
  }
  if (type != tunnel::Type::kSliceMessage) {
    return {TrafficClass::kRelayedReply, read_id(offsetof(AttachedHeader, attachment.tenant))};
  }
  constexpr size_t kBodyOffset = sizeof(SliceMessageHeader);
  if (datagram + kBodyOffset > end) return {TrafficClass::kSliceMessage};
  const MessageType message_type = tunnel::ClearAlternateKeyFlag(
      MessageType{datagram[offsetof(SliceMessageHeader, message_type)]});
  if (message_type == MessageType::kLookup) {
    return {TrafficClass::kLookup, read_id(kBodyOffset + offsetof(tunnel::LookupHeader, tenant))};
  }
  if (message_type == MessageType::kInboundPacket) {
    return IdentifySource(TrafficClass::kBuddysReply, datagram + kBodyOffset, end);
  }
  return {TrafficClass::kSliceMessage, read_id(kBodyOffset)};
}

}  // namespace shardnat::fastpath
