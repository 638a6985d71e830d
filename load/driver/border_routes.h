#pragma once

#include <atomic>
#include <thread>

#include "io/netlink_socket.h"
#include "load/driver/fabric_access.h"

namespace shardnat::load {

// Follows the routes that BGP has installed on a local cluster's border router, so that the
// servers' packets can bypass it and still avoid the routers that it avoids. Thread-safe.
class BorderRoutes {
 public:
  // `underlay` must outlive this object.
  explicit BorderRoutes(const LocalUnderlay& underlay) : underlay_(underlay) {}

  // Starts to poll the routes of the border router's namespace. A router is then selected if it is
  // a next hop of at least `min_prefix_fraction` of the prefixes.
  absl::Status FollowKernelRoutes(const std::string& border_namespace, double min_prefix_fraction);
  // Bit N stands for LocalUnderlay::routers[N]. A part without the border router sets the mask.
  uint64_t GetRouterMask() const { return router_mask_.load(std::memory_order_relaxed); }
  void SetRouterMask(uint64_t mask) { router_mask_.store(mask, std::memory_order_relaxed); }

  // Returns one of the routers in the mask, or null if there is none.
  const RouterPort* SelectRouter(uint32_t flow_hash) const;

 private:
  uint64_t ReadRouterMask(io::NetlinkSocket& netlink, double min_prefix_fraction) const;

  const LocalUnderlay& underlay_;
  std::atomic<uint64_t> router_mask_ = 0;
  std::jthread thread_;
};

}  // namespace shardnat::load
