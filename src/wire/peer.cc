#include "wire/peer.h"

#include <array>
#include <limits>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"

namespace shardnat::wire {

std::string GetNodeName(PeerId peer) {
  constexpr std::array kKindNames = {"shard", "router", "host"};
  return fmt::format("{}-{}", kKindNames.at(ToNumber(peer.kind)), peer.node);
}

std::string ToString(PeerId peer) { return fmt::format("{}/{}", GetNodeName(peer), peer.worker); }

absl::Status ValidateRouters(std::span<const RouterAddress> routers) {
  if (routers.empty()) return MakeInvalidArgument("routers must list at least one router");
  absl::flat_hash_set<RouterId> ids;
  for (const RouterAddress& router : routers) {
    const std::string name = ToString(router.id);
    if (ToNumber(router.id) >= kMaxRouterCount) {
      return MakeInvalidArgument("{}: the id must be below {}", name, kMaxRouterCount);
    }
    if (!ids.insert(router.id).second) return MakeInvalidArgument("routers lists {} twice", name);
    const int last_port = router.endpoint.port + kSocketsPerWorker - 1;
    if (router.endpoint.port == 0 || last_port > std::numeric_limits<uint16_t>::max()) {
      return MakeInvalidArgument("{}: it needs ports {} to {}, expected 1 to 65535", name,
                                 router.endpoint.port, last_port);
    }
  }
  return absl::OkStatus();
}

}  // namespace shardnat::wire
