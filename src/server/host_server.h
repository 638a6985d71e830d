#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "config/host_config.h"
#include "config/vm_changes.h"
#include "host/host_agent.h"
#include "server/host_underlay.h"
#include "server/node_server.h"
#include "server/saved_map.h"
#include "server/send_clock.h"
#include "server/vm_device_manager.h"

namespace shardnat::server {

// Runs a host agent, and its data path in the kernel. That and the VMs' devices outlive the
// process.
class HostServer final : public CoreServer<host::HostAgent, config::HostConfig> {
 public:
  static absl::StatusOr<std::unique_ptr<HostServer>> Start(const config::Source& source);
  // Removes what a stopped agent has left in the kernel, except for its VMs' devices.
  static absl::Status UnloadDataPath(config::HostConfig config);
  ~HostServer() override {
    StopWorkers();
    DestroyCores();
  }

  // Adds a VM, or replaces its attachment or device. Like DetachVm(), it needs `state_directory`,
  // where it saves the change for the next start. After an error, no shard has seen the attachment.
  // With `replaced`, it fails with kAborted unless the VM has that attachment or already the new
  // one. It then needs no device, unless `replaced` is the new one.
  absl::Status AttachVm(const config::VmConfig& vm,
                        const std::optional<tunnel::AttachmentToken>& replaced);
  // Fails with kNotFound unless the VM has an attachment up to `max_move_counter`. The detach has
  // effect even if it can only be saved later. `deletes_device` applies only to a device that an
  // agent has created.
  absl::Status DetachVm(VmId vm, uint32_t max_move_counter, bool deletes_device);
  Endpoint GetUnderlayEndpoint() const { return GetConfig().node.listen; }
  // Ordered by VM id.
  std::vector<config::VmConfig> ListVms();
  // While it is true, a restart may restore attachments that the agent has removed.
  bool HasUnsavedState() const;
  // The agent's, in which a VM without a device has that state unless shards have rejected it.
  absl::StatusOr<host::HostStatus> GetAgentStatus();
  // See host::KernelDataPath.
  uint64_t GetMacAddress(VmId vm) { return data_path_->GetMacAddress(vm); }
  void SuggestMacAddress(VmId vm, uint64_t address) { data_path_->SuggestMacAddress(vm, address); }

  // Each is empty if there is none.
  struct KernelReport {
    std::string underlay_problem;  // Why replies may depend on this process.
    std::string recent_repair;     // The last change by another tool that the agent has undone.
  };
  KernelReport GetKernelReport();

 private:
  using CoreServer::CoreServer;

  absl::Status StartAgent();
  absl::Status LoadDataPath();
  absl::Status AddEventInput(Worker& worker);
  absl::Status CheckStateDirectory() const;
  void RunMaintenance() override;
  absl::Status BeginShutdown() override;
  absl::Status AddDeviceDropCounters(CounterMap& total) const override;
  absl::StatusOr<config::NodeSettings> ApplyConfig(const config::Source& source) override;

  void RefreshUnderlay();
  void ReportRepair(std::string description);

  std::unique_ptr<host::KernelDataPath> data_path_;
  std::optional<VmDeviceManager> devices_;
  std::optional<SendClock> send_clock_;
  std::optional<SavedMap> saved_map_;
  std::mutex underlay_mutex_;  // Guards the next two.
  std::optional<HostUnderlay> underlay_;
  host::HostConfig underlay_config_ = GetConfig().core;
  std::mutex report_mutex_;  // Guards the next two.
  KernelReport kernel_report_;
  Time repair_time_;
  std::mutex mutex_;
  std::vector<config::VmConfig> configured_vms_;
  config::VmChanges changes_;
  os::StateFile changes_file_{GetConfig().vm_changes_file, os::kPrivateFileMode};
};

}  // namespace shardnat::server
