#pragma once

#include <set>

#include "base/node_core.h"
#include "host/host_config.h"
#include "host/kernel/kernel_data_path.h"

namespace shardnat::server {

// Keeps a host's programs on the interfaces by which it reaches its routers.
class HostUnderlay {
 public:
  // The references must outlive the object.
  HostUnderlay(host::KernelDataPath& data_path, bool uses_xdp, EventSink& events)
      : data_path_(data_path), uses_xdp_(uses_xdp), events_(events) {}

  // Follows the kernel's routes. Call it periodically. A router without a route keeps its
  // interface.
  absl::Status Refresh(const host::HostConfig& config);

 private:
  absl::Status AttachPrograms(uint32_t interface_index);

  host::KernelDataPath& data_path_;
  const bool uses_xdp_;
  EventSink& events_;
  std::set<uint32_t> interface_indexes_;  // Those that have had this agent's programs.
};

}  // namespace shardnat::server
