#include "server/uplink_filter.h"

#include <linux/filter.h>

#include "base/status.h"
#include "io/network_interface.h"
#include "os/system_error.h"
#include "packet/ip_header.h"

namespace shardnat::server {
namespace {

// The filter truncates a datagram to one byte, so that the worker counts it as malformed. The
// kernel would count a dropped one as an overflow of the socket's buffer.
absl::Status AttachFilter(int socket, uint32_t interface_index) {
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_IFINDEX)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, interface_index, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, packet::udp::kHeaderSize + 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  return os::CheckSystemCall(
      setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)),
      "cannot filter datagrams from the interface with index {}", interface_index);
}

absl::StatusOr<uint32_t> FindInterfaceIndex(const std::string& name) {
  ASSIGN_OR_RETURN(const auto interface, io::NetworkInterface::Open(name));
  return interface.GetIndex();
}

}  // namespace

UplinkFilter::UplinkFilter(const std::string& uplink_name, Ipv4Address listen_address) {
  if (io::FindInterfaceOfAddress(listen_address).value_or(uplink_name) != uplink_name) {
    uplink_name_ = uplink_name;
  }
}

absl::Status UplinkFilter::AddTransport(const io::UdpTransport& transport) {
  for (const io::UdpSocket& socket : transport.GetSockets()) {
    sockets_.emplace_back(socket.GetDescriptor(), 0);
  }
  return Refresh();
}

absl::Status UplinkFilter::Refresh() {
  if (uplink_name_.empty()) return absl::OkStatus();
  const absl::StatusOr<uint32_t> index = FindInterfaceIndex(uplink_name_);
  if (!index.ok()) return absl::OkStatus();  // The uplink's probes report a missing interface.
  for (auto& [socket, filtered_index] : sockets_) {
    if (filtered_index != *index) RETURN_IF_ERROR(AttachFilter(socket, *index));
    filtered_index = *index;
  }
  return absl::OkStatus();
}

}  // namespace shardnat::server
