#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "absl/status/status.h"
#include "base/counters.h"
#include "load/driver/fabric_access.h"
#include "load/driver/vm_network.h"
#include "load/workload/population.h"
#include "os/process.h"
#include "tunnel/attachment_token.h"

namespace shardnat::load {

// Runs `shardnat host run` for each of some hosts of a population, until its destruction.
class HostProcesses {
 public:
  struct Config {
    const FabricAccess& fabric;
    const Population& population;
    uint64_t first_vm_id = 0;  // The VmId of VM 0 of the population.
    Duration map_delay{};
    // For keys, configuration files and admin sockets. The destructor removes it.
    std::filesystem::path directory;
    std::filesystem::path log_directory;
  };

  explicit HostProcesses(Config config) : config_(std::move(config)) {}
  HostProcesses(const HostProcesses&) = delete;
  HostProcesses& operator=(const HostProcesses&) = delete;
  ~HostProcesses();

  // `network` must have the host's VMs.
  absl::Status StartHost(uint32_t host, const VmNetwork& network);
  // Returns kUnavailable until every host has a map and all its links.
  absl::Status CheckReadiness();

  // By index into Population::hosts.
  const std::map<uint32_t, os::ProcessIdentity>& GetProcesses() const { return processes_; }
  const std::vector<tunnel::AttachmentToken>& GetAttachments() const { return attachments_; }
  // The sum over the hosts that answer.
  CounterMap ReadDropCounters() const;

 private:
  std::filesystem::path GetPath(uint32_t host, std::string_view extension) const;
  std::filesystem::path GetLogPath(uint32_t host) const;
  // Also issues the attachments of the host's VMs.
  std::string CreateConfig(uint32_t host, const VmNetwork& network);

  const Config config_;
  std::map<uint32_t, os::ProcessIdentity> processes_;
  std::set<uint32_t> unready_hosts_;
  std::vector<tunnel::AttachmentToken> attachments_;
};

}  // namespace shardnat::load
