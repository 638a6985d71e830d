#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "load/deployment/layout.h"
#include "os/file_descriptor.h"

namespace shardnat::load {

// The network namespace of one node of a part, in which the node has an interface for its XDP
// program. All of its traffic passes the machine's IP stack, so the machine's firewall can cut it.
class NodeNetwork {
 public:
  // Connects `node` to the bridge of `part`, which must exist.
  static absl::StatusOr<std::unique_ptr<NodeNetwork>> Create(const LayoutPart& part,
                                                             const LayoutNode& node);

  std::filesystem::path GetNamespacePath() const;
  // Removes the interface for good. The node's peers get no ICMP error.
  absl::Status Disconnect() const;

 private:
  NodeNetwork(os::FileDescriptor network_namespace, std::string port_name)
      : namespace_(std::move(network_namespace)), port_name_(std::move(port_name)) {}

  absl::Status Connect(const LayoutPart& part, Ipv4Address address) const;

  const os::FileDescriptor namespace_;
  const std::string port_name_;  // The machine's end of the veth pair.
};

}  // namespace shardnat::load
