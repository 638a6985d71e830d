#include "server/vm_device_manager.h"

#include "base/status.h"
#include "io/link_lookup.h"
#include "server/tun_bridge.h"

namespace shardnat::server {
namespace {

using host::IngressFilters;
using host::IngressRole;

// No notification comes from a VM's own network namespace.
constexpr Duration kScanInterval = 500ms;
constexpr size_t kScannedVmCount = 128;

}  // namespace

absl::Status VmDeviceManager::LoadVms(const std::vector<config::VmConfig>& vms,
                                      host::HostAgent& agent) {
  ASSIGN_OR_RETURN(devices_, OpenDevices(vms, /*required_vms=*/{}));
  return switch_.SetVms(devices_, agent);
}

void VmDeviceManager::ConnectDevices() {
  for (const auto& [id, device] : devices_) {
    if (device.interface_index == 0) continue;
    const absl::StatusOr<IngressFilters> filters = data_path_.ReadFilters(device.interface_index);
    if (filters.ok() && filters->HasEarlierFilter()) {
      ReportRepair(device, "had an earlier filter, which no longer gets the gateway's frames");
    }
    ReportError(ConnectVmDevice(device, data_path_));
  }
  ReportError(data_path_.ReplaceVmPrograms());
  is_connected_ = true;
}

absl::Status VmDeviceManager::ApplyVms(const std::vector<config::VmConfig>& vms,
                                       const std::set<VmId>& required_vms,
                                       std::optional<VmId> deleted_vm) {
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(VmDeviceMap devices, OpenDevices(vms, required_vms));
  return CommitDevices(std::move(devices), deleted_vm);
}

absl::StatusOr<VmDeviceMap> VmDeviceManager::OpenDevices(const std::vector<config::VmConfig>& vms,
                                                         const std::set<VmId>& required_vms) {
  RETURN_IF_ERROR(config::ValidateVms(options_.host, vms));
  VmDeviceMap devices;
  DeviceUsers users;
  // A VM keeps its device, whichever other VM's name leads there now.
  for (const config::VmConfig& vm : vms) {
    const VmId id = vm.attachment.vm;
    if (vm.device.is_tap && required_vms.contains(id)) continue;
    if (const std::optional<VmDevice> device = FindCurrentDevice(vm)) {
      users[device->interface_index] = id;
      (devices[id] = *device).config = vm;
    }
  }
  for (const config::VmConfig& vm : vms) {
    const VmId id = vm.attachment.vm;
    if (devices.contains(id)) continue;
    const absl::StatusOr<VmDevice> device = OpenDevice(vm, required_vms.contains(id), users);
    if (!device.ok() && required_vms.contains(id)) return device.status();
    ReportError(device.status());
    devices[id] = device.value_or(VmDevice{.config = vm});
  }
  return devices;
}

std::optional<VmDevice> VmDeviceManager::FindCurrentDevice(const config::VmConfig& vm) const {
  if (vm.device.is_tap && !is_connected_) {
    const uint32_t index = data_path_.FindBoundDevice(vm.attachment.vm, vm.device.name);
    if (index == 0 || !HasVmProgram(data_path_, index)) return std::nullopt;
    const absl::StatusOr<VmDevice> device = OpenTapDevice(vm, index, options_.underlay_address);
    return device.ok() ? std::optional(*device) : std::nullopt;
  }
  const auto is_usable = [&](const auto& entry) {
    return entry.second.config.device == vm.device && entry.second.IsCurrent();
  };
  auto entry = devices_.find(vm.attachment.vm);
  // A TUN device can be open only once, so it may pass to another VM.
  if (entry == devices_.end() || !is_usable(*entry)) {
    entry = vm.device.is_tap ? devices_.end() : std::ranges::find_if(devices_, is_usable);
  }
  return entry == devices_.end() ? std::nullopt : std::optional(entry->second);
}

absl::StatusOr<VmDevice> VmDeviceManager::OpenDevice(const config::VmConfig& vm, bool is_required,
                                                     DeviceUsers& users) const {
  ASSIGN_OR_RETURN(VmDevice device, OpenVmDevice(vm, options_.mtu, options_.underlay_address));
  const uint32_t index = device.interface_index;
  if (const auto user = users.find(index); user != users.end()) {
    return MakeInvalidArgument("VM {} and VM {} both use device {}", ToNumber(user->second),
                               ToNumber(vm.attachment.vm), vm.device.name);
  }
  if (vm.device.is_tap) {
    ASSIGN_OR_RETURN(const IngressFilters filters, data_path_.ReadFilters(index));
    if (filters.FindOwnRole() == IngressRole::kUnderlay) {
      return MakeInvalidArgument("{} is an underlay device of the host", vm.device.name);
    }
    // Otherwise no operator is waiting for an answer, and the VM must be confined in any case.
    if (const auto status = is_required ? filters.CheckVmDeviceIsFree() : absl::OkStatus();
        !status.ok()) {
      return MakeInvalidArgument("VM {}: device {} cannot be confined: {}",
                                 ToNumber(vm.attachment.vm), vm.device.name,
                                 std::string(status.message()));
    }
  }
  if (is_connected_) {
    const absl::Status status = ConnectVmDevice(device, data_path_, /*sets_link_up=*/is_required);
    if (!status.ok() && !vm.device.is_tap) DeleteTunBridge(index);
    RETURN_IF_ERROR(status);
  }
  users[index] = vm.attachment.vm;
  return device;
}

absl::Status VmDeviceManager::CommitDevices(VmDeviceMap devices, std::optional<VmId> deleted_vm) {
  absl::Status status;
  RETURN_IF_ERROR(options_.run_on_worker([&](host::HostAgent& agent, Time) {
    status = switch_.SetVms(devices, agent);
    if (!status.ok()) status.Update(switch_.SetVms(devices_, agent));
  }));
  // Closing a device is slow, so it happens here and not on the worker.
  if (status.ok()) std::swap(devices_, devices);
  std::erase_if(arp_schedules_, [&](const auto& entry) { return !devices_.contains(entry.first); });
  std::set<const io::TunDevice*> used_devices = {nullptr};
  for (const auto& [id, device] : devices_) used_devices.insert(device.device.get());
  for (const auto& [id, device] : devices) {
    if (used_devices.contains(device.device.get())) continue;
    if (const absl::Status error = DisconnectTunDevice(device, id == deleted_vm); !error.ok()) {
      events_.ReportEvent(
          {Event::Severity::kWarning, "vm_device_not_deleted", std::string(error.message())});
    }
  }
  return status;
}

void VmDeviceManager::RunMaintenance(Time now) {
  const std::lock_guard lock(mutex_);
  const io::LinkChanges changes = monitor_.ReadChanges();
  DeviceUsers users;
  for (const auto& [id, device] : devices_) {
    if (!changes.deleted.contains(device.interface_index)) users[device.interface_index] = id;
  }
  VmDeviceMap replacements;
  for (const VmId id : SelectVmsToCheck(now, changes)) {
    const VmDevice& device = devices_.at(id);
    const absl::StatusOr<VmDevice> repaired =
        device.config.device.is_tap
            ? RepairTapDevice(device, changes.deleted.contains(device.interface_index), users)
            : RepairTunDevice(device);
    if (repaired.ok() ? repaired->IsSameDevice(device) : device.interface_index == 0) continue;
    ReportError(repaired.status());
    replacements[id] = repaired.value_or(VmDevice{.config = device.config});
  }
  if (!replacements.empty()) {
    replacements.insert(devices_.begin(), devices_.end());
    ReportError(CommitDevices(std::move(replacements), std::nullopt));
  }
  for (const auto& [id, device] : devices_) {
    ArpSchedule& schedule = arp_schedules_[id];
    if (schedule.TakeRequest(now, data_path_.GetMacAddress(id))) {
      data_path_.SendArpRequest(id, /*is_announced=*/schedule.IsStable());
    }
  }
}

std::set<VmId> VmDeviceManager::SelectVmsToCheck(Time now, const io::LinkChanges& changes) {
  std::set<VmId> ids;
  for (const auto& [id, device] : devices_) {
    // Any change may have brought a missing device.
    const bool has_changed = device.interface_index == 0
                                 ? !changes.changed.empty()
                                 : changes.changed.contains(device.interface_index);
    if (has_changed || !changes.is_complete) ids.insert(id);
  }
  if (now < next_scan_time_) return ids;
  next_scan_time_ = now + kScanInterval;
  for (size_t count = std::min(kScannedVmCount, devices_.size()); count > 0; --count) {
    const auto next = devices_.upper_bound(last_scanned_vm_);
    last_scanned_vm_ = (next == devices_.end() ? devices_.begin() : next)->first;
    ids.insert(last_scanned_vm_);
  }
  return ids;
}

absl::StatusOr<VmDevice> VmDeviceManager::RepairTapDevice(const VmDevice& device, bool is_deleted,
                                                          DeviceUsers& users) const {
  if (!is_deleted && device.IsCurrent()) {
    // The other tool may have changed the filters again during the first attempt.
    if (RestoreFilter(device).ok()) return device;
    absl::Status status = RestoreFilter(device);
    if (status.ok()) return device;
    if (!HasVmProgram(data_path_, device.interface_index)) {  // The VM would reach the host.
      io::SetLinkState(device.interface_index, /*is_up=*/false).IgnoreError();
    }
    return status;
  }
  ASSIGN_OR_RETURN(VmDevice new_device, OpenDevice(device.config, /*is_required=*/false, users));
  if (!new_device.IsSameDevice(device)) ReportRepair(device, "was attached anew");
  return new_device;
}

// Only an attach, a reload or a start creates a TUN device, because its namespace may be ending.
absl::StatusOr<VmDevice> VmDeviceManager::RepairTunDevice(VmDevice device) const {
  if (!device.IsCurrent()) {
    return MakeError(absl::StatusCode::kNotFound, "VM {}: device {} no longer exists",
                     ToNumber(device.config.attachment.vm), device.config.device.name);
  }
  const absl::StatusOr<io::Link> bridge = io::FindLink(device.interface_index);
  if (bridge.ok() && bridge->has_carrier && device.HasTunPrograms() && RestoreFilter(device).ok()) {
    return device;
  }
  DeleteTunBridge(device.interface_index);
  ASSIGN_OR_RETURN(device.interface_index, OpenTunBridge(device.config.device, device.tun_index));
  RETURN_IF_ERROR(ConnectVmDevice(device, data_path_));
  ReportRepair(device, "had lost its path to the gateway");
  return device;
}

absl::Status VmDeviceManager::RestoreFilter(const VmDevice& device) const {
  ASSIGN_OR_RETURN(const IngressFilters::Outcome outcome,
                   data_path_.InstallProgram(device.interface_index, IngressRole::kVmDevice));
  if (outcome != IngressFilters::Outcome::kUnchanged) {
    ReportRepair(device, "had lost its filter or had an earlier one, and was not confined");
  }
  return absl::OkStatus();
}

void VmDeviceManager::ReportRepair(const VmDevice& device, std::string_view description) const {
  options_.report_repair(fmt::format("device {} of VM {} {}", device.config.device.name,
                                     ToNumber(device.config.attachment.vm), description));
}

void VmDeviceManager::ReportError(const absl::Status& status) const {
  if (status.ok()) return;
  events_.ReportEvent({Event::Severity::kError, "vm_device_failed", std::string(status.message())});
}

}  // namespace shardnat::server
