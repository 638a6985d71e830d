#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"

namespace shardnat::packet {

// The values are the IP protocol numbers.
enum class Protocol : uint8_t { kIcmp = 1, kTcp = 6, kUdp = 17 };

constexpr bool IsSupported(Protocol protocol) {
  return protocol == Protocol::kTcp || protocol == Protocol::kUdp || protocol == Protocol::kIcmp;
}

std::string_view GetName(Protocol protocol);  // "icmp", "tcp" or "udp"
absl::StatusOr<Protocol> ParseProtocol(std::string_view text);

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

std::string ToString(const FlowKey& flow);  // "tenant 1 tcp 10.0.0.2:40000 -> 203.0.113.1:443"

}  // namespace shardnat::packet
