#include "io/network_interface.h"

#include <ifaddrs.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>
#include <net/route.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "io/netlink_socket.h"
#include "io/socket_address.h"
#include "os/system_error.h"

namespace shardnat::io {
namespace {

sockaddr ToGenericAddress(Ipv4Address address) {
  return std::bit_cast<sockaddr>(ToSocketAddress({address, 0}));
}

Ipv4Address ToIpv4Address(const sockaddr& address) {
  return ToEndpoint(std::bit_cast<sockaddr_in>(address)).address;
}

MacAddress ToMacAddress(const sockaddr& address) {
  MacAddress result;
  std::copy_n(address.sa_data, result.size(), result.begin());
  return result;
}

}  // namespace

absl::Status ValidateInterfaceName(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (name.empty() || name.size() >= IFNAMSIZ ||
      !std::all_of(name.begin(), name.end(), is_allowed)) {
    return MakeInvalidArgument(
        "device name '{:.64}' must have 1 to {} letters, digits, '-', '_' or '.'", name,
        IFNAMSIZ - 1);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::set<Ipv4Address>> ListLocalAddresses() {
  ifaddrs* entries = nullptr;
  RETURN_IF_ERROR(os::CheckSystemCall(getifaddrs(&entries), "cannot list the local addresses"));
  std::set<Ipv4Address> addresses;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    const Ipv4Address address = ToIpv4Address(*entry->ifa_addr);
    addresses.insert(address);
    // Subnets of one or two addresses have no broadcast address.
    const uint32_t host_mask = ~ToIpv4Address(*entry->ifa_netmask).value;
    if (host_mask > 1) addresses.insert({address.value | host_mask});
  }
  freeifaddrs(entries);
  return addresses;
}

absl::StatusOr<std::string> FindInterfaceOfAddress(Ipv4Address address) {
  ifaddrs* list = nullptr;
  RETURN_IF_ERROR(os::CheckSystemCall(getifaddrs(&list), "cannot list the network interfaces"));
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET &&
        ToIpv4Address(*entry->ifa_addr) == address) {
      return entry->ifa_name;
    }
  }
  return MakeFailedPrecondition("no network interface has the address {}", ToString(address));
}

// Netlink has the same counter, but would wait for every reconfiguration of the machine's network.
uint64_t ReadTransmitDropCount(const std::string& name) {
  constexpr size_t kTransmitDropColumn = 12;
  std::ifstream file("/proc/thread-self/net/dev");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> columns = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (columns.at(0) == name + ':') return std::stoull(columns.at(kTransmitDropColumn));
  }
  return 0;
}

absl::StatusOr<NetworkInterface> NetworkInterface::Open(const std::string& name) {
  RETURN_IF_ERROR(ValidateInterfaceName(name));
  os::FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  RETURN_IF_ERROR(
      os::CheckSystemCall(descriptor.Get(), "cannot create a socket for device {}", name));
  return NetworkInterface(std::move(descriptor), name);
}

absl::StatusOr<uint32_t> NetworkInterface::GetIndex() const {
  ifreq request{};
  RETURN_IF_ERROR(
      os::CheckSystemCall(SendRequest(SIOCGIFINDEX, request), "cannot find device {}", name_));
  return request.ifr_ifindex;
}

absl::StatusOr<bool> NetworkInterface::IsRunning() const {
  ifreq request{};
  RETURN_IF_ERROR(os::CheckSystemCall(SendRequest(SIOCGIFFLAGS, request),
                                      "cannot read the flags of device {}", name_));
  return (request.ifr_flags & IFF_RUNNING) != 0;
}

absl::StatusOr<MacAddress> NetworkInterface::GetMacAddress() const {
  ifreq request{};
  RETURN_IF_ERROR(os::CheckSystemCall(SendRequest(SIOCGIFHWADDR, request),
                                      "cannot read the MAC address of device {}", name_));
  if (request.ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    return MakeInvalidArgument("device {} is not an Ethernet interface", name_);
  }
  return ToMacAddress(request.ifr_hwaddr);
}

