#include "io/link_lookup.h"

#include <arpa/inet.h>
#include <net/if.h>
#include <net/if_arp.h>
// After <net/if.h>, with which it conflicts otherwise.
#include <linux/if.h>
#include <linux/if_bonding.h>
#include <linux/if_ether.h>
#include <linux/rtnetlink.h>

#include "base/status.h"
#include "io/netlink_socket.h"

namespace shardnat::io {
namespace {

Link ParseLink(const nlmsghdr& reply) {
  const Bytes attributes = GetAttributes(reply, sizeof(ifinfomsg));
  const Bytes xdp = FindAttribute(attributes, IFLA_XDP);
  const auto* header = static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&reply));
  Link link{.index = static_cast<uint32_t>(header->ifi_index),
            .name = std::string(ReadString(attributes, IFLA_IFNAME)),
            .mtu = ReadNumber<uint32_t>(attributes, IFLA_MTU),
            .xdp_program_id = ReadNumber<uint32_t>(xdp, IFLA_XDP_PROG_ID),
            .has_generic_xdp = ReadNumber<uint8_t>(xdp, IFLA_XDP_ATTACHED) == XDP_ATTACHED_SKB};
  const Bytes info = FindAttribute(attributes, IFLA_LINKINFO);
  const std::string_view kind = ReadString(info, IFLA_INFO_KIND);
  const Bytes data = FindAttribute(info, IFLA_INFO_DATA);
  link.is_tap_or_veth = (kind == "tun" || kind == "veth") && header->ifi_type == ARPHRD_ETHER;
  if (kind == "veth") link.peer_index = ReadNumber<uint32_t>(attributes, IFLA_LINK);
  link.has_carrier = (header->ifi_flags & IFF_LOWER_UP) != 0;
  link.has_master = ReadNumber<uint32_t>(attributes, IFLA_MASTER) != 0;
  if (kind == "vlan" && ReadNumber<uint16_t>(data, IFLA_VLAN_PROTOCOL) == htons(ETH_P_8021Q) &&
      FindAttribute(attributes, IFLA_LINK_NETNSID).empty()) {
    link.vlan_id = ReadNumber<uint16_t>(data, IFLA_VLAN_ID);
    link.vlan_parent_index = ReadNumber<uint32_t>(attributes, IFLA_LINK);
  }
  if (kind == "bond") {
    link.is_bond = true;
    link.bond_mode = ReadNumber<uint8_t>(data, IFLA_BOND_MODE);
    link.bond_hash_policy = ReadNumber<uint8_t>(data, IFLA_BOND_XMIT_HASH_POLICY);
    link.accepts_backup_members = ReadNumber<uint8_t>(data, IFLA_BOND_ALL_SLAVES_ACTIVE) != 0;
  }
  link.is_backup_member = ReadString(info, IFLA_INFO_SLAVE_KIND) == "bond" &&
                          ReadNumber<uint8_t>(FindAttribute(info, IFLA_INFO_SLAVE_DATA),
                                              IFLA_BOND_SLAVE_STATE) == BOND_STATE_BACKUP;
  return link;
}

}  // namespace

absl::StatusOr<Link> FindLink(uint32_t index) {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  netlink.BeginRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(index)});
  Link link;
  RETURN_IF_ERROR(netlink.SendRequest(fmt::format("cannot find the device with index {}", index),
                                      [&](const nlmsghdr& reply) { link = ParseLink(reply); }));
  return link;
}

absl::StatusOr<bool> HasAddress(uint32_t index, Ipv4Address address) {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  netlink.BeginRequest(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET});
  bool has_address = false;
  RETURN_IF_ERROR(netlink.SendRequest("cannot list the addresses", [&](const nlmsghdr& reply) {
    has_address |=
        static_cast<const ifaddrmsg*>(mnl_nlmsg_get_payload(&reply))->ifa_index == index &&
        ReadNumber<uint32_t>(GetAttributes(reply, sizeof(ifaddrmsg)), IFA_LOCAL) ==
            htonl(address.value);
  }));
  return has_address;
}

absl::Status SetLinkState(uint32_t index, bool is_up) {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  netlink.BeginRequest(RTM_SETLINK, 0,
                       ifinfomsg{.ifi_index = static_cast<int>(index),
                                 .ifi_flags = is_up ? uint32_t{IFF_UP} : 0U,
                                 .ifi_change = IFF_UP});
  return netlink.SendRequest(
      fmt::format("cannot set the device with index {} {}", index, is_up ? "up" : "down"));
}

absl::StatusOr<LinkStack> FindLinkStack(const std::string& name) {
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  LinkStack stack;
  const auto read_device = [&](const nlmsghdr& reply) { stack.device = ParseLink(reply); };
  mnl_attr_put_strz(netlink.BeginRequest(RTM_GETLINK, 0, ifinfomsg{}), IFLA_IFNAME, name.c_str());
  RETURN_IF_ERROR(netlink.SendRequest("cannot find device " + name, read_device));
  if (stack.device.vlan_id != 0) {
    stack.vlan_id = stack.device.vlan_id;
    netlink.BeginRequest(RTM_GETLINK, 0,
                         ifinfomsg{.ifi_index = static_cast<int>(stack.device.vlan_parent_index)});
    RETURN_IF_ERROR(netlink.SendRequest("cannot find the parent of " + name, read_device));
  }
  if (!stack.device.is_bond) {
    stack.receivers = {stack.device};
    return stack;
  }
  mnl_attr_put_u32(netlink.BeginRequest(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}), IFLA_MASTER,
                   stack.device.index);
  RETURN_IF_ERROR(netlink.SendRequest(
      "cannot list the members of " + stack.device.name,
      [&](const nlmsghdr& reply) { stack.receivers.push_back(ParseLink(reply)); }));
  return stack;
}

}  // namespace shardnat::io
