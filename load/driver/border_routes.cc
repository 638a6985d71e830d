#include "load/driver/border_routes.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "os/network_namespace.h"

namespace shardnat::load {
namespace {

constexpr Duration kPollInterval = 5ms;

// Returns the routers that are gateways in `attributes`, which are those of a route or a next hop.
uint64_t ParseRouterMask(Bytes attributes, std::span<const RouterPort> routers) {
  uint64_t mask = 0;
  const uint8_t* const end = attributes.data() + attributes.size();
  for (const auto* attribute = reinterpret_cast<const nlattr*>(attributes.data());
       mnl_attr_ok(attribute, end - reinterpret_cast<const uint8_t*>(attribute));
       attribute = mnl_attr_next(attribute)) {
    Bytes payload(static_cast<const uint8_t*>(mnl_attr_get_payload(attribute)),
                  mnl_attr_get_payload_len(attribute));
    if (mnl_attr_get_type(attribute) == RTA_GATEWAY) {
      const auto router =
          std::ranges::find(routers, Ipv4Address{Load32(payload.data())}, &RouterPort::address);
      if (router != routers.end()) mask |= uint64_t{1} << (router - routers.begin());
    }
    while (mnl_attr_get_type(attribute) == RTA_MULTIPATH && !payload.empty()) {
      const size_t size = LoadUnaligned<rtnexthop>(payload.data()).rtnh_len;
      mask |= ParseRouterMask(payload.first(size).subspan(sizeof(rtnexthop)), routers);
      payload = payload.subspan(size);
    }
  }
  return mask;
}

}  // namespace

absl::Status BorderRoutes::FollowKernelRoutes(const std::string& border_namespace,
                                              double min_prefix_fraction) {
  return os::RunInNetworkNamespace(border_namespace, [&] {
    ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
    thread_ = std::jthread([this, min_prefix_fraction,
                            netlink = std::move(netlink)](const std::stop_token& stop) mutable {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(kPollInterval))
        SetRouterMask(ReadRouterMask(netlink, min_prefix_fraction));
    });
    return absl::OkStatus();
  });
}

const RouterPort* BorderRoutes::SelectRouter(uint32_t flow_hash) const {
  uint64_t mask = GetRouterMask();
  if (mask == 0) return nullptr;
  for (uint32_t count = flow_hash % std::popcount(mask); count > 0; --count) mask &= mask - 1;
  return &underlay_.routers[std::countr_zero(mask)];
}

uint64_t BorderRoutes::ReadRouterMask(io::NetlinkSocket& netlink,
                                      double min_prefix_fraction) const {
  std::vector<uint64_t> route_masks;
  netlink.BeginRequest(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = AF_INET});
  const absl::Status status =
      netlink.SendRequest("cannot list the routes", [&](const nlmsghdr& reply) {
        const Bytes payload(static_cast<const uint8_t*>(mnl_nlmsg_get_payload(&reply)),
                            mnl_nlmsg_get_payload_len(&reply));
        if (LoadUnaligned<rtmsg>(payload.data()).rtm_protocol != RTPROT_BIRD) return;
        route_masks.push_back(ParseRouterMask(payload.subspan(sizeof(rtmsg)), underlay_.routers));
      });
  uint64_t mask = 0;
  for (size_t router = 0; status.ok() && router < underlay_.routers.size(); ++router) {
    const uint64_t bit = uint64_t{1} << router;
    const double count =
        std::ranges::count_if(route_masks, [bit](uint64_t route) { return (route & bit) != 0; });
    if (count > 0 && count >= min_prefix_fraction * route_masks.size()) mask |= bit;
  }
  return mask;
}

}  // namespace shardnat::load