absl::StatusOr<size_t> NetworkInterface::GetMtu() const {
  ifreq request{};
  RETURN_IF_ERROR(os::CheckSystemCall(SendRequest(SIOCGIFMTU, request),
                                      "cannot read the MTU of device {}", name_));
  return static_cast<size_t>(request.ifr_mtu);
}

absl::Status NetworkInterface::SetMtu(size_t mtu) {
  ifreq request{};
  request.ifr_mtu = static_cast<int>(mtu);
  return os::CheckSystemCall(SendRequest(SIOCSIFMTU, request),
                             "cannot set the MTU of device {} to {}", name_, mtu);
}

absl::Status NetworkInterface::SetTransmitQueueLength(int packet_count) {
  ifreq request{};
  request.ifr_qlen = packet_count;
  return os::CheckSystemCall(SendRequest(SIOCSIFTXQLEN, request),
                             "cannot set the queue length of device {} to {}", name_, packet_count);
}

absl::Status NetworkInterface::SetAddress(Ipv4Address address) {
  const std::string text = ToString(address);
  ifreq request{};
  request.ifr_addr = ToGenericAddress(address);
  return os::CheckSystemCall(SendRequest(SIOCSIFADDR, request),
                             "cannot set the address of device {} to {}", name_, text);
}

absl::Status NetworkInterface::SetLinkUp() {
  ifreq request{};
  RETURN_IF_ERROR(os::CheckSystemCall(SendRequest(SIOCGIFFLAGS, request),
                                      "cannot read the flags of device {}", name_));
  request.ifr_flags |= IFF_UP;
  return os::CheckSystemCall(SendRequest(SIOCSIFFLAGS, request), "cannot set device {} up", name_);
}

absl::Status NetworkInterface::AddRoute(Ipv4Prefix prefix) {
  const std::string text = ToString(prefix);
  rtentry route{};
  route.rt_dst = ToGenericAddress(prefix.base);
  route.rt_genmask = ToGenericAddress({static_cast<uint32_t>(~(prefix.GetAddressCount() - 1))});
  route.rt_flags = RTF_UP;
  route.rt_dev = name_.data();
  const int result = ioctl(socket_.Get(), SIOCADDRT, &route);
  if (result < 0 && errno == EEXIST) return absl::OkStatus();
  return os::CheckSystemCall(result, "cannot add a route to {} through device {}", text, name_);
}

absl::Status NetworkInterface::RefreshNeighbor(Ipv4Address address) const {
  ASSIGN_OR_RETURN(const uint32_t index, GetIndex());
  ASSIGN_OR_RETURN(NetlinkSocket netlink, NetlinkSocket::Open());
  nlmsghdr* request = netlink.BeginRequest(
      RTM_NEWNEIGH, NLM_F_CREATE,
      ndmsg{.ndm_family = AF_INET, .ndm_ifindex = static_cast<int>(index), .ndm_flags = NTF_USE});
  mnl_attr_put_u32(request, NDA_DST, htonl(address.value));
  return netlink.SendRequest("cannot refresh a neighbor of device " + name_);
}

std::optional<Neighbor> NetworkInterface::FindNeighbor(Ipv4Address address) const {
  arpreq request = {.arp_pa = ToGenericAddress(address)};
  name_.copy(request.arp_dev, sizeof(request.arp_dev) - 1);
  if (ioctl(socket_.Get(), SIOCGARP, &request) < 0 || (request.arp_flags & ATF_COM) == 0) {
    return std::nullopt;
  }
  return Neighbor{ToMacAddress(request.arp_ha), (request.arp_flags & ATF_PERM) != 0};
}

int NetworkInterface::SendRequest(uint32_t command, ifreq& request) const {
  name_.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(socket_.Get(), command, &request);
}

}  // namespace shardnat::io
