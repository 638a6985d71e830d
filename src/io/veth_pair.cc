#include "io/veth_pair.h"

#include <linux/rtnetlink.h>
#include <linux/veth.h>

#include "base/status.h"
#include "io/netlink_socket.h"

namespace shardnat::io {

absl::Status CreateVethPair(const VethPair& pair) {
  constexpr uint32_t kMaxVethMtu = 65'535;
  const auto put_settings = [](nlmsghdr* request, const std::string& link_name) {
    mnl_attr_put_strz(request, IFLA_IFNAME, link_name.c_str());
    mnl_attr_put_u32(request, IFLA_MTU, kMaxVethMtu);
    // Linux 6.1 would allocate a queue for each CPU.
    mnl_attr_put_u32(request, IFLA_NUM_RX_QUEUES, 1);
    mnl_attr_put_u32(request, IFLA_NUM_TX_QUEUES, 1);
  };
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  auto* request = netlink.BeginRequest(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL,
                                       ifinfomsg{.ifi_index = static_cast<int>(pair.index)});
  put_settings(request, pair.name);
  nlattr* info = mnl_attr_nest_start(request, IFLA_LINKINFO);
  mnl_attr_put_strz(request, IFLA_INFO_KIND, "veth");
  nlattr* data = mnl_attr_nest_start(request, IFLA_INFO_DATA);
  nlattr* peer = mnl_attr_nest_start(request, VETH_INFO_PEER);
  mnl_nlmsg_put_extra_header(request, sizeof(ifinfomsg));
  put_settings(request, pair.peer_name);
  if (pair.peer_namespace != nullptr) {
    mnl_attr_put_u32(request, IFLA_NET_NS_FD, pair.peer_namespace->Get());
  }
  for (nlattr* nest : {peer, data, info}) mnl_attr_nest_end(request, nest);
  return netlink.SendRequest("cannot create the veth device " + pair.name);
}

void DeleteLink(uint32_t index) {
  absl::StatusOr<NetlinkSocket> netlink = NetlinkSocket::Open();
  if (index == 0 || !netlink.ok()) return;
  netlink->BeginRequest(RTM_DELLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(index)});
  netlink->SendRequest("").IgnoreError();
}

void DisableIpv6Addresses(uint32_t index) {
  absl::StatusOr<NetlinkSocket> netlink = NetlinkSocket::Open();
  if (!netlink.ok()) return;
  auto* request =
      netlink->BeginRequest(RTM_SETLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(index)});
  nlattr* families = mnl_attr_nest_start(request, IFLA_AF_SPEC);
  nlattr* ipv6 = mnl_attr_nest_start(request, AF_INET6);
  mnl_attr_put_u8(request, IFLA_INET6_ADDR_GEN_MODE, IN6_ADDR_GEN_MODE_NONE);
  mnl_attr_nest_end(request, ipv6);
  mnl_attr_nest_end(request, families);
  netlink->SendRequest("").IgnoreError();
}

}  // namespace shardnat::io
