#include "load/command/execution.h"

#include <fmt/format.h>

#include <future>

#include "absl/cleanup/cleanup.h"
#include "absl/time/clock.h"
#include "base/status.h"
#include "load/command/vm_records.h"
#include "load/faults/event_runner.h"
#include "load/faults/injector.h"
#include "load/faults/status_sampler.h"
#include "load/faults/steal_time.h"
#include "load/report/sections.h"
#include "operations/shard_actions.h"
#include "os/polling.h"

namespace shardnat::load {
namespace {

constexpr Duration kSetupTimeout = 2min;
constexpr Duration kSetupPollInterval = 250ms;
// Lets the samplers take their baseline before the first packet.
constexpr Duration kStartDelay = 500ms;
// Lets the last packets arrive, or be refused and counted.
constexpr Micros kSettlingTime = 1500ms;
constexpr Micros kProgressInterval = 5s;
constexpr Micros kInterruptPollInterval = 100ms;

absl::Status WaitUntilReady(const ExecutionOptions& options,
                            const std::function<absl::Status()>& check) {
  return os::RetryWhileUnavailable(kSetupTimeout, kSetupPollInterval, [&] {
    return options.is_interrupted() ? absl::CancelledError("interrupted") : check();
  });
}

// Shards that the parts of a run have just started are not yet members of the cluster.
absl::Status AddInitialShards(const Topology& topology, Deployment& deployment) {
  const operations::ClusterStatus status = deployment.GetOperator().GetStatus();
  if (!status.store_error.empty()) return absl::UnavailableError(status.store_error);
  if (status.map_version > 0) return absl::OkStatus();
  std::vector<ShardId> shards;
  for (int index = 0; index < topology.shard_count; ++index) {
    const operations::ShardStatus* shard =
        status.FindShard(shards.emplace_back(static_cast<ShardId>(index)));
    if (shard == nullptr || !shard->node.IsReachable()) {
      return absl::UnavailableError(ToString(shards.back()) + " is not running");
    }
  }
  return operations::AddShards(deployment.GetOperator(), shards);
}

// Returns the public prefixes.
absl::StatusOr<std::vector<Ipv4Prefix>> PrepareGateway(const Workload& workload,
                                                       Deployment& deployment,
                                                       const ExecutionOptions& options) {
  operations::OperatorClient& client = deployment.GetOperator();
  if (deployment.IsCoordinator()) {
    RETURN_IF_ERROR(
        WaitUntilReady(options, [&] { return AddInitialShards(workload.topology, deployment); }));
    for (size_t group = 0; group < workload.tenant_groups.size(); ++group) {
      RETURN_IF_ERROR(
          SetSessionCap(client, workload, group, workload.tenant_groups[group].session_cap));
    }
    RETURN_IF_ERROR(SetSessionCap(client, workload, std::nullopt, std::nullopt));
  }
  std::vector<Ipv4Prefix> prefixes;
  if (options.share.thread_counts[options.share.part_index] == 0) return prefixes;
  RETURN_IF_ERROR(WaitUntilReady(options, [&] {
    const operations::ClusterStatus status = client.GetStatus();
    RETURN_IF_ERROR(status.CheckHealth());
    if (status.map_version == 0) return absl::UnavailableError("the cluster has no placement map");
    for (const operations::SliceStatus& slice : status.slices) prefixes.push_back(slice.prefix);
    return absl::OkStatus();
  }));
  return prefixes;
}

absl::Status ReadTopology(Deployment& deployment, ClusterTopology& topology) {
  const operations::ClusterStatus status = deployment.GetOperator().GetStatus();
  if (!status.store_error.empty()) return absl::UnavailableError(status.store_error);
  topology.router_count = static_cast<int>(deployment.GetFabric().routers.size());
  for (const operations::ShardStatus& shard : status.shards) {
    if (!shard.is_member || shard.is_draining || !shard.prefix) continue;
    topology.shards.push_back(ToNumber(shard.id));
    topology.public_address_count += shard.prefix->GetAddressCount();
  }
  return absl::OkStatus();
}

// Each part samples its own shards, and the coordinator also those that no part controls.
std::set<int> ListSampledShards(Deployment& deployment) {
  std::set<int> shards;
  if (deployment.IsCoordinator()) {
    for (const operations::ShardStatus& shard : deployment.GetOperator().GetStatus().shards) {
      shards.insert(ToNumber(shard.id));
    }
  }
  for (const Node node : deployment.ListNodes()) {
    if (node.role != Role::kShard) continue;
    shards.erase(node.index);
    if (deployment.ControlsNode(node)) shards.insert(node.index);
  }
  return shards;
}

absl::Status ShowProgressUntilEnd(const RunContext& context, const ExecutionOptions& options) {
  const Phases& phases = context.workload.phases;
  TrafficProgress previous;
  for (Micros time = context.clock.ReadTime() / kInterruptPollInterval * kInterruptPollInterval;
       time < phases.GetEnd() + kSettlingTime; time += kInterruptPollInterval) {
    context.clock.WaitUntil(time);
    if (options.is_interrupted()) return absl::CancelledError("interrupted");
    if (time <= 0s || time % kProgressInterval != 0s) continue;
    ASSIGN_OR_RETURN(TrafficProgress progress, context.traffic.GetProgress());
    int64_t open_count = 0;
    for (const auto& [address, count] : progress.open_flow_counts) open_count += count;
    const auto format_rate = [&](uint64_t TrafficProgress::*field) {
      return FormatValue((progress.*field - previous.*field) / ToSeconds(kProgressInterval));
    };
    context.report_progress(
        fmt::format("{:<7} {:>10} open flows {:>8} new flows/s {:>10} packets/s {:>8} packets lost",
                    phases.GetPhaseName(time - 1us), FormatValue(open_count),
                    format_rate(&TrafficProgress::opened_flow_count),
                    format_rate(&TrafficProgress::delivered_packet_count),
                    FormatValue(progress.lost_packet_count)));
    previous = std::move(progress);
  }
  return absl::OkStatus();
}

absl::StatusOr<RunRecord> RunPhases(const RunContext& context, RunClock& clock,
                                    const std::set<int>& sampled_shards,
                                    const ExecutionOptions& options) {
  RETURN_IF_ERROR(context.traffic.StartTraffic(clock.ToMachineTime(0s)));
  ProcessSupervisor processes(context, context.deployment.GetProcesses());
  std::map<Node, os::ProcessIdentity> hosts;
  for (const auto& [host, process] : context.traffic.GetHostProcesses())
    hosts[{Role::kHost, static_cast<int>(host)}] = process;
  // Sampling thousands of processes must not delay the injection of a fault.
  ProcessSupervisor host_processes(context, hosts);
  std::vector<std::future<RunRecord>> tasks;
  const auto start_task = [&](auto task) { tasks.push_back(std::async(std::launch::async, task)); };
  start_task([&] { return RunEvents(context, processes); });
  start_task([&] { return processes.SampleProcesses(); });
  start_task([&] { return SampleStealTime(context.clock); });
  if (!hosts.empty()) start_task([&] { return host_processes.SampleProcesses(); });
  if (context.deployment.IsCoordinator()) {
    start_task([&] { return SampleRoutes(context); });
    start_task([&] { return CountRouteChanges(context); });
  }
  for (const int shard : sampled_shards)
    start_task([&, shard] { return SampleShard(context, shard); });

  const absl::Status status = ShowProgressUntilEnd(context, options);
  clock.Stop();
  RETURN_IF_ERROR(status);
  RunRecord observations;
  for (std::future<RunRecord>& task : tasks) MergeRecord(task.get(), observations);
  RunRecord record = context.traffic.FinishRecord();
  MergeRecord(std::move(observations), record);
  return record;
}

}  // namespace

absl::StatusOr<Execution> ExecuteWorkload(const Workload& workload, Deployment& deployment,
                                          const ExecutionOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<Ipv4Prefix> prefixes,
                   PrepareGateway(workload, deployment, options));
  ASSIGN_OR_RETURN(const std::unique_ptr<TrafficDriver> traffic,
                   TrafficDriver::Create(workload, options.seed, deployment.GetFabric(),
                                         options.share, prefixes));
  ASSIGN_OR_RETURN(const std::vector<tunnel::AttachmentToken> attachments,
                   traffic->ListAttachments());
  // The workload may end with etcd unavailable.
  const absl::Cleanup detach_vms = [&] {
    RecordDetaches(deployment.GetOperator(), attachments).IgnoreError();
  };
  RETURN_IF_ERROR(RecordAttachments(deployment.GetOperator(), attachments));
  RETURN_IF_ERROR(WaitUntilReady(options, [&] { return traffic->CheckReadiness(); }));
  const std::set<int> sampled_shards = ListSampledShards(deployment);
  ClusterTopology topology;
  if (deployment.IsCoordinator()) {
    RETURN_IF_ERROR(WaitUntilReady(options, [&] { return ReadTopology(deployment, topology); }));
  }

