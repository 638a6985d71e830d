#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "io/link_monitor.h"
#include "server/arp_schedule.h"
#include "server/vm_devices.h"

namespace shardnat::server {

// Keeps the devices and filters in the kernel equal to a host's attachments, whatever other tools
// do to them. A VM without a device stays attached, because it may be migrating.
class VmDeviceManager {
 public:
  struct Options {
    HostId host{};
    size_t mtu = 0;  // Of new TUN devices.
    Ipv4Address underlay_address;
    // As CoreServer::RunOnWorker().
    std::function<absl::Status(const std::function<void(host::HostAgent&, Time)>&)> run_on_worker;
    // Gets a description of what was restored.
    std::function<void(std::string)> report_repair;
  };

  // The references must outlive the object.
  VmDeviceManager(Options options, io::LinkMonitor monitor, host::KernelDataPath& data_path,
                  EventSink& events)
      : options_(std::move(options)),
        monitor_(std::move(monitor)),
        data_path_(data_path),
        events_(events),
        switch_(data_path) {}

  // These two start it, before the worker runs. The first only fills the tables. The second gives
  // the programs to the devices, and replaces an earlier agent's on detached ones.
  absl::Status LoadVms(const std::vector<config::VmConfig>& vms, host::HostAgent& agent);
  void ConnectDevices();

  // These two are thread-safe.
  // Makes `vms` the attached set. Only a VM in `required_vms` fails the call if its device cannot
  // be opened: one VM's deleted namespace must not affect the rest. It deletes the device of
  // `deleted_vm` if an agent has created that.
  absl::Status ApplyVms(const std::vector<config::VmConfig>& vms,
                        const std::set<VmId>& required_vms,
                        std::optional<VmId> deleted_vm = std::nullopt);
  // Checks the devices that have changed, and the others in turn. Call it periodically.
  void RunMaintenance(Time now);

  // For the worker's thread.
  bool HasDevice(VmId vm) const { return switch_.HasDevice(vm); }

 private:
  using DeviceUsers = std::map<uint32_t, VmId>;  // By interface index.

  absl::StatusOr<VmDeviceMap> OpenDevices(const std::vector<config::VmConfig>& vms,
                                          const std::set<VmId>& required_vms);
  // The device that `vm` already has, also from an earlier agent.
  std::optional<VmDevice> FindCurrentDevice(const config::VmConfig& vm) const;
  // Opens the device by its name, and adds it to `users`.
  absl::StatusOr<VmDevice> OpenDevice(const config::VmConfig& vm, bool is_required,
                                      DeviceUsers& users) const;
  absl::Status CommitDevices(VmDeviceMap devices, std::optional<VmId> deleted_vm);
  std::set<VmId> SelectVmsToCheck(Time now, const io::LinkChanges& changes);
  // These return the VM's device afterwards.
  absl::StatusOr<VmDevice> RepairTapDevice(const VmDevice& device, bool is_deleted,
                                           DeviceUsers& users) const;
  absl::StatusOr<VmDevice> RepairTunDevice(VmDevice device) const;
  absl::Status RestoreFilter(const VmDevice& device) const;
  void ReportRepair(const VmDevice& device, std::string_view description) const;
  void ReportError(const absl::Status& status) const;

  const Options options_;
  io::LinkMonitor monitor_;
  host::KernelDataPath& data_path_;
  EventSink& events_;
  VmSwitch switch_;
  std::mutex mutex_;  // Guards the rest, and `monitor_`.
  bool is_connected_ = false;
  VmDeviceMap devices_;
  std::map<VmId, ArpSchedule> arp_schedules_;
  Time next_scan_time_;
  VmId last_scanned_vm_{};
};

}  // namespace shardnat::server
