#include "operations/flow_trace.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/json.h"
#include "base/status.h"
#include "host/host_status.h"
#include "operations/tenants.h"
#include "operations/vm_actions.h"
#include "packet/special_address.h"
#include "slice/counter_names.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

// One slice on the route of a flow's lookup.
struct TracedSlice {
  SliceStatus status;
  json trace;  // Null if the owner did not answer.
};

absl::StatusOr<TracedSlice> FindTracedSlice(const ClusterStatus& cluster,
                                            const NodeReplies& replies, SliceId id) {
  const auto status = std::find_if(cluster.slices.begin(), cluster.slices.end(),
                                   [&](const SliceStatus& slice) { return slice.id == id; });
  if (status == cluster.slices.end()) {
    return MakeError(absl::StatusCode::kUnavailable, "no shard reports slice {}", ToNumber(id));
  }
  TracedSlice traced{.status = *status};
  const auto reply = replies.find(ToString(status->owner));
  if (reply == replies.end() || !reply->second.ok()) return traced;
  for (const json& trace : reply->second->at("slices")) {
    if (trace.at("id").get<SliceId>() == id) traced.trace = trace;
  }
  return traced;
}

// The slices outside `route_ids` whose owners have answered. A referral can lead to any of them.
std::vector<TracedSlice> ListOtherSlices(const ClusterStatus& cluster, const NodeReplies& replies,
                                         const std::vector<SliceId>& route_ids) {
  std::vector<TracedSlice> slices;
  for (const SliceStatus& status : cluster.slices) {
    if (std::ranges::find(route_ids, status.id) != route_ids.end()) continue;
    absl::StatusOr<TracedSlice> traced = FindTracedSlice(cluster, replies, status.id);
    if (traced.ok() && !traced->trace.is_null()) slices.push_back(*std::move(traced));
  }
  return slices;
}

json DescribeResult(const SliceStatus& slice, const char* result, const json& reason,
                    const std::string& explanation) {
  return {{"slice", ToString(slice.prefix)},
          {"owner", ToString(slice.owner)},
          {"buddy", admin::ToStringOrNull(slice.buddy)},
          {"result", result},
          {"reason", reason},
          {"explanation", explanation},
          {"session", nullptr}};
}

json DescribeRefusal(const SliceStatus& slice, slice::Refusal reason,
                     const std::string& explanation) {
  return DescribeResult(slice, "refused", GetName(reason), explanation);
}

absl::StatusOr<json> PredictAdmission(OperatorClient& client, TenantId tenant,
                                      const TracedSlice& home,
                                      const std::vector<TracedSlice>& other_slices) {
  std::string explanation = "its first packet would create a session";
  if (home.trace.at("refusal") == json(GetName(slice::Refusal::kPortsExhausted))) {
    const std::string shortage = home.trace.at("explanation");
    const auto has_port = [](const TracedSlice& other) {
      return !other.status.IsDedicated() && other.trace.at("refusal").is_null();
    };
    if (std::ranges::none_of(other_slices, has_port)) {
      return DescribeRefusal(home.status, slice::Refusal::kPortsExhausted,
                             shortage + "; no other slice would admit the flow either");
    }
    explanation +=
        fmt::format(" on another slice, because its home has no port for it ({})", shortage);
  } else if (!home.trace.at("refusal").is_null()) {
    return DescribeResult(home.status, "refused", home.trace.at("refusal"),
                          home.trace.at("explanation"));
  }
  if (home.trace.at("needs_grant").get<bool>()) {
    ASSIGN_OR_RETURN(TenantList list, ListTenants(client));
    const TenantUsage& usage = list.tenants[tenant];
    if (usage.settings.session_cap && usage.session_count >= *usage.settings.session_cap) {
      return DescribeRefusal(home.status, slice::Refusal::kSessionCap,
                             fmt::format("the tenant has {} sessions and a cap of {}",
                                         usage.session_count, *usage.settings.session_cap));
    }
  }
  return DescribeResult(home.status, "admitted", nullptr, explanation);
}

absl::StatusOr<json> PredictDedicatedAdmission(OperatorClient& client, TenantId tenant,
                                               const TracedSlice& home,
                                               std::vector<TracedSlice> groups) {
  std::erase_if(groups, [](const TracedSlice& other) {
    return !other.status.IsDedicated() ||
           other.trace.at("refusal") == json(GetName(slice::Refusal::kPortsExhausted));
  });
  if (groups.empty()) {
    return DescribeResult(home.status, "unknown", nullptr,
                          "no owner of the tenant's dedicated addresses answered");
  }
  const auto is_refusing = [](const TracedSlice& group) {
    return !group.trace.at("refusal").is_null();
  };
  return PredictAdmission(client, tenant, std::ranges::min(groups, {}, is_refusing), {});
}

