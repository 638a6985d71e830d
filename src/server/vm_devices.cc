#include "server/vm_devices.h"

#include <sys/stat.h>

#include "io/interface_alias.h"
#include "io/network_interface.h"
#include "os/network_namespace.h"

namespace shardnat::server {
namespace {

constexpr int kQueuePacketCount = 4096;
constexpr const char* kCreatedDeviceAlias = "created by shardnat";
constexpr Ipv4Prefix kDefaultRoute = {.length = 0};

absl::Status ConfigureNewDevice(const config::VmConfig& vm, size_t mtu) {
  ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(vm.device.name));
  RETURN_IF_ERROR(io::SetInterfaceAlias(vm.device.name, kCreatedDeviceAlias));
  RETURN_IF_ERROR(interface.SetMtu(mtu));
  RETURN_IF_ERROR(interface.SetTransmitQueueLength(kQueuePacketCount));
  RETURN_IF_ERROR(interface.SetLinkUp());
  if (vm.device.network_namespace.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(interface.SetAddress(vm.attachment.inside_address));
  return interface.AddRoute(kDefaultRoute);
}

std::optional<uint64_t> FindInode(const std::filesystem::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::optional(status.st_ino) : std::nullopt;
}

}  // namespace

bool VmDevice::IsCurrent() const {
  const std::optional<uint64_t> inode = FindInode(config.device.network_namespace);
  // A device that was deleted no longer reports persistence.
  return device->IsPersistent() && (!inode || inode == namespace_inode);
}

absl::StatusOr<VmDevice> OpenVmDevice(const config::VmConfig& vm, size_t mtu,
                                      std::span<os::FileDescriptor> descriptors) {
  std::shared_ptr<io::TunDevice> device;
  const std::optional<uint64_t> namespace_inode = FindInode(vm.device.network_namespace);
  const absl::Status status = os::RunInNetworkNamespace(vm.device.network_namespace, [&] {
    ASSIGN_OR_RETURN(device, io::TunDevice::Open(vm.device.name, io::TunDevice::QueueMode::kSingle,
                                                 descriptors));
    ASSIGN_OR_RETURN(device->GetReadCounter(), io::ReadTransmitCount(vm.device.name));
    if (device->IsPersistent()) return absl::OkStatus();
    // Persistence comes last, so that a failure leaves no partly configured device behind.
    RETURN_IF_ERROR(ConfigureNewDevice(vm, mtu));
    return device->MakePersistent();
  });
  if (status.ok()) return VmDevice{vm, std::move(device), namespace_inode};
  return MakeError(status.code(), "VM {}: {}", ToNumber(vm.attachment.vm),
                   std::string(status.message()));
}

absl::Status DeleteCreatedDevice(const config::DeviceLocation& location) {
  return os::RunInNetworkNamespace(location.network_namespace, [&] {
    return io::DeleteInterfaceWithAlias(location.name, kCreatedDeviceAlias);
  });
}

absl::Status VmSwitch::SetVms(const VmDeviceMap& vms, host::HostAgent& agent) {
  for (auto old_vm = vms_.begin(); old_vm != vms_.end();) {
    const auto new_vm = vms.find(old_vm->first);
    if (new_vm != vms.end() && new_vm->second.device == old_vm->second.device) {
      ++old_vm;
      continue;
    }
    RETURN_IF_ERROR(agent.DetachVm(old_vm->first));
    worker_.RemoveDevice(*old_vm->second.device);
    old_vm = vms_.erase(old_vm);
  }
  for (const auto& [id, vm] : vms) {
    const auto old_vm = vms_.find(id);
    const bool is_connected = old_vm != vms_.end();
    if (is_connected && old_vm->second.config == vm.config) continue;
    RETURN_IF_ERROR(agent.AttachVm(vm.config.attachment));
    vms_[id] = vm;
    if (!is_connected) RETURN_IF_ERROR(ConnectDevice(id, *vm.device, agent));
  }
  return absl::OkStatus();
}

absl::Status VmSwitch::ConnectDevice(VmId id, io::TunDevice& device, host::HostAgent& agent) {
  const auto receive_packets = [id, &agent](Time now, std::span<const Bytes> packets) {
    agent.ReceiveFromVm(now, id, packets);
  };
  const auto try_receive_large_packet = [id, &agent](Time now, const packet::LargePacket& packet) {
    return agent.TryReceiveLargeFromVm(now, id, packet);
  };
  const auto report_failure = [this, id](const absl::Status& error) {
    events_.ReportEvent({Event::Severity::kError, "vm_device_failed",
                         fmt::format("VM {}: {}; reload to create the device again", ToNumber(id),
                                     std::string(error.message()))});
  };
  connection_memory_.TrackReads(id, device);
  return worker_.AddDevice(device, {receive_packets, try_receive_large_packet, report_failure});
}

void VmSwitch::WritePacket(VmId vm, Bytes packet) { vms_.at(vm).device->WritePacket(packet); }

}  // namespace shardnat::server
