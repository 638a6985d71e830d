#include "router/router_config.h"

#include <algorithm>

#include "base/status.h"

namespace shardnat::router {
namespace {

constexpr Duration kMaxFenceGrace = 1s;

}  // namespace

absl::Status ValidateRouterConfig(const RouterConfig& config) {
  RETURN_IF_ERROR(wire::ValidateRouters(config.routers));
  if (std::ranges::count(config.routers, config.id, &wire::RouterAddress::id) == 0) {
    return MakeInvalidArgument("routers does not list this router, {}", ToString(config.id));
  }
  if (config.fence_grace > kMaxFenceGrace) {
    return MakeInvalidArgument("fence_grace is {}, expected at most {}",
                               FormatDuration(config.fence_grace), FormatDuration(kMaxFenceGrace));
  }
  if (config.route_retention <= config.fence_grace) {
    return MakeInvalidArgument("route_retention is {}, expected more than fence_grace ({})",
                               FormatDuration(config.route_retention),
                               FormatDuration(config.fence_grace));
  }
  RETURN_IF_ERROR(wire::ValidateKeyRing(config.cluster_keys));
  return wire::ValidateLinkSettings(config.link);
}

}  // namespace shardnat::router
