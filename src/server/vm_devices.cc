#include "server/vm_devices.h"

#include <sys/stat.h>

#include "base/check.h"
#include "io/interface_alias.h"
#include "io/link_lookup.h"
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
  if (interface_index == 0) return false;
  if (config.device.is_tap) return !io::Route{interface_index}.GetInterfaceName().empty();
  const std::optional<uint64_t> inode = FindInode(config.device.network_namespace);
  // A device that was deleted no longer reports persistence.
  return device->IsPersistent() && (!inode || inode == namespace_inode);
}

bool VmDevice::HasTunPrograms() const {
  bool is_attached = true;  // The namespace may have lost its path.
  os::RunInNetworkNamespace(config.device.network_namespace, [&] {
    is_attached = host::KernelDataPath::IsAttachedToTun(tun_index);
    return absl::OkStatus();
  }).IgnoreError();
  return is_attached;
}

bool HasVmProgram(const host::KernelDataPath& data_path, uint32_t interface_index) {
  const absl::StatusOr<host::IngressFilters> filters = data_path.ReadFilters(interface_index);
  return filters.ok() && filters->FindOwnRole() == host::IngressRole::kVmDevice;
}

absl::StatusOr<VmDevice> OpenTapDevice(const config::VmConfig& vm, uint32_t interface_index,
                                       Ipv4Address underlay_address) {
  const absl::Status status = CheckTapDevice(vm.device, interface_index, underlay_address);
  if (!status.ok()) return NameVm(vm, status);
  return VmDevice{.config = vm, .interface_index = interface_index};
}

absl::StatusOr<VmDevice> OpenVmDevice(const config::VmConfig& vm, size_t mtu,
                                      Ipv4Address underlay_address) {
  if (vm.device.is_tap) {
    return OpenTapDevice(vm, if_nametoindex(vm.device.name.c_str()), underlay_address);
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

absl::Status ConnectVmDevice(const VmDevice& device, const host::KernelDataPath& data_path,
                             bool sets_link_up) {
  const absl::Status status = [&]() -> absl::Status {
    const uint32_t index = device.interface_index;
    const bool had_program = HasVmProgram(data_path, index);
    // Without its program, the host's end would pass frames to the host's IP stack.
    RETURN_IF_ERROR(data_path.InstallProgram(index, host::IngressRole::kVmDevice).status());
    if (sets_link_up || !device.config.device.is_tap || !had_program) {
      RETURN_IF_ERROR(io::SetLinkState(index, /*is_up=*/true));
    }
    if (device.config.device.is_tap) return absl::OkStatus();
    return os::RunInNetworkNamespace(device.config.device.network_namespace,
                                     [&] { return data_path.AttachToTun(device.tun_index); });
  }();
  return status.ok() ? status : NameVm(device.config, status);
}

absl::Status DisconnectTunDevice(const VmDevice& device, bool deletes_device) {
  DeleteTunBridge(device.interface_index);
  if (!device.IsCurrent()) return absl::OkStatus();
  const config::DeviceLocation& location = device.config.device;
  return os::RunInNetworkNamespace(location.network_namespace, [&] {
    host::KernelDataPath::DetachFromTun(device.tun_index);
    return deletes_device ? io::DeleteInterfaceWithAlias(location.name, kCreatedDeviceAlias)
                          : absl::OkStatus();
  });
}

absl::Status DisconnectTunDevices(HostId host, const std::vector<config::VmConfig>& vms) {
  for (const uint32_t index :
       host::KernelDataPath::ListInterfaces(host, host::IngressRole::kVmDevice)) {
    const io::Link link = io::FindLink(index).value_or(io::Link());
    if ((link.peer_index & host::kTunPeerFlag) != 0 && link.name.starts_with("nat_"))
      DeleteTunBridge(index);
  }
  absl::Status status;
  for (const config::VmConfig& vm : vms) {
    const std::filesystem::path& path = vm.device.network_namespace;
    if (vm.device.is_tap || (!path.empty() && !FindInode(path))) continue;
    status.Update(os::RunInNetworkNamespace(path, [&] {
      const uint32_t tun_index = if_nametoindex(vm.device.name.c_str());
      // A remaining bridge is that of another host, which has the VM now.
      if (tun_index != 0 && !io::FindLink(tun_index ^ host::kTunPeerFlag).ok()) {
        host::KernelDataPath::DetachFromTun(tun_index);
      }
      return absl::OkStatus();
    }));
  }
  return status;
}

absl::Status VmSwitch::SetVms(const VmDeviceMap& vms, host::HostAgent& agent) {
  for (auto old_vm = vms_.begin(); old_vm != vms_.end();) {
    if (vms.contains(old_vm->first)) {
      ++old_vm;
      continue;
    }
    RETURN_IF_ERROR(data_path_.BindDevice(old_vm->first, /*interface_index=*/0, {}));
    RETURN_IF_ERROR(agent.DetachVm(old_vm->first));
    old_vm = vms_.erase(old_vm);
  }
  for (const auto& [id, vm] : vms) {
    const auto old_vm = vms_.find(id);
    if (old_vm != vms_.end() && old_vm->second.config == vm.config &&
        old_vm->second.IsSameDevice(vm))
      continue;
    // The former device's frames must not count for the new attachment.
    if (old_vm != vms_.end() && !old_vm->second.IsSameDevice(vm)) {
      RETURN_IF_ERROR(data_path_.BindDevice(id, /*interface_index=*/0, {}));
    }
    RETURN_IF_ERROR(agent.AttachVm(vm.config.attachment));
    agent.SetHasDevice(id, vm.interface_index != 0);
    vms_[id] = vm;
    RETURN_IF_ERROR(data_path_.BindDevice(id, vm.interface_index, MakeFrameRules(vm.config),
                                          vm.config.device.name));
    data_path_.SendArpRequest(id, /*is_announced=*/false);
  }
  return absl::OkStatus();
}

}  // namespace shardnat::server
