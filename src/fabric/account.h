#pragma once

// Whose share of a router's queues a datagram uses. BPF programs include this.

#include <cstddef>
#include <cstdint>

#include "packet/ip_header.h"
#include "tunnel/format.h"

namespace shardnat::fabric {

// A router verifies neither field.
struct Account {
  uint64_t GetKey() const { return uint64_t{ToNumber(type)} << 32 | sender_id; }

  tunnel::Type type{};
  uint32_t sender_id = 0;  // The source address of a reply, the tenant of a VM's packet, or 0.
};

// `body` follows a HopHeader of `type`. A plain packet is the body of a kInbound datagram.
inline Account IdentifyAccount(tunnel::Type type, const uint8_t* body, const uint8_t* end) {
  const auto read_id = [&](size_t offset) {
    const uint8_t* field = body + offset;
    return field + sizeof(uint32_t) <= end ? LoadUnaligned<uint32_t>(field) : 0;
  };
  if (type == tunnel::Type::kInbound) {
    return {type, __builtin_bswap32(read_id(packet::ipv4::kSourceOffset))};
  }
  if (type == tunnel::Type::kSliceMessage) return {type};
  return {type,
          read_id(offsetof(tunnel::AttachedHeader, attachment.tenant) - sizeof(tunnel::HopHeader))};
}

}  // namespace shardnat::fabric
