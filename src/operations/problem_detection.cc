#include "operations/problem_detection.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <span>

#include "absl/strings/ascii.h"
#include "operations/key_problems.h"
#include "operations/link_problems.h"
#include "operations/setting_problems.h"

namespace shardnat::operations {
namespace {

using enum Severity;
using Problems = std::vector<Problem>;

// As in the alert ShardnatPortsNearlyExhausted.
constexpr double kHighPortUtilization = 0.8;

// A condition of single nodes: `field` of the node's report has `value`.
struct NodeRule {
  std::string_view kind;
  std::string_view name_prefix;  // Of the nodes to which it applies.
  Severity severity;
  const char* field;  // Null for the condition that the node did not answer.
  bool value;
  std::string_view format;  // Of the detail.
  const char* detail_field = "";
};

constexpr auto kNodeRules = std::to_array<NodeRule>({
    {"host_down", "host-", kCritical, nullptr, true,
     "down{}; VMs there have no egress, unless only the agent is silent"},
    {"router_down", "router-", kWarning, nullptr, true, "down{}; traffic depends on other routers"},
    {"host_not_ready", "host-", kCritical, "ready", false,
     "no working router, no map or an unconfirmed attachment; VMs there may have no egress"},
    {"host_state_unsaved", "host-", kWarning, "has_unsaved_state", true,
     "cannot write to state_directory; attaching VMs fails, and a stalled disk delays a restart"},
    {"host_underlay_bypassed", "host-", kWarning, "underlay_bypassed", true,
     "its programs may miss replies{}, which then depend on the agent's process",
     "underlay_problem"},
    {"host_device_repaired", "host-", kInfo, "has_recent_repair", true,
     "undid another tool's change in the last 10 minutes{}", "recent_repair"},
    {"shard_not_ready", "shard-", kWarning, "has_router", false,
     "no working link to a router; slices cannot be served there"},
    {"shard_no_uplink", "shard-", kWarning, "has_uplink", false,
     "no uplink{}; slices depend on other shards", "uplink_problem"},
    {"shard_lossy_uplink", "shard-", kWarning, "has_lossy_uplink", true,
     "the uplink loses or delays pings; slices prefer other shards"},
    {"shard_overloaded", "shard-", kCritical, "overloaded", true,
     "new flows exceed a worker's or its links' capacity, and the busiest tenants' are refused; "
     "see `shardnat "
     "tenant list`"},
    {"router_not_ready", "router-", kWarning, "ready", false,
     "no route to a shard, or shutting down; traffic depends on other routers"},
    {"router_routes_pending", "router-", kWarning, "routes_pending", true,
     "its routes may not have reached upstream yet; replies depend on other routers"},
    {"router_no_uplink", "router-", kWarning, "has_uplink", false,
     "no uplink{}; replies depend on other routers", "uplink_problem"},
    {"router_impaired", "router-", kWarning, "impaired", true,
     "impaired by a slow or lossy uplink or path to a slice; traffic prefers other routers"},
    {"xdp_off", "", kInfo, "xdp", false,
     "XDP is bypassed{}; packets pass through the process, which is slower", "xdp_problem"},
});

// Returns the detail, possibly empty, if the node has the problem.
using NodeCheck = std::function<std::optional<std::string>(const NodeStatus&)>;

// Adds one problem for all nodes that `check` selects, if there are any.
void AddNodeProblem(const ClusterStatus& status, Problem problem, std::string_view format,
                    const NodeCheck& check, Problems& problems) {
  std::set<std::string> details;
  for (const NodeStatus* node : status.GetNodes()) {
    if (std::optional<std::string> detail = check(*node)) {
      problem.nodes.insert(node->name);
      details.insert(*std::move(detail));
    }
  }
  if (problem.nodes.empty()) return;
  std::string detail = *details.begin();
  if (!detail.empty()) detail = fmt::format(" ({}{})", detail, details.size() > 1 ? ", ..." : "");
  problem.message =
      FormatNodeNames(problem.nodes) + ": " + fmt::format(fmt::runtime(format), detail);
  problems.push_back(std::move(problem));
}

std::optional<std::string> SelectDetail(bool has_problem, std::string detail = "") {
  return has_problem ? std::optional(std::move(detail)) : std::nullopt;
}

void DetectSilentShards(const ClusterStatus& status, Problems& problems) {
  const auto add_problem = [&](Problem problem, std::string_view format, const auto& is_affected) {
    const auto check_shard = [&](const NodeStatus& node) {
      const absl::StatusOr<ShardId> id = ParseShardId(node.name);
      return SelectDetail(id.ok() && is_affected(*status.FindShard(*id)), node.error);
    };
    AddNodeProblem(status, std::move(problem), format, check_shard, problems);
  };
  add_problem({kWarning, "shard_down"}, "down{}; slices depend on other shards",
              [](const ShardStatus& shard) {
                return shard.state == ShardState::kDown && !shard.IsStoppedAfterDrain();
              });
  add_problem({kInfo, "drained_shard_stopped"}, "drained, and not running{}",
              std::mem_fn(&ShardStatus::IsStoppedAfterDrain));
  add_problem({.kind = "shard_unlisted", .makes_unhealthy = true},
              "it and its slices are not checked{}; list it in operator.toml",
              [](const ShardStatus& shard) { return shard.node.is_unlisted; });
}

void DetectNodeProblems(const ClusterStatus& status, Problems& problems) {
  for (const NodeRule& rule : kNodeRules) {
    const auto check_rule = [&](const NodeStatus& node) -> std::optional<std::string> {
      if (!node.name.starts_with(rule.name_prefix)) return std::nullopt;
      if (rule.field == nullptr) {
        return SelectDetail(!node.IsReachable() && !node.is_unauthenticated, node.error);
      }
      return SelectDetail(node.GetField(rule.field, !rule.value) == rule.value,
                          node.GetField<std::string>(rule.detail_field));
    };
    AddNodeProblem(status, {rule.severity, std::string(rule.kind)}, rule.format, check_rule,
                   problems);
  }
  AddNodeProblem(
      status, {.kind = "node_unauthenticated", .makes_unhealthy = true},
      "runs, but is not checked{}; correct the token or the certificates",
      [](const NodeStatus& node) { return SelectDetail(node.is_unauthenticated, node.error); },
      problems);
  const auto check_routes = [](const NodeStatus& node) {
    return SelectDetail(node.GetField<bool>("bgp_fabric") && node.GetField<bool>("routes_pending"));
  };
  AddNodeProblem(status, {.kind = "shard_routes_pending", .makes_unhealthy = true},
                 "its latest routes may not have reached the fabric yet", check_routes, problems);
  const auto check_flow_log = [](const NodeStatus& node) {
    const auto error = node.GetField<std::string>("flow_log_error");
    return SelectDetail(!error.empty(), error);
  };
  AddNodeProblem(status, {kCritical, "flow_log_failed"},
                 "cannot write the flow log{}; records are being lost", check_flow_log, problems);
  const auto check_usage = [](const NodeStatus& node) {
    const auto error = node.GetField<std::string>("usage_error");
    return SelectDetail(!error.empty() || node.GetField<bool>("usage_catching_up"),
                        error.empty() ? "it is fetching files" : error);
  };
  AddNodeProblem(status, {kWarning, "usage_unprotected"}, "some usage lacks its second copy{}",
                 check_usage, problems);
  const auto check_devices = [](const NodeStatus& node) {
    const auto vms = node.GetField<std::vector<uint64_t>>("vms_without_device");
    return SelectDetail(
        !vms.empty(),
        vms.empty() ? "" : fmt::format("VM {}{}", vms.front(), vms.size() > 1 ? " and more" : ""));
  };
  AddNodeProblem(status, {kWarning, "vm_no_device"},
                 "cannot open the device of an attached VM{}, which has no egress if it runs; "
                 "see `shardnat vm list`",
                 check_devices, problems);
}

// Whether `router` can pass packets to another router that has routes.
bool HasDetour(const ClusterStatus& status, const NodeStatus& router) {
  const auto next_hops = router.GetField<std::vector<nlohmann::json>>("next_hops");
  return std::ranges::any_of(status.routers, [&](const NodeStatus& peer) {
    return peer.IsReady() && std::ranges::any_of(next_hops, [&](const nlohmann::json& next_hop) {
             return next_hop.at("node") == peer.name && next_hop.at("up") == true;
           });
  });
}

// A router without routes still answers the host's probes.
bool ReachesOnlyUnreadyRouters(const ClusterStatus& status, const NodeStatus& host) {
  const auto is_usable = [&](const NodeStatus& router) {
    return (router.IsReady() || HasDetour(status, router)) &&
           std::ranges::none_of(host.link_problems, [&](const auto& link) {
             return link.peer == router.name && link.state == "down";
           });
  };
  const auto ready_count = std::ranges::count_if(status.routers, &NodeStatus::IsReady);
  return ready_count > 0 && ready_count < std::ssize(status.routers) &&
         std::ranges::none_of(status.routers, is_usable);
}

void DetectHostPathProblems(const ClusterStatus& status, Problems& problems) {
  std::map<std::string, std::map<VmId, NodeNames>> shards_by_host;  // And by the probed VM.
  for (const ShardStatus& shard : status.shards) {
    if (shard.owned_slice_count == 0) continue;
    for (const auto& [endpoint, vm] :
         shard.node.GetField<std::map<std::string, VmId>>("unreachable_hosts")) {
      shards_by_host[endpoint][vm].insert(shard.node.name);
    }
  }
  const auto check_paths = [&](const NodeStatus& node) -> std::optional<std::string> {
    if (!node.name.starts_with("host-")) return std::nullopt;
    if (!node.GetField("has_router", true)) return "all routers";
    if (ReachesOnlyUnreadyRouters(status, node)) return "all ready routers";
    // A host cannot answer a probe for a VM that has left it without a record.
    auto& shards_by_vm = shards_by_host[node.GetField<std::string>("listen")];
    NodeNames shards;
    for (const VmId vm : node.GetField<std::vector<VmId>>("vms")) shards.merge(shards_by_vm[vm]);
    return SelectDetail(!shards.empty(), FormatNodeNames(shards));
  };
  AddNodeProblem(
      status, {.severity = kCritical, .kind = "host_unreachable", .makes_unhealthy = true},
      "cut from nodes{} with no other path; its traffic may stop", check_paths, problems);
  const auto check_relays = [](const NodeStatus& node) {
    const auto hosts = node.GetField<NodeNames>("relayed_hosts");
    return SelectDetail(!hosts.empty(), FormatNodeNames(hosts));
  };
  AddNodeProblem(status, {kWarning, "shard_hosts_relayed"},
                 "reaches hosts{} only through another shard; replies to them are slower",
                 check_relays, problems);
}

// What the nodes know of routers and hosts that operator.toml does not list.
void DetectUnlistedNodes(const ClusterStatus& status, Problems& problems) {
  Problem routers{.kind = "router_unlisted"};
  NodeNames silent_hosts;
  for (const ShardStatus& shard : status.shards) {
    if (!shard.is_member) continue;
    routers.nodes.merge(shard.node.GetField<NodeNames>("routers"));
    for (const auto& [endpoint, vm] :
         shard.node.GetField<std::map<std::string, VmId>>("unreachable_hosts")) {
      silent_hosts.insert(endpoint);
    }
  }
  for (const NodeStatus& router : status.routers) routers.nodes.erase(router.name);
  for (const NodeStatus& host : status.hosts)
    silent_hosts.erase(host.GetField<std::string>("listen"));
  if (!routers.nodes.empty()) {
    routers.message =
        FormatNodeNames(routers.nodes) + ": not checked, because operator.toml omits it";
    problems.push_back(std::move(routers));
  }
  // The endpoint of a listed host that is down is not known.
  if (silent_hosts.empty() || !std::ranges::all_of(status.hosts, &NodeStatus::IsReachable)) return;
  problems.push_back(
      {.kind = "unlisted_host_silent",
       .message = FormatNodeNames(silent_hosts) +
                  ": a host that operator.toml omits does not answer the shards; it "
                  "is down or cut, or a VM has left it without `shardnat vm detach`"});
}

// That etcd does not answer this process says nothing about the shards' access to it.
std::string DescribeSilentStore(const ClusterStatus& status) {
  if (const NodeNames shards = status.ListShardsWithStoreAccess(); !shards.empty()) {
    return fmt::format(
        "no answer to this machine, so commands cannot change the cluster; {} last reached it",
        FormatNodeNames(shards));
  }
  const bool has_shard_report = std::ranges::any_of(
      status.shards, [](const ShardStatus& shard) { return shard.node.IsReachable(); });
  return has_shard_report ? "no answer, so no slice can change its owner"
                          : "no answer to this machine, and no shard says whether it reaches etcd";
}

void DetectStoreProblems(const ClusterStatus& status, Problems& problems) {
  if (!status.store_error.empty()) {
    problems.push_back(
        {.kind = "etcd_down",
         .message = fmt::format("etcd: {} ({})", DescribeSilentStore(status), status.store_error)});
    if (!status.IsStoreAvailable()) return;
  } else if (!status.failed_store_members.empty()) {
    problems.push_back(
        {.kind = "etcd_member_down",
         .message = fmt::format("etcd: no answer through {}; the quorum has less redundancy",
                                fmt::join(status.failed_store_members, ", "))});
  }
  AddNodeProblem(
      status, {.kind = "etcd_full", .makes_unhealthy = true},
      "etcd is over its quota, so no takeover can succeed; compact and defragment it, and run "
      "`etcdctl alarm disarm`",
      [](const NodeStatus& node) { return SelectDetail(node.GetField<bool>("etcd_over_quota")); },
      problems);
  const auto make_access_check = [](bool has_relay) {
    return [has_relay](const NodeStatus& node) {
      const auto relay = node.GetField<std::string>("etcd_relay");
      return SelectDetail(!node.GetField("etcd_reachable", true) && relay.empty() != has_relay,
                          relay);
    };
  };
  AddNodeProblem(
      status, {kWarning, "shard_etcd_relayed"},
      "reaches etcd only through another shard{}; drains, evacuations and failbacks wait",
      make_access_check(/*has_relay=*/true), problems);
  AddNodeProblem(status, {kWarning, "shard_etcd_unreachable"},
                 "cannot reach etcd, even through another shard; takeovers there will fail",
                 make_access_check(/*has_relay=*/false), problems);
  const auto check_records = [&](const NodeStatus& node) {
    const absl::StatusOr<ShardId> id = ParseShardId(node.name);
    return SelectDetail(id.ok() && status.FindShard(*id)->is_ahead_of_store);
  };
  AddNodeProblem(status, {.kind = "etcd_lost_data", .makes_unhealthy = true},
                 "has yet to write back the records that etcd has lost; change nothing until then",
                 check_records, problems);
  const auto check_placement = [&](const NodeStatus& node) {
    const absl::StatusOr<ShardId> id = ParseShardId(node.name);
    return SelectDetail(id.ok() && node.IsReachable() && status.FindShard(*id)->is_add_incomplete);
  };
  AddNodeProblem(status, {kWarning, "add_incomplete"},
                 "gets no new flow yet; unless `shardnat shard add` is still running, repeat it",
                 check_placement, problems);
}

void DetectMissingSlices(const ClusterStatus& status, Problems& problems) {
  if (const size_t count = status.CountUnreportedSlices(); count > 0) {
    problems.push_back({.severity = kCritical,
                        .kind = "slice_unavailable",
                        .message = FormatCount(count, "slice") +
                                   ": perhaps no traffic, because neither replica nor etcd answers",
                        .makes_unhealthy = true});
  }
  if (!status.slices.empty()) return;
  problems.push_back({.severity = kCritical,
                      .kind = "no_slices",
                      .message = status.AreAllSlicesListed()
                                     ? "No packet can pass until `shardnat shard add` adds a shard"
                                     : "Neither etcd nor any shard reports a slice: " +
                                           (status.store_error.empty() ? "etcd has lost data"
                                                                       : status.store_error),
                      .makes_unhealthy = true});
}

// The loss of one router is a warning, and the loss of all is an outage.
void DetectMissingEgress(const ClusterStatus& status, Problems& problems) {
  const bool has_egress = std::ranges::any_of(status.routers, [](const NodeStatus& router) {
    return router.is_unauthenticated || (router.IsReady() && router.GetField("has_uplink", true));
  });
  const bool uses_bgp_fabric = std::ranges::any_of(status.shards, [](const ShardStatus& shard) {
    return shard.node.GetField("bgp_fabric", false);
  });
  if (has_egress || uses_bgp_fabric) return;
  AddNodeProblem(
      status, {.severity = kCritical, .kind = "no_egress", .makes_unhealthy = true},
      "none is ready and has an uplink, so all traffic may stop",
      [](const NodeStatus& node) { return SelectDetail(node.name.starts_with("router-")); },
      problems);
}

// `cause` is a value of SliceStatus::problem.
std::string_view ExplainSliceCause(std::string_view cause) {
  static const std::map<std::string_view, std::string_view> kExplanations = {
      {"owner_down", "the owner is down, and no buddy has taken over"},
      {"owner_not_serving", "the recorded owner has restarted or has not yet taken over"},
      {"no_lease", "the owner reaches neither its buddy nor etcd"},
      {"not_routed", "no router has a route to the owner"},
      {"no_uplink", "the owner has no uplink"},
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
  Problem problem{
      .severity = severity, .kind = std::string(kind), .makes_unhealthy = severity == kCritical};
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

bool IsOpenAndActive(const ClusterStatus& status, const SliceStatus& slice) {
  const ShardStatus* shard = status.FindShard(slice.native_shard);
  const bool is_draining = shard != nullptr && shard->is_draining && slice.BelongsTo(shard->id);
  return slice.closed_seconds == 0 && !is_draining && !slice.IsDedicated();
}

// Reports the slices that are closed for lost flows, or else those that only await a lease.
void DetectClosedSlices(const ClusterStatus& status, bool has_lost_flows, Problems& problems) {
  const size_t previous_count = problems.size();
  const auto is_closed = [&](const SliceStatus& slice) {
    return slice.closed_seconds > 0 && slice.has_lost_flows == has_lost_flows;
  };
  const std::string_view cause =
      has_lost_flows ? "sessions were lost in a reset" : "a former replica's lease has not ended";
  AddSliceProblem(
      status, kCritical, "dedicated_addresses_closed",
      [&](const SliceStatus& slice) {
        return slice.IsDedicated() && slice.is_in_map && is_closed(slice);
      },
      fmt::format("{}, so tenants without an address in another group are refused", cause),
      problems);
  double closed_seconds = 0;
  bool has_open_active_slice = false;
  for (const SliceStatus& slice : status.slices) {
    if (slice.IsDedicated()) continue;
    if (is_closed(slice)) closed_seconds = std::max(closed_seconds, slice.closed_seconds);
    has_open_active_slice |= IsOpenAndActive(status, slice);
  }
  // DetectUnreturnedLeases() reports a wait that refuses nothing.
  if (has_lost_flows || !has_open_active_slice) {
    AddSliceProblem(
        status, has_open_active_slice ? kWarning : kCritical, "slice_closed",
        [&](const SliceStatus& slice) { return !slice.IsDedicated() && is_closed(slice); },
        fmt::format("{}, so new flows {} for {:.0f} s more{}", cause,
                    has_open_active_slice ? "use other slices" : "are refused", closed_seconds,
                    has_lost_flows ? "; only if every lost flow has ended, run `shardnat slice "
                                     "reopen --all --lost-flows-ended`"
                                   : ""),
        problems);
  }
  // The slices are routed and protected.
  for (Problem& problem : std::span(problems).subspan(previous_count))
    problem.makes_unhealthy = false;
}

void DetectUnreturnedLeases(const ClusterStatus& status, Problems& problems) {
  const std::optional<std::string> leases = status.DescribeAwaitedLeases(&SliceStatus::AwaitsLease);
  if (!leases) return;
  uint64_t port_count = 0;
  for (const SliceStatus& slice : status.slices) {
    if (slice.AwaitsLease()) port_count += slice.report.value("retained_port_count", uint64_t{0});
  }
  AddSliceProblem(status, kInfo, "lease_not_returned", &SliceStatus::AwaitsLease,
                  fmt::format("{}. Until then, or until it runs on its machine again, {} of "
                              "finished flows, closed slices and any drain must wait",
                              *leases, FormatCount(port_count, "port")),
                  problems);
}

void DetectPortShortage(const ClusterStatus& status, Problems& problems) {
  const auto is_open = [&](const SliceStatus& slice) { return IsOpenAndActive(status, slice); };
  const auto may_admit = [&](const SliceStatus& slice) {
    return is_open(slice) &&
           (!slice.report.contains("ports") || slice.report.at("ports").at("free") != 0);
  };
  if (std::ranges::none_of(status.slices, may_admit)) {
    const size_t previous_count = problems.size();
    AddSliceProblem(status, kCritical, "ports_exhausted", is_open,
                    "new flows are refused, because every port is bound or in quarantine",
                    problems);
    // The slices are routed and protected.
    if (problems.size() > previous_count) problems.back().makes_unhealthy = false;
    return;
  }
  AddSliceProblem(
      status, kWarning, "ports_low",
      [](const SliceStatus& slice) { return slice.port_utilization >= kHighPortUtilization; },
      fmt::format("{:.0f}% or more of the ports are in use", 100 * kHighPortUtilization), problems);
}

void DetectPendingFailbacks(const ClusterStatus& status, Problems& problems) {
  const auto awaits_failback = [&](const SliceStatus& slice) {
    const ShardStatus* shard = status.FindShard(slice.native_shard);
    return slice.owner != slice.native_shard && shard != nullptr &&
           shard->state == ShardState::kActive && !shard->is_evacuating && shard->node.IsReady();
  };
  AddSliceProblem(status, kWarning, "failback_pending", awaits_failback,
                  "the native shard runs, and becomes the owner once it has been healthy for "
                  "failover.hold_down",
                  problems);
}

// A cluster with one failure domain has no better choice, and so no such problem.
void DetectSharedDomains(const ClusterStatus& status, Problems& problems) {
  std::map<std::string_view, bool> has_running_shard;  // By domain.
  for (const ShardStatus& shard : status.shards) {
    if (!shard.is_member || shard.is_draining || shard.is_evacuating) continue;
    has_running_shard[shard.failure_domain] |= shard.node.IsReachable();
  }
  bool is_avoidable = false;
  const auto shares_domain = [&](const SliceStatus& slice) {
    const ShardStatus* owner = status.FindShard(slice.owner);
    const ShardStatus* buddy = slice.buddy ? status.FindShard(*slice.buddy) : nullptr;
    if (owner == nullptr || buddy == nullptr || owner->failure_domain.empty() ||
        owner->failure_domain != buddy->failure_domain) {
      return false;
    }
    bool has_other_domain = false;
    for (const auto& [domain, is_running] : has_running_shard) {
      if (domain == owner->failure_domain) continue;
      has_other_domain = true;
      is_avoidable |= is_running;
    }
    return has_other_domain;
  };
  AddSliceProblem(status, kWarning, "replicas_share_domain", shares_domain,
                  "both replicas are in one failure domain, whose loss would end their sessions",
                  problems);
  if (is_avoidable) problems.back().makes_unhealthy = true;
}

void DetectMissingMap(const ClusterStatus& status, Problems& problems) {
  const auto lacks_map = [&](const SliceStatus& slice) {
    return slice.report.contains("min_map_version") &&
           status.map_version < std::max(slice.report.at("min_map_version").get<MapVersion>(), 1U);
  };
  AddSliceProblem(status, kCritical, "map_missing", lacks_map,
                  "new flows are refused, because no shard has the map that they need; finish "
                  "`shardnat shard add`, or start the shards that ran before etcd lost data",
                  problems);
}

void DetectSliceProblems(const ClusterStatus& status, Problems& problems) {
  std::set<std::pair<bool, std::string>> causes;
  for (const SliceStatus& slice : status.slices) {
    if (!slice.problem.empty() && !slice.IsUnstartedGroup())
      causes.emplace(slice.is_routed, slice.problem);
  }
  for (const auto& entry : causes) {
    const auto& [is_routed, cause] = entry;
    // The replica's state is not known, and the problem of its node says so.
    if (cause.ends_with("_unlisted") || cause.ends_with("_unauthenticated")) continue;
    const auto has_cause = [&](const SliceStatus& slice) {
      return slice.problem == entry.second && !slice.IsUnstartedGroup();
    };
    if (cause == "routed_to_buddy") {
      AddSliceProblem(status, kWarning, "slice_relayed", has_cause,
                      "no router reaches the owner, so traffic depends on the buddy", problems);
      problems.back().makes_unhealthy = true;
      continue;
    }
    const char* const unprotected_effect =
        cause == "buddy_synchronizing" ? "one whole copy" : "one copy and no new flows";
    AddSliceProblem(
        status, kCritical, is_routed ? "slice_unprotected" : "slice_unavailable", has_cause,
        fmt::format("{}, because {}",
                    is_routed ? unprotected_effect : "no new flows, and perhaps no traffic",
                    ExplainSliceCause(cause)),
        problems);
  }
  AddSliceProblem(
      status, kWarning, "address_add_incomplete",
      [](const SliceStatus& slice) {
        return slice.kind != store::SliceKind::kNative && !slice.is_in_map;
      },
      "not in use yet; unless `shardnat address add` is still running, repeat it", problems);
  DetectMissingMap(status, problems);
  DetectClosedSlices(status, /*has_lost_flows=*/true, problems);
  DetectClosedSlices(status, /*has_lost_flows=*/false, problems);
  DetectUnreturnedLeases(status, problems);
  DetectPortShortage(status, problems);
  DetectSharedDomains(status, problems);
  DetectPendingFailbacks(status, problems);
}

// Lists the running shards whose drain, or else whose evacuation, has not ended.
void DetectUnfinishedOperation(const ClusterStatus& status, bool is_drain, Problems& problems) {
  Problem problem;
  RemainingWork work;
  bool is_safe_to_stop = true;
  for (const ShardStatus& shard : status.shards) {
    const bool is_unfinished = is_drain ? shard.is_draining && !shard.is_drained
                                        : shard.is_evacuating && shard.HoldsSlices();
    if (!is_unfinished || !shard.node.IsReachable()) continue;
    problem.nodes.insert(shard.node.name);
    status.AddRemainingWork(shard, is_drain, work);
    is_safe_to_stop &= !shard.HoldsSlices();
  }
  if (problem.nodes.empty()) return;
  const std::string_view obstacle = !status.HasSuccessors() ? "until two other shards are active"
                                    : !status.IsStoreAvailable()   ? "without etcd"
                                    : !work.is_session_count_known ? "until each slice has an owner"
                                                                   : "";
  const std::string_view operation = is_drain ? "drain" : "evacuation";
  problem.severity = obstacle.empty() ? kInfo : kWarning;
  problem.kind = fmt::format("{}_{}", operation, obstacle.empty() ? "in_progress" : "blocked");
  problem.message =
      fmt::format("{}: {}the {} has {} and {} left{}{}", FormatNodeNames(problem.nodes),
                  is_safe_to_stop ? "" : "not safe to stop: ", operation,
                  work.is_session_count_known ? FormatCount(work.session_count, "session")
                                              : "an unknown number of sessions",
                  FormatCount(work.replica_count, "slice replica"),
                  obstacle.empty() ? "" : ", and cannot finish ", obstacle);
  problems.push_back(std::move(problem));
}

}  // namespace

std::vector<Problem> DetectProblems(const ClusterStatus& status) {
  Problems problems;
  DetectMissingEgress(status, problems);
  DetectSilentShards(status, problems);
  DetectNodeProblems(status, problems);
  DetectHostPathProblems(status, problems);
  DetectUnlistedNodes(status, problems);
  DetectStoreProblems(status, problems);
  DetectMissingSlices(status, problems);
  std::ranges::move(DetectLinkProblems(status), std::back_inserter(problems));
  std::ranges::move(DetectSettingProblems(status), std::back_inserter(problems));
  std::ranges::move(DetectKeyProblems(status), std::back_inserter(problems));
  DetectSliceProblems(status, problems);
  DetectUnfinishedOperation(status, /*is_drain=*/true, problems);
  DetectUnfinishedOperation(status, /*is_drain=*/false, problems);
  for (Problem& problem : problems) {
    // A message may quote a node's reply, which must not forge a line or control a terminal.
    std::ranges::replace_if(problem.message, absl::ascii_iscntrl, ' ');
  }
  std::ranges::stable_sort(problems, std::greater(), &Problem::severity);
  return problems;
}

}  // namespace shardnat::operations
