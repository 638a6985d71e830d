#include "operations/problem_detection.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>

#include "absl/strings/ascii.h"
#include "operations/link_problems.h"

namespace shardnat::operations {
namespace {

using enum Severity;
using Problems = std::vector<Problem>;

// As in the alert ShardnatPortsNearlyExhausted.
constexpr double kHighPortUtilization = 0.8;

// Returns the cause or detail, possibly empty, if the node has the condition.
using NodeCheck = std::optional<std::string> (*)(const NodeStatus&);

std::optional<std::string> CheckDown(const NodeStatus& node) {
  return node.IsReachable() ? std::nullopt : std::optional(node.error);
}

// Whether the node's report has `field` with the value `value`.
std::optional<std::string> CheckFlag(const NodeStatus& node, const char* field, bool value) {
  const auto entry = node.report.find(field);
  return entry != node.report.end() && *entry == value ? std::optional("") : std::nullopt;
}

// Returns nothing if `field` of the node's report is missing or null.
std::optional<std::string> GetString(const NodeStatus& node, const char* field) {
  const auto entry = node.report.find(field);
  if (entry == node.report.end() || !entry->is_string()) return std::nullopt;
  return entry->get<std::string>();
}

std::optional<std::string> CheckNotReady(const NodeStatus& node) {
  return CheckFlag(node, "ready", false);
}

struct NodeRule {
  std::string_view kind;
  std::string_view name_prefix;  // Of the nodes to which it applies.
  Severity severity;
  NodeCheck check;
  std::string_view description;
  std::string_view effect;
  bool is_implied_by_etcd_down = false;
};

constexpr auto kNodeRules = std::to_array<NodeRule>({
    {"host_down", "host-", kCritical, CheckDown, "down", "VMs there have no egress"},
    {"shard_down", "shard-", kWarning, CheckDown, "down", "slices depend on other shards"},
    {"router_down", "router-", kWarning, CheckDown, "down", "traffic depends on other routers"},
    {"upstream_down", "upstream-", kWarning, CheckDown, "down", "no traffic passes there"},
    {"host_not_ready", "host-", kCritical, CheckNotReady,
     "no ready router, no map or an unconfirmed attachment", "VMs there may have no egress"},
    {"shard_not_ready", "shard-", kWarning, CheckNotReady, "no working link to a router",
     "slices cannot be served there"},
    {"router_not_ready", "router-", kWarning, CheckNotReady,
     "no route to a shard, or shutting down", "traffic depends on other routers"},
    {"router_routes_pending", "router-", kWarning,
     [](const NodeStatus& node) { return CheckFlag(node, "routes_pending", true); },
     "its routes may not have reached upstream yet", "replies depend on other routers"},
    {"upstream_not_ready", "upstream-", kWarning, CheckNotReady, "no ready router",
     "no traffic passes there"},
    {"router_no_uplink", "router-", kWarning,
     [](const NodeStatus& node) { return GetString(node, "uplink_problem"); }, "no uplink",
     "traffic depends on other routers"},
    {"router_impaired", "router-", kWarning,
     [](const NodeStatus& node) { return CheckFlag(node, "impaired", true); },
     "impaired by slow or lossy links to most shards", "traffic prefers other routers"},
    {"shard_etcd_relayed", "shard-", kWarning,
     [](const NodeStatus& node) {
       const std::optional<std::string> relay = GetString(node, "etcd_relay");
       return relay && CheckFlag(node, "etcd_reachable", false) ? "through " + *relay
                                                                : std::optional<std::string>();
     },
     "reaches etcd only indirectly", "drains, evacuations and failbacks wait", true},
    {"shard_etcd_unreachable", "shard-", kWarning,
     [](const NodeStatus& node) {
       return GetString(node, "etcd_relay") ? std::nullopt
                                            : CheckFlag(node, "etcd_reachable", false);
     },
     "cannot reach etcd, even through another shard", "takeovers there will fail", true},
    {"flow_log_failed", "shard-", kCritical,
     [](const NodeStatus& node) { return GetString(node, "flow_log_error"); },
     "cannot write the flow log", "records are being lost"},
});

void DetectNodeProblems(const ClusterStatus& status, Problems& problems) {
  const std::vector<const NodeStatus*> nodes = status.GetNodes();
  for (const NodeRule& rule : kNodeRules) {
    if (rule.is_implied_by_etcd_down && !status.store_error.empty()) continue;
    Problem problem{.severity = rule.severity, .kind = std::string(rule.kind)};
    std::set<std::string> details;
    for (const NodeStatus* node : nodes) {
      if (!node->name.starts_with(rule.name_prefix)) continue;
      if (std::optional<std::string> detail = rule.check(*node)) {
        problem.nodes.insert(node->name);
        details.insert(*std::move(detail));
      }
    }
    if (problem.nodes.empty()) continue;
    const std::string& detail = *details.begin();
    problem.message = fmt::format(
        "{}: {}{}; {}", FormatNodeNames(problem.nodes), rule.description,
        detail.empty() ? "" : fmt::format(" ({}{})", detail, details.size() > 1 ? ", ..." : ""),
        rule.effect);
    problems.push_back(std::move(problem));
  }
}

void DetectStoreProblems(const ClusterStatus& status, Problems& problems) {
  if (!status.store_error.empty()) {
    problems.push_back({.kind = "etcd_down",
                        .message = fmt::format("etcd: no answer, so no slice can fail over ({})",
                                               status.store_error)});
  }
  if (!status.slices.empty()) return;
  problems.push_back({.severity = kCritical,
                      .kind = "no_slices",
                      .message = status.store_error.empty()
                                     ? "No packet can pass until `shardnat shard add` adds a shard"
                                     : "Neither etcd nor any shard reports a slice"});
}

// The loss of one router or upstream peer is a warning, and the loss of all is an outage.
void DetectMissingEgress(const ClusterStatus& status, Problems& problems) {
  const auto has_egress = [](const NodeStatus& router) {
    return router.IsReady() && !CheckFlag(router, "has_uplink", false);
  };
  if (status.routers.empty() || std::ranges::any_of(status.routers, has_egress)) return;
  Problem problem{.severity = kCritical, .kind = "no_egress"};
  for (const NodeStatus& router : status.routers) problem.nodes.insert(router.name);
  problem.message = fmt::format("{}: none is ready and has an uplink, so all traffic may stop",
                                FormatNodeNames(problem.nodes));
  problems.push_back(std::move(problem));
}

// `cause` is a value of SliceStatus::problem.
std::string_view ExplainSliceCause(std::string_view cause) {
  static const std::map<std::string_view, std::string_view> kExplanations = {
      {"owner_down", "the owner is down, and no buddy has taken over"},
      {"owner_not_serving", "the recorded owner has restarted or has not yet taken over"},
      {"no_lease", "the owner reaches neither its buddy nor etcd"},
      {"not_routed", "no router has a route to the owner"},
      {"no_buddy", "the owner has not found a buddy"},
      {"buddy_down", "the buddy is down"},
      {"buddy_unreachable", "the owner cannot reach the buddy"},
      {"buddy_restarted", "the buddy has restarted"},
      {"buddy_version_mismatch", "the buddy runs an incompatible version"},
      {"buddy_slow", "the buddy does not acknowledge in time"},
      {"buddy_synchronizing", "the buddy is still receiving the sessions"}};
  const auto entry = kExplanations.find(cause);
  return entry == kExplanations.end() ? cause : entry->second;
}

// Adds a problem with the slices for which `is_affected` is true and their owners, if there are
// any.
void AddSliceProblem(const ClusterStatus& status, Severity severity, std::string_view kind,
                     const std::function<bool(const SliceStatus&)>& is_affected,
                     std::string_view description, Problems& problems) {
  Problem problem{.severity = severity, .kind = std::string(kind)};
  for (const SliceStatus& slice : status.slices) {
    if (!is_affected(slice)) continue;
    problem.nodes.insert(ToString(slice.owner));
    problem.slices.push_back(ToString(slice.prefix));
  }
  if (problem.slices.empty()) return;
  problem.message =
      fmt::format("{} on {}: {}",
                  problem.slices.size() == 1 ? "Slice " + problem.slices.front()
                                             : FormatCount(problem.slices.size(), "slice"),
                  FormatNodeNames(problem.nodes), description);
  problems.push_back(std::move(problem));
}

void DetectSliceProblems(const ClusterStatus& status, Problems& problems) {
  std::set<std::pair<bool, std::string>> causes;
  for (const SliceStatus& slice : status.slices) {
    if (!slice.problem.empty()) causes.emplace(slice.is_routed, slice.problem);
  }
  for (const auto& entry : causes) {
    const auto& [is_routed, cause] = entry;
    AddSliceProblem(
        status, kCritical, is_routed ? "slice_unprotected" : "slice_unavailable",
        [&](const SliceStatus& slice) { return slice.problem == entry.second; },
        fmt::format("{}, because {}", is_routed ? "one copy and no new flows" : "no traffic",
                    ExplainSliceCause(cause)),
        problems);
  }
  double closed_seconds = 0;
  for (const SliceStatus& slice : status.slices) {
    closed_seconds = std::max(closed_seconds, slice.closed_seconds);
  }
  AddSliceProblem(
      status, kWarning, "slice_closed",
      [](const SliceStatus& slice) { return slice.closed_seconds > 0; },
      fmt::format("sessions were lost in a reset, so new flows use other slices for {:.0f} s more, "
                  "or until `shardnat slice reopen`",
                  closed_seconds),
      problems);
  AddSliceProblem(
      status, kWarning, "ports_low",
      [](const SliceStatus& slice) { return slice.port_utilization >= kHighPortUtilization; },
      fmt::format("{:.0f}% or more of the ports are in use", 100 * kHighPortUtilization), problems);
}

// Lists the running shards that have `is_leaving` and still hold slices.
void DetectUnfinishedOperation(const ClusterStatus& status, std::string_view operation,
                               bool ShardStatus::*is_leaving, Problems& problems) {
  Problem problem;
  uint64_t session_count = 0;
  uint64_t replica_count = 0;
  for (const ShardStatus& shard : status.shards) {
    if (!(shard.*is_leaving) || !shard.node.IsReachable() || !shard.HoldsSlices()) continue;
    problem.nodes.insert(shard.node.name);
    session_count += shard.session_count;
    replica_count += shard.owned_slice_count + shard.buddy_slice_count;
  }
  if (problem.nodes.empty()) return;
  const bool is_blocked = !status.HasSuccessors() || !status.store_error.empty();
  problem.severity = is_blocked ? kWarning : kInfo;
  problem.kind = fmt::format("{}_{}", operation, is_blocked ? "blocked" : "in_progress");
  problem.message = fmt::format(
      "{}: not safe to stop: the {} has {} and {} left{}", FormatNodeNames(problem.nodes),
      operation, FormatCount(session_count, "session"), FormatCount(replica_count, "slice replica"),
      !is_blocked              ? ""
      : status.HasSuccessors() ? ", and cannot finish without etcd"
                               : ", and cannot finish until two other shards are active");
  problems.push_back(std::move(problem));
}

}  // namespace

std::vector<Problem> DetectProblems(const ClusterStatus& status) {
  Problems problems;
  DetectMissingEgress(status, problems);
  DetectNodeProblems(status, problems);
  DetectStoreProblems(status, problems);
  std::ranges::move(DetectLinkProblems(status), std::back_inserter(problems));
  DetectSliceProblems(status, problems);
  DetectUnfinishedOperation(status, "drain", &ShardStatus::is_draining, problems);
  DetectUnfinishedOperation(status, "evacuation", &ShardStatus::is_evacuating, problems);
  for (Problem& problem : problems) {
    // A message may quote a node's reply, which must not forge a line or control a terminal.
    std::ranges::replace_if(problem.message, absl::ascii_iscntrl, ' ');
  }
  std::ranges::stable_sort(problems, std::greater(), &Problem::severity);
  return problems;
}

}  // namespace shardnat::operations
