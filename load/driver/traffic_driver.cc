#include "load/driver/traffic_driver.h"

#include <algorithm>
#include <numeric>

#include "base/status.h"
#include "load/driver/heap_reserve.h"
#include "load/driver/thread_priority.h"
#include "os/network_namespace.h"
#include "os/parallel.h"

namespace shardnat::load {
namespace {

// Above this MTU, veth runs no XDP program.
constexpr size_t kMaxXdpMtu = 3500;

// A VM id is never reused, so each run takes a new random block of them.
uint64_t DrawFirstVmId() {
  constexpr uint64_t kBlockMask = 0x3fff'ffff'0000'0000;
  constexpr uint64_t kSimulatedVmBit = uint64_t{1} << 62;
  return kSimulatedVmBit | (Random::CreateFromEntropy()() & kBlockMask);
}

}  // namespace

absl::StatusOr<std::unique_ptr<TrafficDriver>> TrafficDriver::Create(
    const Workload& workload, uint64_t seed, const FabricAccess& fabric, const TrafficShare& share,
    const std::vector<Ipv4Prefix>& public_prefixes) {
  std::unique_ptr<TrafficDriver> driver(new TrafficDriver(CreatePopulation(workload, seed)));
  const std::span<const int> all_counts = share.thread_counts;
  const std::span<const int> earlier_counts = all_counts.first(share.part_index);
  const int thread_count = all_counts[share.part_index];
  if (thread_count == 0) return driver;
  driver->fabric_ = fabric;

  const auto count_generating_parts = [](std::span<const int> counts) {
    return counts.size() - std::count(counts.begin(), counts.end(), 0);
  };
  ASSIGN_OR_RETURN(driver->internet_,
                   CreateInternet(workload, seed, count_generating_parts(earlier_counts),
                                  count_generating_parts(all_counts)));
  const std::vector<std::vector<uint32_t>> host_groups =
      DivideHosts(driver->population_, all_counts);
  const int first_id = std::accumulate(earlier_counts.begin(), earlier_counts.end(), 0);
  const uint64_t first_vm_id = DrawFirstVmId();
  if (const auto& directory = share.host_state_directory) {
    const HostProcesses::Config config{driver->fabric_,
                                       driver->population_,
                                       first_vm_id,
                                       workload.topology.map_propagation,
                                       *directory / fmt::format("part-{}-hosts", share.part_index),
                                       *directory / "logs"};
    RETURN_IF_ERROR(
        driver->StartHostProcesses(config, std::span(host_groups).subspan(first_id, thread_count)));
  }
  RETURN_IF_ERROR(driver->OpenDevices(first_id, thread_count));
  const auto create_threads = [&] {
    for (int id = first_id; id < first_id + thread_count; ++id) {
      GeneratorConfig config{workload,       driver->population_,       driver->internet_,
                             seed,           static_cast<uint16_t>(id), host_groups[id],
                             public_prefixes};
      const VmNetwork* vm_network =
          driver->host_processes_ ? driver->vm_networks_[id - first_id].get() : nullptr;
      ASSIGN_OR_RETURN(
          auto thread,
          TrafficThread::Create(std::move(config), driver->fabric_, first_vm_id, driver->threads_,
                                {driver->server_device_->GetQueue(id - first_id), vm_network,
                                 driver->capture_.get()}));
      driver->threads_.push_back(std::move(thread));
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(os::RunInNetworkNamespace(fabric.network_namespace, create_threads));
  RaiseSessionPriority(thread_count);
  for (const auto& thread : driver->threads_) thread->Start();
  for (size_t index = 0; index < share.cpus.size(); ++index) {
    const auto pin_thread = [&] { return driver->threads_[index]->TakeCpu(share.cpus[index]); };
    RETURN_IF_ERROR(driver->threads_[index]->CallOnThread(pin_thread));
  }
  const size_t heap_bytes =
      share.heap_bytes / std::accumulate(all_counts.begin(), all_counts.end(), 0);
  RETURN_IF_ERROR(os::RunInParallel(thread_count, [&](size_t index) {
    return driver->threads_[index]->CallOnThread([heap_bytes] {
      ReserveHeap(heap_bytes);
      return absl::OkStatus();
    });
  }));
  if (!driver->host_processes_)
    RETURN_IF_ERROR(driver->StartAgents(std::span(host_groups).subspan(first_id, thread_count),
                                        public_prefixes.size()));
  return driver;
}

absl::StatusOr<std::vector<tunnel::AttachmentToken>> TrafficDriver::ListAttachments() {
  if (host_processes_) return host_processes_->GetAttachments();
  std::vector<int> hosts(population_.hosts.size());
  std::iota(hosts.begin(), hosts.end(), 0);
  std::vector<tunnel::AttachmentToken> tokens;
  RETURN_IF_ERROR(ApplyToHosts(hosts, [&](const SimulatedHost& host) {
    std::ranges::copy(host.GetAttachments(), std::back_inserter(tokens));
    return absl::OkStatus();
  }));
  return tokens;
}

absl::Status TrafficDriver::CheckReadiness() {
  if (host_processes_) RETURN_IF_ERROR(host_processes_->CheckReadiness());
  return CallOnEachThread([](TrafficThread& thread) {
    if (thread.CheckReadiness()) return absl::OkStatus();
    return absl::UnavailableError("the simulated hosts have not reached every router");
  });
}

absl::Status TrafficDriver::StartTraffic(Time run_start) {
  return CallOnEachThread([run_start](TrafficThread& thread) {
    thread.SetRunStart(run_start);
    return absl::OkStatus();
  });
}

absl::StatusOr<TrafficProgress> TrafficDriver::GetProgress() {
  TrafficProgress progress;
  RETURN_IF_ERROR(CallOnEachThread([&](TrafficThread& thread) {
    progress += thread.GetGenerator().GetProgress();
    return absl::OkStatus();
  }));
  return progress;
}

absl::Status TrafficDriver::CloseFlows(const std::vector<Ipv4Prefix>& prefixes, Interval interval) {
  return CallOnEachThread([&](TrafficThread& thread) {
    thread.GetGenerator().CloseFlows(prefixes, interval);
    return absl::OkStatus();
  });
}

absl::Status TrafficDriver::ApplyToHosts(
    std::span<const int> hosts, const std::function<absl::Status(SimulatedHost&)>& action) {
  return CallOnEachThread([&](TrafficThread& thread) {
    for (const int index : hosts) {
      if (SimulatedHost* host = thread.FindHost(index)) RETURN_IF_ERROR(action(*host));
    }
    return absl::OkStatus();
  });
}

std::map<uint32_t, os::ProcessIdentity> TrafficDriver::GetHostProcesses() const {
  if (!host_processes_) return {};
  return host_processes_->GetProcesses();
}

RunRecord TrafficDriver::FinishRecord() {
  StopThreads();
  RunRecord record;
  for (const auto& thread : threads_) MergeRecord(thread->FinishRecord(), record);
  threads_.clear();
  if (const uint64_t count = server_device_ ? server_device_->ReadDropCount().value_or(0) : 0) {
    record.harness_problems.push_back(fmt::format("the servers' device dropped {} packets", count));
  }
  if (host_processes_) record.AddGatewayCounters("host", host_processes_->ReadDropCounters());
  return record;
}

absl::Status TrafficDriver::StartHostProcesses(HostProcesses::Config config,
                                               std::span<const std::vector<uint32_t>> host_groups) {
  for (const std::vector<uint32_t>& hosts : host_groups) {
    std::vector<uint32_t> vms;
    for (const uint32_t host : hosts)
      std::ranges::copy(population_.hosts[host].vms, std::back_inserter(vms));
    ASSIGN_OR_RETURN(vm_networks_.emplace_back(), VmNetwork::Create(vms));
  }
  HostProcesses& processes = host_processes_.emplace(std::move(config));
  for (size_t group = 0; group < host_groups.size(); ++group) {
    for (const uint32_t host : host_groups[group])
      RETURN_IF_ERROR(processes.StartHost(host, *vm_networks_[group]));
  }
  return absl::OkStatus();
}

// Each agent announces its VMs to every slice. They start in turn, as those of a real fleet do.
absl::Status TrafficDriver::StartAgents(std::span<const std::vector<uint32_t>> host_groups,
                                        size_t slice_count) {
  constexpr Duration kTimePerAnnouncement = 150us;
  const size_t vms_per_host = population_.vms.size() / population_.hosts.size();
  for (size_t turn = 0;; ++turn) {
    std::vector<int> hosts;
    for (const std::vector<uint32_t>& group : host_groups) {
      if (turn < group.size()) hosts.push_back(static_cast<int>(group[turn]));
    }
    if (hosts.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(ApplyToHosts(hosts, &SimulatedHost::StartAgent));
    std::this_thread::sleep_for(vms_per_host * slice_count * kTimePerAnnouncement);
  }
}

absl::Status TrafficDriver::OpenDevices(int first_generator, int thread_count) {
  ASSIGN_OR_RETURN(server_device_, ServerDevice::Create(fabric_.underlay.server_namespace,
                                                        internet_.prefix, thread_count));
  if (fabric_.link.underlay_mtu > kMaxXdpMtu) return absl::OkStatus();
  ASSIGN_OR_RETURN(capture_,
                   PacketCapture::Create(fabric_, internet_.prefix, first_generator, thread_count));
  return absl::OkStatus();
}

absl::Status TrafficDriver::CallOnEachThread(
    const std::function<absl::Status(TrafficThread&)>& task) {
  for (const auto& thread : threads_) {
    RETURN_IF_ERROR(thread->CallOnThread([&] { return task(*thread); }));
  }
  return absl::OkStatus();
}

void TrafficDriver::StopThreads() {
  for (const auto& thread : threads_) thread->Stop();
}

}  // namespace shardnat::load
