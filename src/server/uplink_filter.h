#pragma once

#include <string>
#include <utility>
#include <vector>

#include "io/udp_socket.h"

namespace shardnat::server {

// Keeps datagrams from `uplink.interface` out of the workers' sockets. An XDP program cannot do
// that alone: it may be off, and it leaves fragments and packets with IP options to the kernel.
class UplinkFilter {
 public:
  // Does nothing unless `listen_address` is on another interface than `uplink_name`.
  UplinkFilter(const std::string& uplink_name, Ipv4Address listen_address);

  // `transport` must outlive all calls.
  absl::Status AddTransport(const io::UdpTransport& transport);
  // Follows a change of the interface's index. Call it periodically, on the same thread.
  absl::Status Refresh();

 private:
  std::string uplink_name_;
  // Each socket's descriptor, and the interface index in its filter.
  std::vector<std::pair<int, uint32_t>> sockets_;
};

}  // namespace shardnat::server
