#pragma once

// The types of packet/flow_key.h without their text forms, so that BPF programs can include them.

#include <compare>
#include <cstdint>
#include <utility>

#include "base/address_types.h"
#include "base/id_types.h"

namespace shardnat::packet {

// The values are the IP protocol numbers.
enum class Protocol : uint8_t { kIcmp = 1, kTcp = 6, kUdp = 17 };

constexpr bool IsSupported(Protocol protocol) {
  return protocol == Protocol::kTcp || protocol == Protocol::kUdp || protocol == Protocol::kIcmp;
}

// Outbound is from a VM to the internet.
enum class Direction : uint8_t { kOutbound, kInbound };

// Identifies a flow. For ICMP echo, `inside.port` is the identifier and `remote.port` is 0.
struct FlowKey {
  TenantId tenant{};
  Protocol protocol = Protocol::kTcp;
  Endpoint inside;
  Endpoint remote;

  auto operator<=>(const FlowKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const FlowKey& flow) {
    return Hash::combine(std::move(hash), flow.tenant, flow.protocol, flow.inside, flow.remote);
  }
};

}  // namespace shardnat::packet
