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
absl::Status AttachFilter(int socket, const std::set<uint32_t>& interface_indexes) {
  std::vector<sock_filter> instructions = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_IFINDEX))};
  for (const uint32_t index : interface_indexes) {
    instructions.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, index, 0, 1));
    instructions.push_back(BPF_STMT(BPF_RET | BPF_K, packet::udp::kHeaderSize + 1));
  }
  instructions.push_back(BPF_STMT(BPF_RET | BPF_K, UINT32_MAX));
  const sock_fprog program{static_cast<uint16_t>(instructions.size()), instructions.data()};
  return os::CheckSystemCall(
      setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)),
      "cannot filter datagrams from the uplink");
}

}  // namespace

UplinkFilter::UplinkFilter(config::UplinkSettings settings, Ipv4Address listen_address)
    : settings_(std::move(settings)),
      underlay_name_(io::FindInterfaceOfAddress(listen_address).value_or("")) {}

absl::Status UplinkFilter::AddTransport(const io::UdpTransport& transport) {
  for (const io::UdpSocket& socket : transport.GetSockets()) {
    sockets_.push_back(socket.GetDescriptor());
  }
  has_outdated_filters_ = !uplink_indexes_.empty();
  return Refresh();
}

absl::Status UplinkFilter::Refresh() {
  const std::string name = config::FindUplinkInterface(settings_);
  // The uplink's probes report a missing interface.
  if (const uint32_t index = if_nametoindex(name.c_str()); index != 0 && name != underlay_name_) {
    has_outdated_filters_ |= uplink_indexes_.insert(index).second;
  }
  if (!has_outdated_filters_) return absl::OkStatus();
  for (const int socket : sockets_) RETURN_IF_ERROR(AttachFilter(socket, uplink_indexes_));
  has_outdated_filters_ = false;
  return absl::OkStatus();
}

}  // namespace shardnat::server
