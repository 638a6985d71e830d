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
  // `netlink` belongs to the border router's namespace. `underlay` must outlive this object.
  BorderRoutes(const LocalUnderlay& underlay, io::NetlinkSocket netlink);

  // Returns one of the routers that are next hops of every prefix, or null if there is none.
  const RouterPort* SelectRouter(uint32_t flow_hash) const;

 private:
  uint64_t ReadRouterMask();

  const LocalUnderlay& underlay_;
  io::NetlinkSocket netlink_;
  std::atomic<uint64_t> router_mask_ = 0;  // Bit N stands for LocalUnderlay::routers[N].
  std::jthread thread_;
};

}  // namespace shardnat::load
