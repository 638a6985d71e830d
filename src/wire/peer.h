#pragma once

// The identities and addresses of the workers that form the fabric.

#include <compare>
#include <cstdint>
#include <span>
#include <string>

#include "absl/status/status.h"
#include "base/address.h"
#include "base/ids.h"
#include "base/node_core.h"

namespace shardnat::wire {

inline constexpr int kMaxWorkerCount = 64;

enum class PeerKind : uint8_t { kShard, kRouter, kHost };

// One end of a link: a worker thread of a node.
struct PeerId {
  PeerKind kind = PeerKind::kShard;
  uint32_t node = 0;  // The number of the ShardId, RouterId or HostId.
  uint16_t worker = 0;

  auto operator<=>(const PeerId&) const = default;
};

constexpr PeerId MakePeerId(ShardId shard, int worker) {
  return {PeerKind::kShard, ToNumber(shard), static_cast<uint16_t>(worker)};
}
constexpr PeerId MakePeerId(RouterId router, int worker) {
  return {PeerKind::kRouter, ToNumber(router), static_cast<uint16_t>(worker)};
}

// The socket on which a worker of kind `local` links to one of kind `remote`.
constexpr SocketIndex GetSocketIndex(PeerKind local, PeerKind remote) {
  const bool is_secondary = local == PeerKind::kShard && remote == PeerKind::kShard;
  return is_secondary ? SocketIndex::kSecondary : SocketIndex::kPrimary;
}

std::string GetNodeName(PeerId peer);  // "shard-3"
std::string ToString(PeerId peer);     // "shard-3/0"

// One entry of the static router list in every node's configuration.
struct RouterAddress {
  RouterId id{};
  Endpoint endpoint;  // The base endpoint: see GetWorkerEndpoint().

  bool operator==(const RouterAddress&) const = default;
};

// Requires at least one router, distinct ids, and ids and ports within range.
absl::Status ValidateRouters(std::span<const RouterAddress> routers);

}  // namespace shardnat::wire