// Returns nothing if no reachable node blocks `address`.
std::optional<std::string> DescribeBlockingNode(const ClusterStatus& cluster, Ipv4Address address) {
  for (const NodeStatus* node : cluster.GetNodes()) {
    if (!node->IsReachable()) continue;
    for (const std::string& text :
         node->report.value("blocked_destinations", std::vector<std::string>())) {
      const absl::StatusOr<Ipv4Prefix> prefix = ParseIpv4Prefix(text);
      if (prefix.ok() && prefix->Contains(address)) {
        return fmt::format("{} blocks {}", node->name, text);
      }
    }
  }
  return std::nullopt;
}

// Why the packets of a flow's inside address do not reach a shard.
struct AttachmentProblem {
  json reason;  // Null if it is not certain that they do not.
  std::string explanation;
  bool is_local = false;  // The host passes them to the VM's switch.
};

std::optional<AttachmentProblem> CheckHostPaths(const NodeStatus& host, const NodeStatus& owner) {
  if (!host.GetField("has_router", true)) {
    return AttachmentProblem{"vm_unreachable", host.name + " reaches no router"};
  }
  const auto probed_vms = owner.GetField<std::map<std::string, VmId>>("unreachable_hosts");
  const auto probed_vm = probed_vms.find(host.GetField<std::string>("listen"));
  if (probed_vm == probed_vms.end() ||
      !host.GetField<std::set<VmId>>("vms").contains(probed_vm->second)) {
    return std::nullopt;
  }
  return AttachmentProblem{"vm_unreachable", owner.name + " has no path to " + host.name};
}

// Only its host knows a VM without a record.
std::optional<AttachmentProblem> CheckAttachment(OperatorClient& client,
                                                 const ClusterStatus& cluster,
                                                 const packet::FlowKey& flow,
                                                 const NodeStatus& owner) {
  const auto is_source = [&](const auto& vm) {
    return vm.tenant == flow.tenant && vm.inside_address == flow.inside.address;
  };
  const VmList list = ListVms(client, kStatusTimeout);
  std::optional<AttachmentProblem> problem;
  for (const auto& [vm, state] : list.vms) {
    if (!is_source(vm.attachment)) continue;
    if (state == GetName(host::AttachmentState::kAccepted)) {
      for (const Ipv4Prefix prefix : vm.device.local_prefixes) {
        if (!prefix.Contains(flow.remote.address)) continue;
        return AttachmentProblem{
            .explanation = fmt::format("{} is a local prefix of VM {}, so no shard gets the flow",
                                       ToString(prefix), ToNumber(vm.attachment.vm)),
            .is_local = true};
      }
      const auto host =
          std::ranges::find(cluster.hosts, ToString(vm.attachment.host), &NodeStatus::name);
      return host == cluster.hosts.end() ? std::nullopt : CheckHostPaths(*host, owner);
    }
    problem = {"not_attached",
               fmt::format("the state of VM {} on {} is {}", ToNumber(vm.attachment.vm),
                           ToString(vm.attachment.host), state)};
  }
  const store::VmTable records =
      cluster.store_error.empty() ? VmRecorder(client).ReadTable() : store::VmTable();
  for (const auto& [page_id, page] : records) {
    for (const store::VmRecord& record : *page.records) {
      if (record.is_detached || !is_source(record)) continue;
      const std::string host = ToString(record.host);
      if (std::ranges::count(cluster.hosts, host, &NodeStatus::name) == 0) return std::nullopt;
      if (std::ranges::count(list.unreachable_hosts, host) == 0) continue;
      // The host's kernel carries flows without the agent's process.
      return AttachmentProblem{
          .explanation =
              fmt::format("VM {} is on {}, whose agent did not answer", ToNumber(record.id), host)};
    }
  }
  if (cluster.hosts.empty()) return problem;
  if (!problem) {
    problem = {"not_attached", fmt::format("no VM of tenant {} is attached with the address {}",
                                           ToNumber(flow.tenant), ToString(flow.inside.address))};
  }
  if (!list.unreachable_hosts.empty()) {
    problem->reason = nullptr;
    problem->explanation +=
        fmt::format(", but {} did not answer", fmt::join(list.unreachable_hosts, ", "));
  }
  return problem;
}

// Replaces the outcome in `result` unless packets from the flow's inside address reach a shard.
void ApplyAttachmentCheck(OperatorClient& client, const ClusterStatus& cluster,
                          const packet::FlowKey& flow, json& result) {
  const ShardId owner = ParseShardId(result.at("owner").get<std::string>()).value();
  auto problem = CheckAttachment(client, cluster, flow, cluster.FindShard(owner)->node);
  if (!problem) return;
  if (problem->is_local) {
    result.update(
        {{"result", "local"}, {"reason", nullptr}, {"explanation", problem->explanation}});
    return;
  }
  if (problem->reason.is_null()) {
    problem->explanation +=
        fmt::format("; at the shard the result is {}: {}", result.at("result").get<std::string>(),
                    result.at("explanation").get<std::string>());
  } else if (result.at("result") == "dropped") {
    return;
  } else if (result.at("result") == "refused") {
    problem->explanation += fmt::format("; the shard would also refuse the flow ({})",
                                        result.at("reason").get<std::string>());
  }
  result.update({{"result", problem->reason.is_null() ? "unknown" : "dropped"},
                 {"reason", problem->reason},
                 {"explanation", problem->explanation}});
}

