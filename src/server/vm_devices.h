#pragma once

#include <map>
#include <memory>
#include <optional>

#include "config/host_config.h"
#include "host/host_agent.h"
#include "host/kernel/kernel_data_path.h"
#include "io/tun_device.h"

namespace shardnat::server {

struct VmDevice {
  config::VmConfig config;
  // Null for a TAP device. Nothing reads it. While it is open, the device has a carrier and no
  // other agent takes it.
  std::shared_ptr<io::TunDevice> device;
  std::optional<uint64_t> namespace_inode;  // Of `config.device.network_namespace`, when opened.
  uint32_t tun_index = 0;
  // Of the Ethernet device for the programs, or 0 if the VM has none. See tun_bridge.h.
  uint32_t interface_index = 0;

  // False if the device has been deleted, or another network namespace has taken its path. A
  // TAP device may have another name by now.
  bool IsCurrent() const;
  // For a TUN device: false if a program in its network namespace is known to be missing.
  bool HasTunPrograms() const;
  bool IsSameDevice(const VmDevice& other) const {
    return device == other.device && interface_index == other.interface_index;
  }
};
using VmDeviceMap = std::map<VmId, VmDevice>;

// Whether the interface has the filter of a VM's device, also of a detached VM.
bool HasVmProgram(const host::KernelDataPath& data_path, uint32_t interface_index);

// Finds the TAP device of `vm`, or opens its persistent TUN device. An existing device keeps its
// configuration. A missing one is created with `mtu`, and in a VM's own namespace with its address
// and a default route.
absl::StatusOr<VmDevice> OpenVmDevice(const config::VmConfig& vm, size_t mtu,
                                      Ipv4Address underlay_address);
// Likewise for the TAP device with `interface_index`, whatever its name is.
absl::StatusOr<VmDevice> OpenTapDevice(const config::VmConfig& vm, uint32_t interface_index,
                                       Ipv4Address underlay_address);
// Gives the device's packets to the programs of `data_path`, in place of any earlier ones. A TAP
// device that already had a program may have been disabled on purpose, so only `sets_link_up`
// enables that.
absl::Status ConnectVmDevice(const VmDevice& device, const host::KernelDataPath& data_path,
                             bool sets_link_up = false);
// Removes what the two added to a TUN device. With `deletes_device`, also deletes the device if
// an agent has created it. A TAP device keeps its program, which then drops every frame.
absl::Status DisconnectTunDevice(const VmDevice& device, bool deletes_device);
// Likewise for all TUN devices of `host`, whose agent does not run and had `vms`.
absl::Status DisconnectTunDevices(HostId host, const std::vector<config::VmConfig>& vms);

// Gives the VMs to the host agent, and their devices to its data path. Only for the worker's
// thread.
class VmSwitch {
 public:
  explicit VmSwitch(host::KernelDataPath& data_path) : data_path_(data_path) {}

  // Makes `vms` the attached set. After an error, only some of the changes have been made.
  absl::Status SetVms(const VmDeviceMap& vms, host::HostAgent& agent);
  bool HasDevice(VmId vm) const { return vms_.contains(vm) && vms_.at(vm).interface_index != 0; }

 private:
  host::KernelDataPath& data_path_;
  VmDeviceMap vms_;
};

}  // namespace shardnat::server
