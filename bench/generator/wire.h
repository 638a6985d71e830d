#pragma once

#include <memory>
#include <string>
#include <vector>

#include "xdp/interface.h"

namespace shardnat::bench {

struct WireQueue {
  xdp::Port* input = nullptr;
  xdp::Port* output = nullptr;
};

// The generator's end of a veth pair to the gateway.
//
// A NIC driver receives raw frames, but a socket on a veth sends socket buffers, which would spare
// a kernel gateway their allocation and burden an XDP gateway with their conversion. So packets
// leave through a second pair, from NAME-out to NAME-relay, whose XDP program redirects them to
// NAME as raw frames.
class Wire {
 public:
  // Receives the packets for `local_prefix`.
  static absl::StatusOr<Wire> Open(const std::string& name, int queue_count,
                                   Ipv4Prefix local_prefix);

  WireQueue GetQueue(int index) const { return {input_.ports[index].get(), outputs_[index].get()}; }

 private:
  explicit Wire(xdp::Interface input) : input_(std::move(input)) {}

  xdp::Interface input_;
  std::vector<std::unique_ptr<xdp::Port>> outputs_;
  os::FileDescriptor relay_attachment_;
};

}  // namespace shardnat::bench
