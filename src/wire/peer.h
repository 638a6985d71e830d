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
inline constexpr int kMaxRouterCount = 1023;  // Router ids are below this value.

enum class PeerKind : uint8_t { kShard, kRouter, kHost, kUpstream };

// One end of a link: a worker thread of a node.
struct PeerId {
  PeerKind kind = PeerKind::kShard;
  uint32_t node = 0;  // The number of the ShardId, RouterId, HostId or upstream peer.
  uint16_t worker = 0;

  auto operator<=>(const PeerId&) const = default;
};

constexpr PeerId MakePeerId(ShardId shard, int worker) {
  return {PeerKind::kShard, ToNumber(shard), static_cast<uint16_t>(worker)};
}
constexpr PeerId MakePeerId(RouterId router, int worker) {
  return {PeerKind::kRouter, ToNumber(router), static_cast<uint16_t>(worker)};
}
constexpr PeerId MakePeerId(HostId host) { return {PeerKind::kHost, ToNumber(host), 0}; }

// Hosts and upstream peers hold only keys derived for them, and link only to routers.
constexpr bool IsEdge(PeerKind kind) {
  return kind == PeerKind::kHost || kind == PeerKind::kUpstream;
}

// The socket on which a worker of kind `local` exchanges datagrams with one of kind `remote`.
constexpr SocketIndex GetSocketIndex(PeerKind local, PeerKind remote) {
  const bool is_secondary = (local == PeerKind::kShard && remote == PeerKind::kShard) ||
                            (local == PeerKind::kRouter && IsEdge(remote));
  return is_secondary ? SocketIndex::kSecondary : SocketIndex::kPrimary;
}

std::string GetNodeName(PeerId peer);  // "shard-3"
std::string ToString(PeerId peer);     // "shard-3/0"

// The PeerId of a router worker in the two bytes that frames and sessions store.
enum class RouterWorkerId : uint16_t {};
inline constexpr RouterWorkerId kNoRouterWorker{0xffff};

constexpr RouterWorkerId ToRouterWorkerId(PeerId router) {
  return static_cast<RouterWorkerId>(router.node * kMaxWorkerCount + router.worker);
}

constexpr PeerId ToPeerId(RouterWorkerId router) {
  return MakePeerId(static_cast<RouterId>(ToNumber(router) / kMaxWorkerCount),
                    ToNumber(router) % kMaxWorkerCount);
}

constexpr bool AreOfOneRouter(RouterWorkerId first, RouterWorkerId second) {
  return ToNumber(first) / kMaxWorkerCount == ToNumber(second) / kMaxWorkerCount;
}

// One entry of the static router list in every node's configuration.
struct RouterAddress {
  RouterId id{};
  Endpoint endpoint;  // The base endpoint: see GetWorkerEndpoint().
  int worker_count = 1;

  bool operator==(const RouterAddress&) const = default;
};

// Requires at least one router, distinct ids, and ids, worker counts and ports within range.
absl::Status ValidateRouters(std::span<const RouterAddress> routers);

}  // namespace shardnat::wire
