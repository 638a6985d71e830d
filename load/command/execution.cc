#include "load/command/execution.h"

#include <fmt/format.h>

#include <future>

#include "absl/cleanup/cleanup.h"
#include "absl/time/clock.h"
#include "base/status.h"
#include "load/command/vm_records.h"
#include "load/faults/event_runner.h"
#include "load/faults/injector.h"
#include "load/faults/machine_trace.h"
#include "load/faults/status_sampler.h"
#include "load/faults/steal_time.h"
#include "load/record/shared_tables.h"
#include "load/report/sections.h"
#include "load/workload/dedicated_addresses.h"
#include "operations/address_actions.h"
#include "operations/shard_actions.h"
#include "os/polling.h"
#include "placement/map_codec.h"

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

// Among many machines, some link is nearly always slow, so the whole cluster is seldom healthy.
absl::Status CheckSlices(const operations::ClusterStatus& status) {
  for (const operations::SliceStatus& slice : status.slices) {
    if (!slice.is_routed || !slice.is_protected) return absl::UnavailableError(slice.problem);
  }
  return status.store_error.empty() ? absl::OkStatus() : absl::UnavailableError(status.store_error);
}

// Traces the number of protected slices until that is all of them.
absl::Status TraceProtection(operations::OperatorClient& client, const ExecutionOptions& options) {
  return WaitUntilReady(options, [&] {
    const operations::ClusterStatus status = client.GetStatus();
    options.trace.WriteRow(
        "protection",
        {{"slice_count", status.slices.size()},
         {"protected_count",
          std::ranges::count(status.slices, true, &operations::SliceStatus::is_protected)}});
    return CheckSlices(status);
  });
}

// Only for the coordinator. Adds the public prefixes to `prefixes`.
absl::Status PrepareGateway(const Workload& workload, Deployment& deployment,
                            const ExecutionOptions& options, std::vector<Ipv4Prefix>& prefixes) {
  operations::OperatorClient& client = deployment.GetOperator();
  RETURN_IF_ERROR(
      WaitUntilReady(options, [&] { return AddInitialShards(workload.topology, deployment); }));
  options.trace.WriteStep("shards added");
  if (options.trace.IsOpen()) RETURN_IF_ERROR(TraceProtection(client, options));
  if (const std::optional<Ipv4Prefix> pool = GetDedicatedPool(workload)) {
    RETURN_IF_ERROR(AddAddresses(client, *pool, store::SliceKind::kDedicatedGroup));
  }
  for (size_t group = 0; group < workload.tenant_groups.size(); ++group) {
    if (workload.tenant_groups[group].is_dedicated) {
      RETURN_IF_ERROR(SetDedicated(client, workload, group, /*is_dedicated=*/true));
    }
    RETURN_IF_ERROR(
        SetSessionCap(client, workload, group, workload.tenant_groups[group].session_cap));
  }
  RETURN_IF_ERROR(SetSessionCap(client, workload, std::nullopt, std::nullopt));
  options.trace.WriteStep("tenants configured");
  return WaitUntilReady(options, [&] {
    const operations::ClusterStatus status = client.GetStatus();
    RETURN_IF_ERROR(options.parts.GetCount() == 1 ? status.CheckHealth() : CheckSlices(status));
    RETURN_IF_ERROR(deployment.CheckBorderRoutes());
    if (status.map_version == 0) return absl::UnavailableError("the cluster has no placement map");
    for (const operations::SliceStatus& slice : status.slices) prefixes.push_back(slice.prefix);
    return absl::OkStatus();
  });
}

// Returns the map that the coordinator reads.
absl::StatusOr<placement::MapPointer> SharePlacementMap(Deployment& deployment,
                                                        const ExecutionOptions& options) {
  std::string encoding;
  if (options.parts.IsCoordinator()) {
    RETURN_IF_ERROR(WaitUntilReady(options, [&]() -> absl::Status {
      ASSIGN_OR_RETURN(const placement::MapPointer map, ReadPlacementMap(deployment.GetOperator()));
      encoding = placement::EncodeMap(*map, placement::MapDetail::kHomesOnly);
      return absl::OkStatus();
    }));
  }
  encoding = options.parts.GatherMessages(encoding).front();
  RETURN_IF_ERROR(options.parts.GetStatus());
  return placement::DecodeMap(encoding);
}

// A flow has the same bucket in all versions of `map`.
void AssignBuckets(const placement::PlacementMap& map, const Population& population,
                   RunRecord& record) {
  for (FlowRecord& flow : record.flows) {
    flow.bucket = map.GetBucket(GetTenantId(flow.tenant), population.vms[flow.vm].address,
                                flow.server_address);
  }
}

// Returns the attachments that this part records. No two parts write one page, so none conflict.
std::vector<tunnel::AttachmentToken> DivideByPage(
    PartGroup& parts, const std::vector<tunnel::AttachmentToken>& tokens) {
  std::vector<std::vector<tunnel::AttachmentToken>> shares(parts.GetCount());
  for (const tunnel::AttachmentToken& token : tokens)
    shares[ToNumber(store::GetVmPageId(token.vm)) % shares.size()].push_back(token);
  return parts.ExchangeRows(std::move(shares));
}

// Returns a time shortly ahead, on this part's clock, that is the same instant in all parts.
Time AgreeOnStartTime(PartGroup& parts, const std::vector<ClockOffset>& offsets) {
  return parts.GatherRows(std::vector{os::ReadClock() + kStartDelay}).front() +
         offsets[parts.GetIndex()].value;
}

