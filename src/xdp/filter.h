#pragma once

#include <linux/bpf.h>

#include <set>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "os/file_descriptor.h"

namespace shardnat::xdp {

// The XDP program of one interface. It redirects the packets that it selects to the socket of their
// receive queue. All others go to the kernel, as do those on a queue without a socket and those
// over kMaxPacketSize. The kernel detaches it when the process exits.
class Filter {
 public:
  // On queue N, selects unfragmented UDP datagrams for `first_endpoint` + N * `port_stride`.
  static absl::StatusOr<Filter> CreateForUdpPorts(Endpoint first_endpoint, int port_stride);
  // Selects IPv4 packets for the prefixes given to SetDestinations().
  static absl::StatusOr<Filter> CreateForDestinations();

  absl::Status SetDestinations(const std::set<Ipv4Prefix>& prefixes);
  absl::Status AddSocket(int queue_index, int descriptor);
  // Fails if the interface already has an XDP program, or its driver does not support XDP.
  absl::Status AttachTo(const std::string& interface);

 private:
  Filter() = default;

  absl::Status CreateSocketMap();
  absl::Status LoadProgram(std::span<const bpf_insn> instructions);

  os::FileDescriptor socket_map_;
  os::FileDescriptor destination_map_;
  os::FileDescriptor program_;
  os::FileDescriptor attachment_;
  std::set<Ipv4Prefix> destinations_;
};

}  // namespace shardnat::xdp
