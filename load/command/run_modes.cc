#include "load/command/run_modes.h"

#include <fmt/ranges.h>
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>

#include "absl/strings/match.h"
#include "base/calendar_time.h"
#include "base/status.h"
#include "cluster/manifest.h"
#include "config/document.h"
#include "load/checker/checker.h"
#include "load/command/cpu_partition.h"
#include "load/command/execution.h"
#include "load/command/sizing.h"
#include "load/deployment/local_deployment.h"
#include "load/deployment/part_network.h"
#include "os/deferred_interrupts.h"
#include "os/system_error.h"

namespace shardnat::load {
namespace {

using std::filesystem::path;

// Unlike fmt::print(), does not throw if the output is closed.
void PrintProgress(const std::string& line) { std::fputs((line + "\n").c_str(), stderr); }

// Every simulated host has a socket.
void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

absl::StatusOr<path> CreateTemporaryDirectory() {
  std::string name = std::filesystem::temp_directory_path() / "shardnat-load-XXXXXX";
  RETURN_IF_ERROR(
      os::CheckSystemCall(mkdtemp(name.data()) != nullptr ? 0 : -1, "cannot create {}", name));
  return path(name);
}

bool HasRunningCluster(const path& state_directory) {
  const absl::StatusOr<cluster::Manifest> manifest = cluster::LoadManifest(state_directory);
  return manifest.ok() &&
         std::any_of(manifest->machines.begin(), manifest->machines.end(),
                     [](const auto& machine) { return os::IsAlive(machine.process); });
}

// Adapts `workload` to a running cluster that has more shards than its topology.
absl::StatusOr<Execution> ExecuteLocally(Workload& workload, ExecutionOptions execution,
                                         const LoadOptions& options, const path& state_directory) {
  const uint64_t seed = execution.seed;
  CpuPartition cpus;
  const ThreadCounts counts = ChooseThreadCounts(workload, cpus.GetCpuCount());
  cluster::ClusterOptions cluster_options{
      .etcd_member_count = options.etcd_member_count,
      .shard_worker_count = options.shard_worker_count.value_or(counts.per_shard),
      .settings = options.node_settings};
  const int thread_count = options.generator_thread_count.value_or(counts.generator);
  execution.share.thread_counts = {thread_count};
  execution.share.cpus = cpus.ReserveGeneratorCpus(thread_count);
  std::unique_ptr<Deployment> deployment;
  if (HasRunningCluster(state_directory)) {
    if (!options.node_settings.empty())
      return MakeInvalidArgument("--set cannot change a running cluster");
    PrintProgress(fmt::format("seed {}: using the cluster in {}, with its own timeouts", seed,
                              state_directory.native()));
    ASSIGN_OR_RETURN(const cluster::Manifest manifest, cluster::LoadManifest(state_directory));
    SetShardCount(std::max(workload.topology.shard_count, manifest.options.shard_count), workload);
    ASSIGN_OR_RETURN(deployment, OpenLocalDeployment(workload, state_directory));
  } else {
    PrintProgress(fmt::format(
        "seed {}: starting a cluster in {}; threads: {} per shard, {} for the load", seed,
        state_directory.native(), cluster_options.shard_worker_count, thread_count));
    const auto sets_cpus = [](const std::string& setting) {
      return absl::StrContains(setting, "process.cpus");
    };
    if (!execution.share.cpus.empty() && std::ranges::none_of(options.node_settings, sets_cpus)) {
      std::ranges::move(cpus.ReserveWorkerCpus(workload.topology, cluster_options),
                        std::back_inserter(cluster_options.settings));
    }
    ASSIGN_OR_RETURN(deployment, CreateLocalDeployment(workload, state_directory, cluster_options));
  }
  return ExecuteWorkload(workload, *deployment, execution);
}

absl::StatusOr<Execution> ExecutePart(const Workload& workload, ExecutionOptions execution,
                                      const LoadOptions& options, const Layout& layout,
                                      const path& state_directory) {
  execution.share.part_index = options.part_index;
  for (const LayoutPart& part : layout.parts)
    execution.share.thread_counts.push_back(part.thread_count);
  ASSIGN_OR_RETURN(
      const std::unique_ptr<Deployment> deployment,
      CreatePartDeployment(workload, state_directory,
                           {.shard_worker_count = options.shard_worker_count.value_or(1),
                            .settings = options.node_settings},
                           layout, execution.parts));
  ASSIGN_OR_RETURN(Execution result, ExecuteWorkload(workload, *deployment, execution));
  // The other parts need this part's nodes until they have detached their VMs.
  RETURN_IF_ERROR(execution.parts.WaitForAllParts());
  return result;
}

// Keeps the nodes' logs beside the report, and removes the rest of a temporary state directory.
void CollectLogs(const path& state_directory, const path& log_directory) {
  using std::filesystem::copy_options;
  std::error_code ignored_error;  // A cluster that failed to start may have no logs.
  std::filesystem::copy(cluster::Manifest{state_directory}.GetLogDirectory(), log_directory,
                        copy_options::recursive | copy_options::overwrite_existing, ignored_error);
  // A cluster that could not be removed keeps the files that `shardnat cluster down` needs.
  if (!cluster::LoadManifest(state_directory).ok())
    std::filesystem::remove_all(state_directory, ignored_error);
}

// Returns a text that differs between two parts if their runs would.
absl::StatusOr<std::string> DescribeRun(const Variant& variant, const LoadOptions& options) {
  RandomStream hash;
  for (const config::Source& source : {options.workload, config::Source{options.layout_path}}) {
    ASSIGN_OR_RETURN(const config::Document document, config::LoadDocument(source));
    for (const auto& [key, value] : document) {
      hash = hash.DeriveStream(key);
      for (const std::string& item : value.items) hash = hash.DeriveStream(item);
    }
  }
  return fmt::format("{} {} {} {} {} {} {}", hash.DrawBits(), variant.seed, ToNumber(variant.tier),
                     variant.scale, variant.load_fraction, options.shard_worker_count.value_or(1),
                     fmt::join(options.node_settings, " "));
}

absl::StatusOr<std::unique_ptr<PartGroup>> JoinParts(const RunResult& run,
                                                     const LoadOptions& options,
                                                     const Layout& layout,
                                                     const std::function<bool()>& is_interrupted) {
  if (options.part_index >= layout.parts.size()) {
    return MakeInvalidArgument("part {} does not exist; the layout has {} parts, numbered from 0",
                               options.part_index, layout.parts.size());
  }
  for (const WorkloadEvent& event : run.workload.events) {
    if (event.action != Action::kRollingRestart) continue;
    return MakeInvalidArgument("events[{}]: rolling_restart needs a run on one machine",
                               event.file_index);
  }
  ASSIGN_OR_RETURN(const std::string description, DescribeRun(run.variant, options));
  PartNetwork::Config config{.index = options.part_index, .is_interrupted = is_interrupted};
  for (const LayoutPart& part : layout.parts) config.endpoints.push_back(part.endpoint);
  ASSIGN_OR_RETURN(std::unique_ptr<PartGroup> parts, PartNetwork::Connect(std::move(config)));
  const std::vector<std::string> descriptions = parts->GatherMessages(description);
  RETURN_IF_ERROR(parts->GetStatus());
  for (size_t part = 0; part < descriptions.size(); ++part) {
    if (descriptions[part] == descriptions[0]) continue;
    return MakeInvalidArgument("part {} has another workload, layout or option than part 0", part);
  }
  return parts;
}

}  // namespace

absl::StatusOr<RunResult> RunSeed(const Workload& workload, const Variant& variant,
                                  const LoadOptions& options, const cli::Context& context) {
  RunResult result{variant};
  ASSIGN_OR_RETURN(result.workload, ApplyVariant(workload, variant));
  RaiseDescriptorLimit();
  std::optional<os::DeferredInterrupts> interrupts(std::in_place);
  const auto is_interrupted = [&] { return interrupts && interrupts->IsPending(); };
  Trace trace;
  if (options.writes_trace) {
    RETURN_IF_ERROR(trace.Open(options.GetReportPath(
        fmt::format("-seed-{}-part-{}.jsonl", variant.seed, options.part_index))));
  }
  std::optional<Layout> layout;
  auto parts = std::make_unique<PartGroup>();
  if (!options.layout_path.empty()) {
    ASSIGN_OR_RETURN(layout, LoadLayout(options.layout_path));
    ASSIGN_OR_RETURN(parts, JoinParts(result, options, *layout, is_interrupted));
  }
  trace.WriteStep("parts connected");
  path state_directory = context.state_directory;
  if (!context.is_state_directory_explicit) {
    ASSIGN_OR_RETURN(state_directory, CreateTemporaryDirectory());
  }
  ExecutionOptions execution_options{.parts = *parts,
                                     .trace = trace,
                                     .seed = variant.seed,
                                     .share = {.heap_bytes = EstimateHeapBytes(result.workload)},
                                     .report_progress = PrintProgress,
                                     .is_interrupted = is_interrupted};
  if (options.has_host_processes) execution_options.share.host_state_directory = state_directory;
  const absl::StatusOr<Execution> execution =
      layout ? ExecutePart(result.workload, execution_options, options, *layout, state_directory)
             : ExecuteLocally(result.workload, execution_options, options, state_directory);
  if (!context.is_state_directory_explicit)
    CollectLogs(state_directory, options.GetReportPath(fmt::format("-seed-{}-logs", variant.seed)));
  interrupts.reset();
  RETURN_IF_ERROR(execution.status());
  trace.WriteStep("nodes stopped");
  PrintProgress(fmt::format("checking {} flows", execution->record.flows.size()));
  result.verdict = CheckRun(result.workload, execution->record, variant.tier,
                            execution->clock_error, *parts, trace);
  trace.WriteStep("flows checked");
  RETURN_IF_ERROR(parts->GetStatus());
  result.start_time = FormatCalendarTime(execution->start_time);
  return result;
}

}  // namespace shardnat::load
