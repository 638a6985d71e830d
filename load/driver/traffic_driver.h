#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "load/driver/host_processes.h"
#include "load/driver/server_device.h"
#include "load/driver/traffic_thread.h"

namespace shardnat::load {

// How the traffic of a run is divided among machines.
struct TrafficShare {
  std::vector<int> thread_counts;  // For each part. A part with no thread generates no traffic.
  size_t part_index = 0;
  std::vector<int> cpus;  // One for each thread of this part. Empty for no pinning.
  size_t heap_bytes = 0;  // That the threads of all parts together touch before the run.
  // If set, each host agent is a process of its own, with its files under this directory.
  std::optional<std::filesystem::path> host_state_directory;
};

// Runs this machine's share of a workload's traffic against a real fabric. The methods between
// StartTraffic() and FinishRecord() are thread-safe.
class TrafficDriver {
 public:
  // Connects the hosts and servers, which send no packet yet. `workload` must
  // outlive the driver.
  static absl::StatusOr<std::unique_ptr<TrafficDriver>> Create(
      const Workload& workload, uint64_t seed, const FabricAccess& fabric,
      const TrafficShare& share, const std::vector<Ipv4Prefix>& public_prefixes);
  ~TrafficDriver() { StopThreads(); }

  // Those of this part's VMs.
  absl::StatusOr<std::vector<tunnel::AttachmentToken>> ListAttachments();
  // Returns kUnavailable until every host is connected.
  absl::Status CheckReadiness();
  absl::Status StartTraffic(Time run_start);

  absl::StatusOr<TrafficProgress> GetProgress();
  absl::Status CloseFlows(const std::vector<Ipv4Prefix>& prefixes, Interval interval);
  // Calls `action`, on the right thread, with each of `hosts` that runs on this machine.
  absl::Status ApplyToHosts(std::span<const int> hosts,
                            const std::function<absl::Status(SimulatedHost&)>& action);

  // By host index. Empty if the host agents run on the generators' threads.
  std::map<uint32_t, os::ProcessIdentity> GetHostProcesses() const;

  RunRecord FinishRecord();

 private:
  explicit TrafficDriver(Population population) : population_(std::move(population)) {}

  // Creates one VmNetwork for each of `host_groups`.
  absl::Status StartHostProcesses(HostProcesses::Config config,
                                  std::span<const std::vector<uint32_t>> host_groups);
  // `host_groups` has the hosts of each thread.
  absl::Status StartAgents(std::span<const std::vector<uint32_t>> host_groups, size_t slice_count);
  absl::Status OpenDevices(int first_generator, int thread_count);
  absl::Status CallOnEachThread(const std::function<absl::Status(TrafficThread&)>& task);
  void StopThreads();

  const Population population_;
  Internet internet_;
  FabricAccess fabric_;
  std::vector<std::unique_ptr<VmNetwork>> vm_networks_;
  std::optional<HostProcesses> host_processes_;
  std::optional<ServerDevice> server_device_;
  std::unique_ptr<PacketCapture> capture_;  // Null if the MTU is too large for XDP.
  TrafficThread::Group threads_;
};

}  // namespace shardnat::load