// Assumes that each clock drifted steadily between the two measurements.
Micros GetClockError(const std::vector<ClockOffset>& initial,
                     const std::vector<ClockOffset>& final) {
  Duration lowest{};
  Duration highest{};
  for (size_t part = 0; part < initial.size(); ++part) {
    const Duration drift = final[part].value - initial[part].value;
    lowest = std::min({lowest, -initial[part].max_error, drift - final[part].max_error});
    highest = std::max({highest, initial[part].max_error, drift + final[part].max_error});
  }
  return std::chrono::ceil<Micros>(highest - lowest);
}

CounterMap GetIncreases(CounterMap counters, CounterMap initial_counters) {
  for (auto& [name, count] : counters) count -= std::min(count, initial_counters[name]);
  return counters;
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
std::set<int> ListSampledShards(Deployment& deployment, const PartGroup& parts) {
  std::set<int> shards;
  if (parts.IsCoordinator()) {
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
    RETURN_IF_ERROR(context.parts.CheckConnections());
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
                                    const placement::PlacementMap& map,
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
  if (context.trace.IsOpen()) {
    start_task([&] {
      TraceMachine(context);
      return RunRecord();
    });
  }
  if (!hosts.empty()) start_task([&] { return host_processes.SampleProcesses(); });
  if (context.parts.IsCoordinator()) {
    start_task([&] { return SampleRoutes(context); });
    start_task([&] { return SamplePlacements(context, map); });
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
  AssignBuckets(map, CreatePopulation(context.workload, context.seed), record);
  MergeRecord(std::move(observations), record);
  return record;
}

}  // namespace

absl::StatusOr<Execution> ExecuteWorkload(const Workload& workload, Deployment& deployment,
                                          const ExecutionOptions& options) {
  PartGroup& parts = options.parts;
  options.trace.WriteStep("nodes started");
  std::vector<Ipv4Prefix> prefixes;
  if (parts.IsCoordinator())
    RETURN_IF_ERROR(PrepareGateway(workload, deployment, options, prefixes));
  prefixes = parts.GatherRows(prefixes);
  RETURN_IF_ERROR(parts.GetStatus());
  ASSIGN_OR_RETURN(const placement::MapPointer map, SharePlacementMap(deployment, options));
  options.trace.WriteStep("gateway ready");
  ASSIGN_OR_RETURN(const std::unique_ptr<TrafficDriver> traffic,
                   TrafficDriver::Create(workload, options.seed, deployment.GetFabric(),
                                         options.share, prefixes));
  options.trace.WriteStep("agents started");
  ASSIGN_OR_RETURN(std::vector<tunnel::AttachmentToken> attachments, traffic->ListAttachments());
  attachments = DivideByPage(parts, attachments);
  // The workload may end with etcd unavailable.
  const absl::Cleanup detach_vms = [&] {
    RecordDetaches(deployment.GetOperator(), attachments).IgnoreError();
  };
  RETURN_IF_ERROR(RecordAttachments(deployment.GetOperator(), attachments));
  options.trace.WriteStep("VMs recorded");
  RETURN_IF_ERROR(WaitUntilReady(options, [&] { return traffic->CheckReadiness(); }));
  options.trace.WriteStep("hosts ready");
  RETURN_IF_ERROR(parts.WaitForAllParts());
  const std::set<int> sampled_shards = ListSampledShards(deployment, parts);
  ClusterTopology topology;
  if (parts.IsCoordinator()) {
    RETURN_IF_ERROR(WaitUntilReady(options, [&] { return ReadTopology(deployment, topology); }));
  }
  ASSIGN_OR_RETURN(const CounterMap initial_kernel_drops, deployment.ReadKernelDrops());
  ASSIGN_OR_RETURN(const CounterMap initial_overlay_drops, deployment.ReadOverlayDrops());

  const std::vector<ClockOffset> initial_offsets = parts.MeasureClocks();
  RunClock clock(AgreeOnStartTime(parts, initial_offsets));
  RETURN_IF_ERROR(parts.GetStatus());
  Execution execution{absl::Now() - absl::FromChrono(clock.ReadTime())};
  const auto report_with_time = [&](const std::string& text) {
    options.report_progress(fmt::format("[{:5.1f} of {:.0f} s] {}", ToSeconds(clock.ReadTime()),
                                        ToSeconds(workload.phases.GetEnd()), text));
  };
  report_with_time("ready");
  options.trace.WriteRow(
      "phases", {{"prefill_end_s", ToSeconds(workload.phases.prefill)},
                 {"measure_begin_s", ToSeconds(workload.phases.GetMeasureInterval().begin)},
                 {"measure_end_s", ToSeconds(workload.phases.GetMeasureInterval().end)},
                 {"end_s", ToSeconds(workload.phases.GetEnd())}});
  const RunContext context{workload, options.seed, clock,         deployment,
                           parts,    *traffic,     options.trace, report_with_time};
  RunRecord& record = execution.record;
  ASSIGN_OR_RETURN(record, RunPhases(context, clock, sampled_shards, *map, options));
  options.trace.WriteStep("traffic ended");
  record.topology = std::move(topology);
  ASSIGN_OR_RETURN(const CounterMap kernel_drops, deployment.ReadKernelDrops());
  record.AddGatewayCounters("kernel", GetIncreases(kernel_drops, initial_kernel_drops));
  ASSIGN_OR_RETURN(const CounterMap overlay_drops, deployment.ReadOverlayDrops());
  for (const auto& [name, count] : GetIncreases(overlay_drops, initial_overlay_drops)) {
    if (count == 0) continue;
    record.harness_problems.push_back(
        fmt::format("the overlay of part {} lost {} {}", parts.GetIndex(), count, name));
  }
  ShareTables(parts, record);
  execution.clock_error = GetClockError(initial_offsets, parts.MeasureClocks());
  RETURN_IF_ERROR(parts.GetStatus());
  return execution;
}

}  // namespace shardnat::load
