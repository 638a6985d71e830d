// Shows the state of a cluster.

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "absl/strings/ascii.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/format.h"
#include "cli/table.h"
#include "operations/operator_client.h"

namespace shardnat::cli {
namespace {

using operations::ClusterStatus;
using operations::NodeStatus;

constexpr size_t kMaxListedHostCount = 16;

struct StatusOptions {
  bool is_check = false;
  bool show_all_slices = false;
  bool show_all_hosts = false;
};

std::string FormatCountOrUnknown(uint64_t count, bool is_known) {
  return is_known ? std::to_string(count) : "unknown";
}

std::string FormatSummary(const ClusterStatus& status) {
  uint64_t session_count = 0;
  size_t healthy_count = 0;
  for (const operations::SliceStatus& slice : status.slices) {
    session_count += slice.session_count;
    healthy_count += slice.problem.empty() ? 1 : 0;
  }
  const std::string state = absl::AsciiStrToUpper(std::string(GetClusterState(status.problems)));
  const size_t slice_count = status.slices.size() + status.CountUnreportedSlices();
  std::string text =
      fmt::format("{}: {} of {} slices routed and protected, {}{} sessions, map version {}",
                  state == "HEALTHY" ? "Healthy" : state, healthy_count,
                  slice_count > 0 || status.AreAllSlicesListed() ? std::to_string(slice_count)
                                                                 : "an unknown number of",
                  status.IsSessionCountKnown() ? "" : "at least ", session_count,
                  FormatCountOrUnknown(status.map_version,
                                       status.map_version > 0 || status.store_error.empty()));
  for (const operations::Problem& problem : status.problems) {
    text += fmt::format("\n  {:8}  {}", GetName(problem.severity), problem.message);
  }
  return text;
}

std::string FormatShards(const ClusterStatus& status) {
  Table table({"SHARD", "STATE", "PID", "VERSION", "PREFIX", "DOMAIN", "OWNER OF", "BUDDY OF",
               "SESSIONS", "REFUSED"});
  for (const operations::ShardStatus& shard : status.shards) {
    if (!shard.is_member && !shard.node.IsReachable()) continue;
    std::string state(shard.is_member ? GetName(shard.state) : "spare");
    if (shard.is_evacuating) state += shard.IsSafeToStop() ? ", evacuated" : ", evacuating";
    table.AddRow({shard.node.name, state, FormatCountOrUnknown(shard.node.pid, shard.node.pid != 0),
                  shard.node.GetField<std::string>("version"),
                  shard.prefix ? ToString(*shard.prefix) : "", shard.failure_domain,
                  FormatCountOrUnknown(shard.owned_slice_count, shard.are_slice_counts_known),
                  FormatCountOrUnknown(shard.buddy_slice_count, shard.are_slice_counts_known),
                  FormatCountOrUnknown(shard.session_count, shard.is_session_count_known),
                  shard.node.IsReachable() ? FormatNonzeroCounters(shard.refused) : "unknown"});
  }
  return table.Format();
}

void AppendSlices(const ClusterStatus& status, bool show_all, std::vector<std::string>& sections) {
  Table table({"SLICE", "NATIVE", "OWNER", "BUDDY", "EPOCH", "SESSIONS", "PROBLEM"});
  bool has_rows = false;
  for (const operations::SliceStatus& slice : status.slices) {
    if (!show_all && slice.problem.empty()) continue;
    has_rows = true;
    table.AddRow({ToString(slice.prefix),
                  slice.BelongsTo(slice.native_shard) ? ToString(slice.native_shard)
                                                      : std::string(GetName(slice.kind)),
                  ToString(slice.owner), slice.buddy ? ToString(*slice.buddy) : "",
                  std::to_string(slice.epoch),
                  FormatCountOrUnknown(slice.session_count, slice.AreCountsKnown()),
                  slice.problem});
  }
  if (has_rows) sections.push_back(table.Format());
}

std::string FormatOtherNodes(const ClusterStatus& status, bool show_all_hosts) {
  Table table({"NODE", "STATE", "PID", "VERSION", "MAP", "DROPS"});
  const auto format_unless_zero = [](uint32_t value) {
    return value == 0 ? "" : std::to_string(value);
  };
  const auto add_row = [&](const NodeStatus& node) {
    const char* state = node.IsReady() ? "ready" : "not ready";
    table.AddRow({node.name, node.IsReachable() ? state : "down", format_unless_zero(node.pid),
                  node.GetField<std::string>("version"), format_unless_zero(node.GetMapVersion()),
                  node.IsReachable() ? FormatNonzeroCounters(node.drops) : "unknown"});
  };
  std::vector<std::reference_wrapper<const NodeStatus>> hosts(status.hosts.begin(),
                                                              status.hosts.end());
  const bool omits_hosts = !show_all_hosts && hosts.size() > kMaxListedHostCount;
  if (omits_hosts) {
    std::stable_partition(hosts.begin(), hosts.end(),
                          [](const NodeStatus& host) { return !host.IsReady(); });
    hosts.erase(hosts.begin() + kMaxListedHostCount, hosts.end());
  }
  std::ranges::for_each(status.routers, add_row);
  std::ranges::for_each(hosts, add_row);
  if (!omits_hosts) return table.Format();
  return fmt::format("{}\n{} of {} hosts are ready; --hosts lists all.", table.Format(),
                     std::ranges::count_if(status.hosts, &NodeStatus::IsReady),
                     status.hosts.size());
}

absl::Status RunStatus(const Context& context, const StatusOptions& options) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  const ClusterStatus status = client->GetStatus();
  std::vector<std::string> sections = {FormatSummary(status)};
  if (!options.is_check) {
    sections.push_back(FormatShards(status));
    AppendSlices(status, options.show_all_slices, sections);
    sections.push_back(FormatOtherNodes(status, options.show_all_hosts));
  }
  context.PrintResult(ToJson(status), fmt::format("{}", fmt::join(sections, "\n\n")));
  const std::string_view state = GetClusterState(status.problems);
  if (!options.is_check || state == "healthy") return absl::OkStatus();
  return MakeFailedPrecondition("the cluster's state is {}", state);
}

}  // namespace

void AddStatusCommand(CLI::App& root) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      AddCommand(root, "status", "Show the cluster's problems, shards, slices and other nodes",
                 [options](const Context& context) { return RunStatus(context, *options); });
  command.add_flag("--check", options->is_check,
                   "Show only the problems, and exit with 1 if one is a warning or critical");
  command.add_flag("--slices", options->show_all_slices,
                   "List all slices, not only those with a problem");
  command.add_flag("--hosts", options->show_all_hosts,
                   fmt::format("List all hosts, not only {}", kMaxListedHostCount));
}

}  // namespace shardnat::cli
