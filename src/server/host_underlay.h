#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/node_core.h"
#include "host/host_config.h"
#include "host/kernel/kernel_data_path.h"

namespace shardnat::server {

// Keeps a host's programs on the interfaces by which it reaches its routers.
class HostUnderlay {
 public:
  struct Options {
    Ipv4Address address;  // That of the host's datagrams.
    bool uses_xdp = true;
    // Gets a description of what was restored.
    std::function<void(std::string)> report_repair;
  };

  // The references must outlive the object. It takes over the interfaces of an earlier agent.
  HostUnderlay(Options options, host::KernelDataPath& data_path, EventSink& events);

  // Follows the kernel's routes and filters. Call it periodically. A router without a route keeps
  // its interface. Returns why the programs may miss the datagrams of an interface, if they may.
  absl::Status Refresh(const host::HostConfig& config);

 private:
  // Returns the interfaces of all paths to `routers`, and sets `outputs` to that in use for each.
  absl::StatusOr<std::set<uint32_t>> FindPaths(const std::map<RouterId, Ipv4Address>& routers,
                                               std::map<RouterId, uint32_t>& outputs) const;
  void ReleaseFormerInterfaces(const std::set<uint32_t>& path_indexes);
  absl::Status AttachPrograms(uint32_t interface_index);

  const Options options_;
  host::KernelDataPath& data_path_;
  EventSink& events_;
  // By index: whether this agent's filter was the first at the last check, if there was a check.
  std::map<uint32_t, std::optional<bool>> interfaces_;
};

}  // namespace shardnat::server