// Adds the rule that the home's owner would apply to a new flow.
void ApplyPolicyRule(const NodeReplies& replies, const SliceStatus& home, json& result) {
  result["rule"] = nullptr;
  const auto reply = replies.find(ToString(home.owner));
  const json rule =
      reply != replies.end() && reply->second.ok() ? reply->second->value("rule", json()) : json();
  if (rule.is_null()) return;
  result["rule"] = rule.at("id");
  const std::string text = fmt::format("rule {} says {}", rule.at("id").dump(),
                                       rule.at("description").get<std::string>());
  if (rule.at("is_denied") == true &&
      (result["result"] == "admitted" || result["result"] == "refused")) {
    result.update(DescribeRefusal(home, slice::Refusal::kPolicyDenied, text));
  } else {
    result["explanation"] =
        fmt::format("{}; for new flows, {}", result["explanation"].get<std::string>(), text);
  }
}

// `route` lists the previous holders and then the home.
absl::StatusOr<json> EvaluateRoute(OperatorClient& client, const ClusterStatus& cluster,
                                   const packet::FlowKey& flow,
                                   const std::vector<TracedSlice>& route,
                                   const std::vector<TracedSlice>& other_slices) {
  const TracedSlice& home = route.back();
  if (packet::IsSpecialPurposeAddress(flow.remote.address)) {
    return DescribeResult(home.status, "dropped", GetName(slice::Drop::kForbiddenDestination),
                          "the remote address is a special-purpose address");
  }
  if (const auto explanation = DescribeBlockingNode(cluster, flow.remote.address)) {
    return DescribeResult(home.status, "dropped", "blocked_destination", *explanation);
  }
  for (const std::vector<TracedSlice>* slices : {&route, &other_slices}) {
    for (const auto& [status, trace] : *slices) {
      if (trace.is_null() || trace.at("session").is_null()) continue;
      json result = DescribeResult(status, "mapped", nullptr, "the flow has a session");
      result["session"] = trace.at("session");
      return result;
    }
  }
  for (const TracedSlice& group : other_slices) {
    if (group.trace.at("is_exclusive") == true)
      return PredictAdmission(client, flow.tenant, group, {});
  }
  for (const auto& [status, trace] : route) {
    if (trace.is_null())
      return DescribeResult(status, "unknown", nullptr, "the owner did not answer");
    if (!status.is_routed && status.problem != "routed_to_buddy") {
      return DescribeResult(status, "dropped", "no_route", status.problem);
    }
    // A previous holder needs its buddy to confirm that it has no session.
    if (trace.at("refusal") == json(GetName(slice::Refusal::kBuddyUnreachable))) {
      return DescribeRefusal(status, slice::Refusal::kBuddyUnreachable, trace.at("explanation"));
    }
  }
  if (home.trace.at("refusal") == json(GetName(slice::Refusal::kDedicatedPortsExhausted))) {
    return PredictDedicatedAdmission(client, flow.tenant, home, other_slices);
  }
  return PredictAdmission(client, flow.tenant, home, other_slices);
}

}  // namespace

absl::StatusOr<json> TraceFlow(OperatorClient& client, const packet::FlowKey& flow) {
  const ClusterStatus cluster = client.GetStatus();
  const json body = {{"tenant", flow.tenant},
                     {"protocol", GetName(flow.protocol)},
                     {"inside", ToString(flow.inside)},
                     {"remote", ToString(flow.remote)}};
  const NodeReplies replies =
      client.CallNodes(client.ListNodes("shard-"), {"/v1/trace", body, kStatusTimeout});
  const json* newest = nullptr;
  for (const auto& [name, reply] : replies) {
    if (reply.ok() && (newest == nullptr || reply->at("map_version") > newest->at("map_version"))) {
      newest = &*reply;
    }
  }
  if (newest == nullptr) return absl::UnavailableError("no shard with a placement map answered");

  auto ids = newest->at("previous_holders").get<std::vector<SliceId>>();
  ids.push_back(newest->at("home").get<SliceId>());
  std::vector<TracedSlice> route;
  std::vector<std::string> prefixes;
  for (const SliceId id : ids) {
    ASSIGN_OR_RETURN(route.emplace_back(), FindTracedSlice(cluster, replies, id));
    prefixes.push_back(ToString(route.back().status.prefix));
  }
  ASSIGN_OR_RETURN(json result, EvaluateRoute(client, cluster, flow, route,
                                              ListOtherSlices(cluster, replies, ids)));
  ApplyPolicyRule(replies, route.back().status, result);
  ApplyAttachmentCheck(client, cluster, flow, result);
  result.update({{"map_version", newest->at("map_version")},
                 {"bucket", newest->at("bucket")},
                 {"home", prefixes.back()},
                 {"previous_holders", std::vector(prefixes.begin(), prefixes.end() - 1)}});
  return result;
}

}  // namespace shardnat::operations