  ASSIGN_OR_RETURN(CounterMap initial_kernel_drops, deployment.ReadKernelDrops());

  Execution execution{options.start_time.value_or(absl::Now() + absl::FromChrono(kStartDelay))};
  const Duration delay = absl::ToChronoNanoseconds(execution.start_time - absl::Now());
  if (delay < 0s) {
    return MakeFailedPrecondition("this part was ready {:.1f} s after the start time",
                                  -ToSeconds(delay));
  }
  RunClock clock(os::ReadClock() + delay);
  const auto report_with_time = [&](const std::string& text) {
    options.report_progress(fmt::format("[{:5.1f} of {:.0f} s] {}", ToSeconds(clock.ReadTime()),
                                        ToSeconds(workload.phases.GetEnd()), text));
  };
  report_with_time("ready");
  const RunContext context{workload, options.seed, clock, deployment, *traffic, report_with_time};
  ASSIGN_OR_RETURN(execution.record, RunPhases(context, clock, sampled_shards, options));
  execution.record.topology = std::move(topology);
  ASSIGN_OR_RETURN(CounterMap kernel_drops, deployment.ReadKernelDrops());
  for (auto& [name, count] : kernel_drops) count -= std::min(count, initial_kernel_drops[name]);
  execution.record.AddGatewayCounters("kernel", kernel_drops);
  return execution;
}

}  // namespace shardnat::load
