#pragma once

#include <map>
#include <mutex>
#include <string>

#include "server/vm_devices.h"

namespace shardnat::server {

// Sums the packets that the kernel could not queue on the VMs' devices since each was added. The
// sum never decreases. Thread-safe, but too slow for a worker.
class DeviceDropCounter {
 public:
  void SetDevices(const VmDeviceMap& devices);
  uint64_t ReadTotal();

 private:
  void UpdateCounts();

  std::mutex mutex_;
  // The kernel's last count, by network namespace and device name.
  std::map<std::string, std::map<std::string, uint64_t>> counts_;
  uint64_t total_ = 0;
};

}  // namespace shardnat::server
