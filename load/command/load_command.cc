#include "load/command/load_command.h"

#include <fmt/format.h>

#include "admin/json.h"
#include "config/toml_reader.h"
#include "load/command/own_session.h"
#include "load/command/run_modes.h"
#include "load/command/sizing.h"
#include "load/driver/heap_reserve.h"
#include "load/report/reports.h"
#include "load/report/sections.h"
#include "load/workload/table_reader.h"
#include "load/workload/workload_file.h"
#include "os/file.h"

namespace shardnat::load {
namespace {

constexpr int kInvalidRunExitCode = 3;
constexpr int kMaxThreadCount = 64;

absl::StatusOr<Tier> ParseTier(std::string_view text) {
  return ParseChoice<Tier>(text, kTierNames);
}

absl::StatusOr<uint64_t> ParseSeed(std::string_view text) {
  return config::MakeNumberParser<uint64_t>()(text);
}

absl::StatusOr<int> ParseThreadCount(std::string_view text) {
  return config::MakeNumberParser(1, kMaxThreadCount)(text);
}

absl::Status DescribeWorkload(const Workload& file, const Variant& variant,
                              const cli::Context& context) {
  ASSIGN_OR_RETURN(const Workload workload, ApplyVariant(file, variant));
  const double seconds = ToSeconds(workload.phases.GetEnd());
  const double packet_rate = std::round(EstimatePacketsPerSecond(workload));
  context.PrintResult(
      {{"workload", workload.name},
       {"shard_count", workload.topology.shard_count},
       {"spare_shard_count", workload.topology.spare_shard_count},
       {"router_count", workload.topology.router_count},
       {"event_count", workload.events.size()},
       {"measure_start_s", ToSeconds(workload.phases.GetMeasureInterval().begin)},
       {"duration_s", seconds},
       {"packets_per_s", packet_rate}},
      fmt::format("{}: {} shards, {} events, {} s for each seed, about {} packets/s", workload.name,
                  workload.topology.shard_count, workload.events.size(), seconds,
                  FormatValue(packet_rate)));
  return absl::OkStatus();
}

absl::Status ReportResults(const Summary& summary, const LoadOptions& options,
                           const cli::Context& context) {
  nlohmann::json json = BuildJsonReport(summary);
  const std::filesystem::path html_path = options.GetReportPath(".html");
  absl::Status status = os::WriteFileAtomically(html_path, FormatHtmlReport(summary));
  status.Update(
      os::WriteFileAtomically(options.GetReportPath(".json"), admin::FormatJson(json) + "\n"));
  if (status.ok()) fmt::print(stderr, "wrote {} and its .json\n", html_path.native());
  for (nlohmann::json& run : json["runs"]) run.erase("timeline");
  context.PrintResult(json, FormatTextReport(summary));
  RETURN_IF_ERROR(status);
  if (!summary.failed_bounds.empty()) {
    return MakeFailedPrecondition(
        "failed bounds: {}",
        fmt::join(json["failed_bounds"].get<std::vector<std::string>>(), ", "));
  }
  if (!summary.IsValid()) throw CLI::RuntimeError(kInvalidRunExitCode);
  return absl::OkStatus();
}

absl::Status ValidateForHostProcesses(const Workload& workload) {
  for (const WorkloadEvent& event : workload.events) {
    if (std::ranges::count(event.GetSelectors(), Selector::Base::kHosts, &Selector::base) != 0) {
      return MakeInvalidArgument("events[{}]: with --host-processes, no event can select hosts",
                                 event.file_index);
    }
  }
  return absl::OkStatus();
}

absl::Status RunLoadCommand(const LoadOptions& options, const cli::Context& context) {
  ASSIGN_OR_RETURN(const Workload workload, LoadWorkload(options.workload));
  if (options.has_host_processes) RETURN_IF_ERROR(ValidateForHostProcesses(workload));
  const std::vector<uint64_t> seeds = options.seed ? std::vector{*options.seed} : workload.seeds;
  Variant variant = options.variant;
  variant.seed = seeds.front();
  if (options.is_full_size) variant.scale = workload.full_size.shard;
  if (options.is_check_only) return DescribeWorkload(workload, variant, context);
  RETURN_IF_ERROR(ContinueInOwnSession());
  ConfigureHeap();
  RETURN_IF_ERROR(os::CreateDirectories(options.report_directory));
  std::vector<RunResult> runs;
  for (const uint64_t seed : seeds) {
    variant.seed = seed;
    ASSIGN_OR_RETURN(runs.emplace_back(), RunSeed(workload, variant, options, context));
  }
  if (options.part_index != 0) return absl::OkStatus();
  return ReportResults(SummarizeRuns(std::move(runs)), options, context);
}

void AddWorkloadOptions(CLI::App& command, LoadOptions& options) {
  command.add_option("WORKLOAD", options.workload.path, "Workload file (TOML)")->required();
  cli::AddParsedOption(command, "--seed", options.seed, ParseSeed,
                       "Run only this seed [the file's seeds]")
      ->type_name("N");
  cli::AddParsedOption(command, "--tier", options.variant.tier, ParseTier,
                       "Events and bounds to include [target]")
      ->type_name("brief|strict|target");
  CLI::Option* scale = command.add_option("--scale", options.variant.scale,
                                          "Size, from 1 to the file's full_size.shard_factor [1]");
  command.add_flag("--full-size", options.is_full_size, "Apply all of the file's [full_size]")
      ->excludes(scale);
  command.add_option("--load-fraction", options.variant.load_fraction,
                     "Multiply the arrival rates by this fraction [1]");
  command.add_option("--override", options.workload.overrides, "Change a key of the workload file")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_flag("--host-processes", options.has_host_processes,
                   "Run each host agent as a process, with a TUN device for each VM");
  command.add_flag("--trace", options.writes_trace,
                   "Also write the measurements that scripts/load-breakdown reads");
  command.add_flag("--check", options.is_check_only, "Only validate the workload file");
  command.add_option("--report-dir", options.report_directory,
                     "Directory of the HTML and JSON reports and the logs [load-reports]");
}

void AddClusterOptions(CLI::App& command, LoadOptions& options) {
  cli::AddParsedOption(command, "--shard-workers", options.shard_worker_count, ParseThreadCount,
                       "Threads of each shard [by load]")
      ->type_name("N");
  command.add_option("--set", options.node_settings, "Change a setting of the cluster's nodes")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.option_defaults()->group("On one machine");
  cli::AddParsedOption(command, "--threads", options.generator_thread_count, ParseThreadCount,
                       "Threads that generate load [by load]")
      ->type_name("N");
  command.add_option("--etcd-members", options.etcd_member_count, "1, 3 or 5 [1]");
  command.option_defaults()->group("On several machines");
  CLI::Option* layout =
      command.add_option("--layout", options.layout_path, "Run one part of this layout file")
          ->excludes("--threads", "--etcd-members");
  layout->needs(command
                    .add_option("--part", options.part_index,
                                "Index of this machine's part; part 0 writes the report")
                    ->needs(layout));
}

}  // namespace

void AddLoadCommand(CLI::App& root) {
  const auto options = std::make_shared<LoadOptions>();
  CLI::App& command = cli::AddCommand(
      root, "load", "Drive a cluster with a workload and its faults, and check the promises",
      [options](const cli::Context& context) { return RunLoadCommand(*options, context); });
  AddWorkloadOptions(command, *options);
  AddClusterOptions(command, *options);
}

}  // namespace shardnat::load
