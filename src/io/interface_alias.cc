#include "io/interface_alias.h"

#include <linux/rtnetlink.h>

#include "base/status.h"
#include "io/netlink_socket.h"

namespace shardnat::io {

absl::Status SetInterfaceAlias(const std::string& name, const std::string& alias) {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  auto* request = netlink.BeginRequest(RTM_SETLINK, 0, ifinfomsg{});
  mnl_attr_put_strz(request, IFLA_IFNAME, name.c_str());
  mnl_attr_put_str(request, IFLA_IFALIAS, alias.c_str());
  return netlink.SendRequest("cannot set the alias of device " + name);
}

absl::Status DeleteInterfaceWithAlias(const std::string& name, const std::string& alias) {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  mnl_attr_put_strz(netlink.BeginRequest(RTM_GETLINK, 0, ifinfomsg{}), IFLA_IFNAME, name.c_str());
  bool has_alias = false;
  RETURN_IF_ERROR(netlink.SendRequest("cannot read the alias of device " + name, [&](auto& reply) {
    const Bytes value = FindAttribute(GetAttributes(reply, sizeof(ifinfomsg)), IFLA_IFALIAS);
    has_alias = std::string(value.begin(), value.end()) == alias + '\0';
  }));
  if (!has_alias) return absl::OkStatus();
  mnl_attr_put_strz(netlink.BeginRequest(RTM_DELLINK, 0, ifinfomsg{}), IFLA_IFNAME, name.c_str());
  return netlink.SendRequest("cannot delete device " + name);
}

}  // namespace shardnat::io
