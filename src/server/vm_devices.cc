#include "server/vm_devices.h"

#include <sys/stat.h>

#include "base/check.h"
#include "io/interface_alias.h"
#include "io/network_interface.h"
#include "io/route_lookup.h"
#include "os/network_namespace.h"
#include "server/tap_device.h"
#include "server/tun_bridge.h"

namespace shardnat::server {
namespace {

constexpr const char* kCreatedDeviceAlias = "created by shardnat";
constexpr Ipv4Prefix kDefaultRoute = {.length = 0};

absl::Status ConfigureNewDevice(const config::VmConfig& vm, size_t mtu) {
  ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(vm.device.name));
  RETURN_IF_ERROR(io::SetInterfaceAlias(vm.device.name, kCreatedDeviceAlias));
  RETURN_IF_ERROR(interface.SetMtu(mtu));
  RETURN_IF_ERROR(interface.SetLinkUp());
  if (vm.device.network_namespace.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(interface.SetAddress(vm.attachment.inside_address));
  return interface.AddRoute(kDefaultRoute);
}

std::optional<uint64_t> FindInode(const std::filesystem::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::optional(status.st_ino) : std::nullopt;
}

absl::Status NameVm(const config::VmConfig& vm, const absl::Status& error) {
  return MakeError(error.code(), "VM {}: {}", ToNumber(vm.attachment.vm),
                   std::string(error.message()));
}

host::FrameRules MakeFrameRules(const config::VmConfig& vm) {
  host::FrameRules rules{.vm_address = vm.attachment.inside_address, .is_tap = vm.device.is_tap};
  SHARDNAT_CHECK(vm.device.local_prefixes.size() <= rules.local_prefixes.size());
  std::ranges::transform(vm.device.local_prefixes, rules.local_prefixes.begin(),
                         host::FrameRules::EncodePrefix);
  return rules;
}

}  // namespace

bool VmDevice::IsCurrent() const {
  if (config.device.is_tap) return if_nametoindex(config.device.name.c_str()) == interface_index;
  const std::optional<uint64_t> inode = FindInode(config.device.network_namespace);
  // A device that was deleted no longer reports persistence.
  return device->IsPersistent() && (!inode || inode == namespace_inode);
}

absl::StatusOr<VmDevice> OpenVmDevice(const config::VmConfig& vm, size_t mtu,
                                      Ipv4Address underlay_address) {
  if (vm.device.is_tap) {
    const absl::StatusOr<uint32_t> index = FindTapDevice(vm.device, underlay_address);
    if (!index.ok()) return NameVm(vm, index.status());
    return VmDevice{.config = vm, .interface_index = *index};
  }
  VmDevice device{.config = vm, .namespace_inode = FindInode(vm.device.network_namespace)};
  const absl::Status status = [&]() -> absl::Status {
    RETURN_IF_ERROR(os::RunInNetworkNamespace(vm.device.network_namespace, [&] {
      ASSIGN_OR_RETURN(device.device,
                       io::TunDevice::Open(vm.device.name, io::TunDevice::QueueMode::kSingle));
      device.tun_index = if_nametoindex(vm.device.name.c_str());
      if (device.device->IsPersistent()) return absl::OkStatus();
      // Persistence comes last, so that a failure leaves no partly configured device behind.
      RETURN_IF_ERROR(ConfigureNewDevice(vm, mtu));
      return device.device->MakePersistent();
    }));
    ASSIGN_OR_RETURN(device.interface_index, OpenTunBridge(vm.device, device.tun_index));
    return absl::OkStatus();
  }();
  if (!status.ok()) return NameVm(vm, status);
  return device;
}

absl::Status ConnectVmDevice(const VmDevice& device, const host::KernelDataPath& data_path) {
  const absl::Status status = [&]() -> absl::Status {
    // Without its program, the host's end would pass frames to the host's IP stack.
    RETURN_IF_ERROR(data_path.AttachToVmDevice(device.interface_index));
    ASSIGN_OR_RETURN(
        io::NetworkInterface bridge,
        io::NetworkInterface::Open(io::Route{device.interface_index}.GetInterfaceName()));
    RETURN_IF_ERROR(bridge.SetLinkUp());
    if (device.config.device.is_tap) return absl::OkStatus();
    return os::RunInNetworkNamespace(device.config.device.network_namespace,
                                     [&] { return data_path.AttachToTun(device.tun_index); });
  }();
  return status.ok() ? status : NameVm(device.config, status);
}

absl::Status DisconnectVmDevice(const VmDevice& device, bool deletes_device) {
  if (device.config.device.is_tap) return absl::OkStatus();
  DeleteTunBridge(device.interface_index);
  if (!device.IsCurrent()) return absl::OkStatus();
  const config::DeviceLocation& location = device.config.device;
  return os::RunInNetworkNamespace(location.network_namespace, [&] {
    host::KernelDataPath::DetachFromTun(device.tun_index);
    return deletes_device ? io::DeleteInterfaceWithAlias(location.name, kCreatedDeviceAlias)
                          : absl::OkStatus();
  });
}

absl::Status VmSwitch::SetVms(const VmDeviceMap& vms, host::HostAgent& agent) {
  for (auto old_vm = vms_.begin(); old_vm != vms_.end();) {
    const auto new_vm = vms.find(old_vm->first);
    if (new_vm != vms.end() && new_vm->second.IsSameDevice(old_vm->second)) {
      ++old_vm;
      continue;
    }
    RETURN_IF_ERROR(agent.DetachVm(old_vm->first));
    old_vm = vms_.erase(old_vm);
  }
  for (const auto& [id, vm] : vms) {
    const auto old_vm = vms_.find(id);
    if (old_vm != vms_.end() && old_vm->second.config == vm.config) continue;
    RETURN_IF_ERROR(agent.AttachVm(vm.config.attachment));
    vms_[id] = vm;
    RETURN_IF_ERROR(data_path_.BindDevice(id, vm.interface_index, MakeFrameRules(vm.config)));
    data_path_.ResolveMacAddress(id);
  }
  return absl::OkStatus();
}

}  // namespace shardnat::server
