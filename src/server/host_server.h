#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "config/host_config.h"
#include "config/vm_changes.h"
#include "host/host_agent.h"
#include "io/descriptor_store.h"
#include "server/connection_memory.h"
#include "server/device_drop_counter.h"
#include "server/node_server.h"
#include "server/saved_map.h"
#include "server/send_clock.h"
#include "server/vm_devices.h"

namespace shardnat::server {

// Runs a host agent with one TUN device for each VM. The devices are persistent, so a VM keeps its
// address, routes and connections through a restart of the agent.
// The socket and the devices stay open through a brief restart, so their queues lose no packet.
class HostServer final : public CoreServer<host::HostAgent, config::HostConfig> {
 public:
  static absl::StatusOr<std::unique_ptr<HostServer>> Start(const config::Source& source);
  ~HostServer() override { StopWorkers(); }

  // Adds a VM, or replaces its attachment or device. Like DetachVm(), it needs `state_directory`,
  // where it saves the change for the next start. After an error, no shard has seen the attachment.
  // With `replaced`, it fails with kAborted unless the VM has that attachment or already the new
  // one, and needs no device.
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

 private:
  using CoreServer::CoreServer;

  absl::Status StartAgent();
  absl::Status StartDescriptorStore();
  absl::Status CheckStateDirectory() const;
  void RunMaintenance() override;
  absl::Status BeginShutdown() override;
  absl::Status AddDeviceDropCounters(CounterMap& total) const override {
    total["device_queue_full"] += device_drops_.ReadTotal();
    return absl::OkStatus();
  }
  absl::StatusOr<config::NodeSettings> ApplyConfig(const config::Source& source) override;

  // These need `mutex_`. Only a VM in `required_vms` fails the call if its device cannot be
  // opened. Any other is logged and skipped: one VM's deleted namespace must not affect the rest.
  absl::StatusOr<VmDeviceMap> OpenDevices(const std::vector<config::VmConfig>& vms,
                                          const std::set<VmId>& required_vms);
  absl::Status ApplyVms(const std::vector<config::VmConfig>& vms,
                        const std::set<VmId>& required_vms);
  void StoreDescriptors();

  std::optional<io::DescriptorStore> descriptor_store_;
  std::vector<os::FileDescriptor> inherited_descriptors_;  // Only during the start.
  std::optional<VmSwitch> switch_;
  std::optional<SendClock> send_clock_;
  std::optional<SavedMap> saved_map_;
  ConnectionMemory connection_memory_;
  std::mutex mutex_;
  std::vector<config::VmConfig> configured_vms_;
  config::VmChanges changes_;
  os::StateFile changes_file_{GetConfig().vm_changes_file, os::kPrivateFileMode};
  VmDeviceMap devices_;
  mutable DeviceDropCounter device_drops_;
};

}  // namespace shardnat::server
