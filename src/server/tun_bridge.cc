#include "server/tun_bridge.h"

#include <fcntl.h>
#include <net/if.h>
// After <net/if.h>, with which it conflicts otherwise.
#include <linux/rtnetlink.h>
#include <linux/veth.h>

#include "base/mix_bits.h"
#include "base/status.h"
#include "host/kernel/kernel_tables.h"
#include "io/netlink_socket.h"
#include "io/network_interface.h"
#include "io/nic_settings.h"
#include "os/file.h"
#include "os/network_namespace.h"

namespace shardnat::server {
namespace {

constexpr uint32_t kBridgeMtu = 65'535;
constexpr const char* kNamespacePath = "/proc/thread-self/ns/net";

std::string MakeLinkName(uint64_t namespace_cookie, uint32_t index) {
  return fmt::format("nat_{:011x}", MixBits(MixBits(namespace_cookie) + index) >> 20);
}

// The rest acts on the current network namespace.

// Unlike an inode, it is never reused.
uint64_t GetNamespaceCookie() {
  const os::FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  getsockopt(descriptor.Get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size);
  return cookie;
}

void DeleteLink(uint32_t index) {
  absl::StatusOr<io::NetlinkSocket> netlink = io::NetlinkSocket::Open();
  if (index == 0 || !netlink.ok()) return;
  netlink->BeginRequest(RTM_DELLINK, 0, ifinfomsg{.ifi_index = static_cast<int>(index)});
  netlink->SendRequest("").IgnoreError();
}

// Otherwise the device would send router solicitations. It fails on a kernel without IPv6.
void DisableIpv6Addresses(uint32_t index) {
  absl::StatusOr<io::NetlinkSocket> netlink = io::NetlinkSocket::Open();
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

// Creates the link `index`, and its peer `peer_name` in `peer_namespace`.
absl::Status CreatePair(uint32_t index, const std::string& name, const std::string& peer_name,
                        const os::FileDescriptor& peer_namespace) {
  const auto put_settings = [](nlmsghdr* request, const std::string& link_name) {
    mnl_attr_put_strz(request, IFLA_IFNAME, link_name.c_str());
    mnl_attr_put_u32(request, IFLA_MTU, kBridgeMtu);
    // Linux 6.1 would allocate a queue for each CPU.
    mnl_attr_put_u32(request, IFLA_NUM_RX_QUEUES, 1);
    mnl_attr_put_u32(request, IFLA_NUM_TX_QUEUES, 1);
  };
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  auto* request = netlink.BeginRequest(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL,
                                       ifinfomsg{.ifi_index = static_cast<int>(index)});
  put_settings(request, name);
  nlattr* info = mnl_attr_nest_start(request, IFLA_LINKINFO);
  mnl_attr_put_strz(request, IFLA_INFO_KIND, "veth");
  nlattr* data = mnl_attr_nest_start(request, IFLA_INFO_DATA);
  nlattr* peer = mnl_attr_nest_start(request, VETH_INFO_PEER);
  mnl_nlmsg_put_extra_header(request, sizeof(ifinfomsg));
  put_settings(request, peer_name);
  mnl_attr_put_u32(request, IFLA_NET_NS_FD, peer_namespace.Get());
  for (nlattr* nest : {peer, data, info}) mnl_attr_nest_end(request, nest);
  RETURN_IF_ERROR(netlink.SendRequest("cannot create the veth device " + name));
  DisableIpv6Addresses(index);
  // The programs sign only TCP before its segmentation.
  RETURN_IF_ERROR(io::DisableFeatures(name, {"tx-udp-segmentation", "tx-gso-list"}));
  ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(name));
  return interface.SetLinkUp();
}

}  // namespace

absl::StatusOr<uint32_t> OpenTunBridge(const config::DeviceLocation& tun, uint32_t tun_index) {
  const uint32_t inner_index = tun_index ^ host::kTunPeerFlag;
  ASSIGN_OR_RETURN(const os::FileDescriptor own_namespace, os::OpenFile(kNamespacePath, O_RDONLY));
  const uint64_t own_cookie = GetNamespaceCookie();
  std::string name;
  RETURN_IF_ERROR(os::RunInNetworkNamespace(tun.network_namespace, [&] {
    // Indexes repeat among namespaces, so each end's name identifies the other's namespace.
    name = MakeLinkName(GetNamespaceCookie(), tun_index);
    const std::string inner_name = MakeLinkName(own_cookie, inner_index);
    if (if_nametoindex(inner_name.c_str()) == inner_index) return absl::OkStatus();
    DeleteLink(inner_index);
    return CreatePair(inner_index, inner_name, name, own_namespace);
  }));
  const uint32_t index = if_nametoindex(name.c_str());
  if (index == 0) return MakeFailedPrecondition("the veth device {} is missing", name);
  DisableIpv6Addresses(index);
  return index;
}

void DeleteTunBridge(uint32_t interface_index) { DeleteLink(interface_index); }

}  // namespace shardnat::server
