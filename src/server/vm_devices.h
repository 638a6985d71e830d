#pragma once

#include <map>
#include <memory>
#include <optional>

#include "config/host_config.h"
#include "host/host_agent.h"
#include "io/tun_device.h"
#include "server/connection_memory.h"
#include "server/worker.h"

namespace shardnat::server {

struct VmDevice {
  config::VmConfig config;
  // Shared by the old and the new set during a change, so that the device stays open.
  std::shared_ptr<io::TunDevice> device;
  std::optional<uint64_t> namespace_inode;  // Of `config.device.network_namespace`, when opened.

  // False if the device has been deleted, or another network namespace has taken its path.
  bool IsCurrent() const;
};
using VmDeviceMap = std::map<VmId, VmDevice>;

// Opens the persistent TUN device of `vm`. An existing device keeps its configuration. A missing
// one is created with `mtu`, and in a VM's own namespace with its address and a default route.
// `descriptors` is as for io::TunDevice::Open(). The read counter starts at the kernel's count.
absl::StatusOr<VmDevice> OpenVmDevice(const config::VmConfig& vm, size_t mtu,
                                      std::span<os::FileDescriptor> descriptors);

// Deletes the device if OpenVmDevice() has created it, in this process or an earlier one.
absl::Status DeleteCreatedDevice(const config::DeviceLocation& location);

// Connects the VMs' devices to the host agent. Only for the worker's thread.
class VmSwitch final : public host::VmPacketSink {
 public:
  VmSwitch(Worker& worker, EventSink& events, ConnectionMemory& connection_memory)
      : worker_(worker), events_(events), connection_memory_(connection_memory) {}

  // Makes `vms` the attached set. After an error, only some of the changes have been made.
  absl::Status SetVms(const VmDeviceMap& vms, host::HostAgent& agent);

  void WritePacket(VmId vm, Bytes packet) override;

 private:
  absl::Status ConnectDevice(VmId id, io::TunDevice& device, host::HostAgent& agent);

  Worker& worker_;
  EventSink& events_;
  ConnectionMemory& connection_memory_;
  VmDeviceMap vms_;
};

}  // namespace shardnat::server
