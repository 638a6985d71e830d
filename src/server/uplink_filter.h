#pragma once

#include <set>
#include <string>
#include <vector>

#include "config/uplink_settings.h"
#include "io/udp_socket.h"

namespace shardnat::server {

// Keeps datagrams from the uplink out of the workers' sockets. An XDP program cannot do that alone:
// it runs only on `uplink.interface`, and leaves fragments and packets with IP options to the
// kernel.
//
// Without `uplink.interface`, each interface that the route to the internet has used is an uplink.
// That of `listen_address` never is.
class UplinkFilter {
 public:
  UplinkFilter(config::UplinkSettings settings, Ipv4Address listen_address);

  // `transport` must outlive all calls.
  absl::Status AddTransport(const io::UdpTransport& transport);
  // Follows changes of the route and of the interface's index. Call it periodically, on the same
  // thread.
  absl::Status Refresh();

 private:
  const config::UplinkSettings settings_;
  const std::string underlay_name_;
  std::set<uint32_t> uplink_indexes_;
  std::vector<int> sockets_;
  bool has_outdated_filters_ = false;
};

}  // namespace shardnat::server
