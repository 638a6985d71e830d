#include "server/tun_bridge.h"

#include <fcntl.h>
#include <net/if.h>

#include "base/mix_bits.h"
#include "base/status.h"
#include "host/kernel/kernel_tables.h"
#include "io/network_interface.h"
#include "io/veth_pair.h"
#include "os/file.h"
#include "os/network_namespace.h"

namespace shardnat::server {
namespace {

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

// Creates the link `index`, and its peer `peer_name` in `peer_namespace`.
absl::Status CreatePair(uint32_t index, const std::string& name, const std::string& peer_name,
                        const os::FileDescriptor& peer_namespace) {
  RETURN_IF_ERROR(io::CreateVethPair({name, index, peer_name, &peer_namespace}));
  io::DisableIpv6Addresses(index);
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
    io::DeleteLink(inner_index);
    return CreatePair(inner_index, inner_name, name, own_namespace);
  }));
  const uint32_t index = if_nametoindex(name.c_str());
  if (index == 0) return MakeFailedPrecondition("the veth device {} is missing", name);
  io::DisableIpv6Addresses(index);
  return index;
}

void DeleteTunBridge(uint32_t interface_index) { io::DeleteLink(interface_index); }

}  // namespace shardnat::server
