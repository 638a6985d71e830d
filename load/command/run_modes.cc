#include "load/command/run_modes.h"

#include <fcntl.h>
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
#include "load/deployment/part_deployment.h"
#include "load/record/record_file.h"
#include "os/deferred_interrupts.h"
#include "os/file.h"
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
absl::StatusOr<Execution> ExecuteLocally(Workload& workload, uint64_t seed,
                                         const LoadOptions& options, const path& state_directory) {
  const os::DeferredInterrupts interrupts;
  RaiseDescriptorLimit();
  CpuPartition cpus;
  const ThreadCounts counts = ChooseThreadCounts(workload, cpus.GetCpuCount());
  cluster::ClusterOptions cluster_options{
      .etcd_member_count = options.etcd_member_count,
      .shard_worker_count = options.shard_worker_count.value_or(counts.per_shard),
      .settings = options.node_settings};
  const int thread_count = options.generator_thread_count.value_or(counts.generator);
  TrafficShare share{.thread_counts = {thread_count},
                     .cpus = cpus.ReserveGeneratorCpus(thread_count),
                     .heap_bytes = EstimateHeapBytes(workload)};
  if (options.has_host_processes) share.host_state_directory = state_directory;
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
    if (!share.cpus.empty() && std::ranges::none_of(options.node_settings, sets_cpus)) {
      std::ranges::move(cpus.ReserveWorkerCpus(workload.topology, cluster_options),
                        std::back_inserter(cluster_options.settings));
    }
    ASSIGN_OR_RETURN(deployment, CreateLocalDeployment(workload, state_directory, cluster_options));
  }
  return ExecuteWorkload(
      workload, *deployment,
      {.seed = seed, .share = share, .report_progress = PrintProgress, .is_interrupted = [&] {
         return interrupts.IsPending();
       }});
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

absl::StatusOr<uint64_t> HashWorkload(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::Document document, config::LoadDocument(source));
  RandomStream hash;
  for (const auto& [key, value] : document) {
    hash = hash.DeriveStream(key);
    for (const std::string& item : value.items) hash = hash.DeriveStream(item);
  }
  return hash.DrawBits();
}

absl::Status ValidateForParts(const Workload& workload) {
  for (const WorkloadEvent& event : workload.events) {
    const std::vector<Selector> selectors = event.GetSelectors();
    const auto is_busiest = [](const Selector& selector) {
      return selector.base == Selector::Base::kBusiestShard;
    };
    if (event.action == Action::kRollingRestart ||
        std::any_of(selectors.begin(), selectors.end(), is_busiest)) {
      return MakeInvalidArgument(
          "events[{}]: busiest_shard and rolling_restart need a run on one machine, because the "
          "parts of a run do not communicate",
          event.file_index);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<RunResult> RunLocally(const Workload& workload, const Variant& variant,
                                     const LoadOptions& options, const cli::Context& context) {
  RunResult result{variant};
  ASSIGN_OR_RETURN(result.workload, ApplyVariant(workload, variant));
  absl::StatusOr<Execution> execution;
  if (context.is_state_directory_explicit) {
    execution = ExecuteLocally(result.workload, variant.seed, options, context.state_directory);
  } else {
    const os::DeferredInterrupts interrupts;
    ASSIGN_OR_RETURN(const path state_directory, CreateTemporaryDirectory());
    execution = ExecuteLocally(result.workload, variant.seed, options, state_directory);
    CollectLogs(state_directory, options.GetReportPath(fmt::format("-seed-{}-logs", variant.seed)));
  }
  RETURN_IF_ERROR(execution.status());
  PrintProgress(fmt::format("checking {} flows", execution->record.flows.size()));
  result.verdict = CheckRun(result.workload, execution->record, variant.tier);
  result.start_time = FormatCalendarTime(execution->start_time);
  return result;
}

absl::Status RunPart(const Workload& workload, const Variant& variant, const LoadOptions& options,
                     const cli::Context& context) {
  // Other parts still query this part's nodes just after the end of the run.
  constexpr Duration kLingerTime = 3s;
  ASSIGN_OR_RETURN(const Workload run_workload, ApplyVariant(workload, variant));
  RETURN_IF_ERROR(ValidateForParts(run_workload));
  ASSIGN_OR_RETURN(const Layout layout, LoadLayout(options.layout_path));
  ASSIGN_OR_RETURN(const uint64_t workload_hash, HashWorkload(options.workload));
  // Fails now, rather than after the run, if the record cannot be written.
  RETURN_IF_ERROR(os::OpenFile(options.record_path, O_WRONLY | O_CREAT).status());

  const os::DeferredInterrupts interrupts;
  RaiseDescriptorLimit();
  ExecutionOptions execution_options{
      .seed = variant.seed,
      .share = {.part_index = options.part_index, .heap_bytes = EstimateHeapBytes(run_workload)},
      .start_time = absl::FromUnixSeconds(options.start_unix_s),
      .report_progress = PrintProgress,
      .is_interrupted = [&] { return interrupts.IsPending(); }};
  for (const LayoutPart& part : layout.parts)
    execution_options.share.thread_counts.push_back(part.thread_count);
  ASSIGN_OR_RETURN(
      const std::unique_ptr<Deployment> deployment,
      StartPartDeployment(run_workload, layout, options.part_index, context.state_directory));
  if (options.has_host_processes)
    execution_options.share.host_state_directory = context.state_directory;
  execution_options.share.routers = layout.parts[options.part_index].routers;
  ASSIGN_OR_RETURN(const Execution execution,
                   ExecuteWorkload(run_workload, *deployment, execution_options));
  std::this_thread::sleep_for(kLingerTime);
  const RunIdentity run{workload_hash, variant, options.start_unix_s, layout.parts.size()};
  RETURN_IF_ERROR(SaveRecord(options.record_path, run, options.part_index, execution.record));
  const size_t flow_count = execution.record.flows.size();
  context.PrintResult(
      {{"record", options.record_path.native()}, {"flow_count", flow_count}},
      fmt::format("saved {} flows in {}", flow_count, options.record_path.native()));
  return absl::OkStatus();
}

absl::StatusOr<RunResult> MergeParts(const Workload& workload, const LoadOptions& options) {
  ASSIGN_OR_RETURN(const MergedRecord merged, LoadAndMergeRecords(options.merged_paths));
  ASSIGN_OR_RETURN(const uint64_t workload_hash, HashWorkload(options.workload));
  if (workload_hash != merged.run.workload_hash) {
    return MakeInvalidArgument(
        "the records are from another workload than {}, or from other --override values",
        options.workload.path.native());
  }
  RunResult result{merged.run.variant};
  ASSIGN_OR_RETURN(result.workload, ApplyVariant(workload, result.variant));
  RETURN_IF_ERROR(ValidateRecord(merged.record, result.workload));
  PrintProgress(fmt::format("checking {} flows", merged.record.flows.size()));
  result.verdict = CheckRun(result.workload, merged.record, result.variant.tier,
                            std::chrono::ceil<Micros>(options.clock_error));
  result.start_time = FormatCalendarTime(absl::FromUnixSeconds(merged.run.start_unix_s));
  return result;
}

}  // namespace shardnat::load
