#include "server/device_drop_counter.h"

#include "io/network_interface.h"
#include "os/network_namespace.h"

namespace shardnat::server {

void DeviceDropCounter::SetDevices(const VmDeviceMap& devices) {
  const std::lock_guard lock(mutex_);
  UpdateCounts();
  const auto old_counts = std::exchange(counts_, {});
  for (const auto& [id, vm] : devices) {
    const auto& [name, network_namespace] =
        std::tie(vm.config.device.name, vm.config.device.network_namespace);
    const auto old = old_counts.find(network_namespace);
    const bool is_known = old != old_counts.end() && old->second.contains(name);
    // The first read of a new device adds nothing.
    counts_[network_namespace][name] = is_known ? old->second.at(name) : UINT64_MAX;
  }
  UpdateCounts();
}

uint64_t DeviceDropCounter::ReadTotal() {
  const std::lock_guard lock(mutex_);
  UpdateCounts();
  return total_;
}

void DeviceDropCounter::UpdateCounts() {
  for (auto& [network_namespace, counts] : counts_) {
    // One VM's deleted namespace must not affect the rest.
    os::RunInNetworkNamespace(network_namespace, [this, &last_counts = counts] {
      for (const auto& [name, count] : io::ReadTransmitDropCounts()) {
        const auto last = last_counts.find(name);
        if (last == last_counts.end()) continue;
        total_ += count - std::min(count, std::exchange(last->second, count));
      }
      return absl::OkStatus();
    }).IgnoreError();
  }
}

}  // namespace shardnat::server
