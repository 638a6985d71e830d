#include "admin/handlers/node_report.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "admin/json.h"
#include "base/status.h"
#include "os/clock.h"
#include "shard/uplink_monitor.h"
#include "store/address_queries.h"
#include "store/queries.h"
#include "tunnel/keys.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

constexpr Duration kMinLastingOverload = 3s;

json ToMessageOrNull(const absl::Status& status) {
  return status.ok() ? json() : json(std::string(status.message()));
}

json ListKeyIds(const wire::KeyRing& keys) {
  json ids = json::array();
  for (const wire::Key& key : keys) ids.push_back(tunnel::DeriveClusterKey(key).id);
  return ids;
}

json ListKeyIds(const shard::ShardWorker& worker) {
  return ListKeyIds(worker.GetConfig().cluster_keys);
}

json ListKeyIds(const host::HostAgent& agent) { return ListKeyIds(agent.keys()); }

json ListKeyIds(const fabric::Router& router) {
  json ids = json::array();
  for (const tunnel::ClusterKey& key : router.keys()) ids.push_back(key.id);
  return ids;
}

// Adds the fields that every kind of node has to `report`.
template <typename Node, typename Status>
absl::StatusOr<json> AddCommonFields(Node& node, const Status& status, json report) {
  CounterMap counters = status.counters;
  AddCounters(status.links.counters, counters);
  ASSIGN_OR_RETURN(CounterMap drops, node.GetIoCounters());
  AddCounters(status.drops, drops);
  AddCounters(status.links.drops, drops);
  std::set<json> link_problems;  // Once per peer node, not per pair of workers.
  for (const wire::LinkStatus& link : status.links.links) {
    // The peer may have restarted with fewer workers.
    const auto is_successor = [&](const wire::LinkStatus& other) {
      return other.state == wire::LinkState::kUp && other.peer.kind == link.peer.kind &&
             other.peer.node == link.peer.node && other.peer_incarnation > link.peer_incarnation;
    };
    if (link.state == wire::LinkState::kUp ||
        (!link.is_requested && link.peer_incarnation != 0 &&
         std::ranges::any_of(status.links.links, is_successor))) {
      continue;
    }
    link_problems.insert(json{{"peer", wire::GetNodeName(link.peer)},
                              {"state", GetName(link.state)},
                              {"peer_protocol_version", link.peer_version}});
  }
  json key_ids;
  RETURN_IF_ERROR(node.RunOnWorker(0, [&](const auto& core, Time) { key_ids = ListKeyIds(core); }));
  report.update({{"id", node.GetConfig().node.name},
                 {"pid", getpid()},
                 {"version", SHARDNAT_VERSION},
                 {"protocol_version", wire::GetProtocolVersion()},
                 {"worker_count", node.GetWorkerCount()},
                 {"settings", node.GetSharedSettings()},
                 {"key_ids", key_ids},
                 {"counters", counters},
                 {"drops", drops},
                 {"link_problems", link_problems}});
  return report;
}

void AddWorkerStatus(const shard::ShardStatus& worker, shard::ShardStatus& total) {
  total.map_version = std::min(total.map_version, worker.map_version);
  total.has_healthy_router &= worker.has_healthy_router;
  total.overload_duration = std::max(total.overload_duration, worker.overload_duration);
  AddCounters(worker.refusals, total.refusals);
  AddCounters(worker.counters, total.counters);
  AddCounters(worker.links.counters, total.counters);
  AddCounters(worker.drops, total.drops);
  AddCounters(worker.links.drops, total.drops);
  std::ranges::copy(worker.links.links, std::back_inserter(total.links.links));
  std::ranges::copy(worker.slices, std::back_inserter(total.slices));
  std::ranges::copy(worker.silent_hosts, std::back_inserter(total.silent_hosts));
}

json BuildSliceReport(const shard::HostedSliceStatus& hosted, const store::ClusterState& state) {
  const replication::ReplicaStatus& replica = hosted.replica;
  const store::SliceRecord& record = replica.record;
  const nat::PortUsage& ports = hosted.slice.ports;
  std::vector<std::string> prefixes = {ToString(record.prefix)};
  for (const Ipv4Prefix prefix : hosted.slice.added_prefixes) prefixes.push_back(ToString(prefix));
  json lease_holders = json::array();
  for (const auto& [shard, remaining] : replica.lease_holders) {
    lease_holders.push_back(
        {{"shard", ToString(shard)},
         {"remaining_seconds", std::chrono::ceil<std::chrono::seconds>(remaining).count()}});
  }
  const auto closed_seconds =
      std::chrono::ceil<std::chrono::seconds>(hosted.slice.closed_duration).count();
  return {{"id", record.id},
          {"prefix", ToString(record.prefix)},
          {"prefixes", prefixes},
          {"kind", GetName(record.kind)},
          {"native_shard", ToString(record.native_shard)},
          {"owner", ToString(record.owner.shard)},
          {"buddy", record.buddy ? json(ToString(record.buddy->shard)) : json()},
          {"learner", ToStringOrNull(replica.learner)},
          {"generation", record.generation},
          {"epoch", record.epoch},
          {"reset_count", record.reset_count},
          {"role", GetName(replica.role)},
          {"protection", GetName(replica.protection)},
          {"has_lease", replica.has_lease},
          {"lease_holders", lease_holders},
          {"retained_port_count", ports.retained_count},
          {"routed", hosted.is_routed},
          {"uncommitted_record_count", replica.uncommitted_record_count},
          {"session_count", hosted.slice.session_count},
          {"pending_session_count", hosted.slice.pending_session_count},
          {"referral_count", hosted.slice.referral_count},
          {"closed_seconds", closed_seconds},
          {"loss_closed_seconds", MayHaveLostFlows(state, record) ? closed_seconds : 0},
          {"min_map_version", hosted.slice.version_floor},
          {"port_utilization", hosted.slice.port_utilization},
          {"ports",
           {{"total", ports.total_count},
            {"bound", ports.bound_count},
            {"quarantined", ports.quarantined_count},
            {"free", ports.free_count},
            {"restricted", ports.restricted_count}}}};
}

// The cluster's dedicated or shared addresses, by state.
CounterMap CountAddresses(const store::ClusterState& state, bool is_dedicated) {
  CounterMap counts = {{std::string(GetName(store::AddressState::kActive)), 0}};
  if (is_dedicated) counts[std::string(GetName(store::AddressState::kFree))] = 0;
  VisitAddresses(state, [&](Ipv4Address address, const store::SliceRecord& slice) {
    if ((slice.kind == store::SliceKind::kDedicatedGroup) != is_dedicated) return;
    ++counts[std::string(GetName(GetAddressState(state, slice, GetAddressRecord(state, address))))];
  });
  return counts;
}

json BuildUsageReport(const server::ShardServer& node) {
  const server::UsageCollector::Statistics statistics = node.GetUsageStatistics();
  const absl::StatusOr<usage::UsageService*> service = node.GetUsageService();
  const usage::ServiceStatus status =
      service.ok() ? (*service)->GetStatus() : usage::ServiceStatus();
  json tenants = json::array();
  for (const auto& [tenant, outbound_rate, inbound_rate] : statistics.busiest_tenants) {
    tenants.push_back({{"id", tenant},
                       {"outbound_bytes_per_s", outbound_rate},
                       {"inbound_bytes_per_s", inbound_rate}});
  }
  absl::Status error = status.disk_status;
  error.Update(status.copy_status);
  if (status.damaged_file_count > 0) error.Update(absl::DataLossError("a usage file is damaged"));
  return {{"usage_bytes",
           {{"outbound", statistics.total.outbound_bytes},
            {"inbound", statistics.total.inbound_bytes}}},
          {"copied_bytes", statistics.copied_bytes_by_host},
          {"busiest_tenants", std::move(tenants)},
          {"has_tenant_rates", statistics.has_tenant_rates},
          {"usage_file_count", status.file_count},
          {"usage_catching_up", status.is_catching_up},
          {"usage_protected", error.ok()},
          {"usage_error", ToMessageOrNull(error)}};
}

}  // namespace

absl::StatusOr<json> BuildReport(server::ShardServer& node) {
  shard::ShardStatus status;
  store::ClusterStatePointer state;
  std::vector<std::string> blocked_destinations;
  std::vector<std::string> routers;
  size_t rule_count = 0;
  RETURN_IF_ERROR(node.RunOnWorker(0, [&](shard::ShardWorker& core, Time now) {
    status = core.GetStatus(now);
    state = core.GetClusterState();
    rule_count = core.GetRules().GetRuleCount();
    for (const auto& router : core.GetConfig().routers) routers.push_back(ToString(router.id));
    for (const Ipv4Prefix prefix : core.GetConfig().blocked_destinations) {
      blocked_destinations.push_back(ToString(prefix));
    }
  }));
  for (int index = 1; index < node.GetWorkerCount(); ++index) {
    RETURN_IF_ERROR(node.RunOnWorker(index, [&](shard::ShardWorker& core, Time now) {
      AddWorkerStatus(core.GetStatus(now), status);
    }));
  }
  json slices = json::array();
  for (const auto& slice : status.slices) slices.push_back(BuildSliceReport(slice, *state));
  std::set<std::string> relayed_hosts;
  std::map<std::string, VmId> unreachable_hosts;
  for (const auto& [endpoint, relay, probed_vm] : status.silent_hosts) {
    if (relay) {
      relayed_hosts.insert(ToString(endpoint));
    } else {
      unreachable_hosts[ToString(endpoint)] = probed_vm;
    }
  }
  const flowlog::FlowLogStatus flow_log = node.GetFlowLog().GetStatus();
  status.counters.insert({{"flow_log_records_written", flow_log.written_record_count},
                          {"flow_log_records_lost", flow_log.lost_record_count},
                          {"ipfix_records_exported", flow_log.exported_record_count},
                          {"ipfix_messages_dropped", flow_log.dropped_ipfix_message_count}});
  const bool has_uplink = shard::UplinkMonitor::IsUsable(status.uplink);
  const ShardId id = node.GetConfig().core.id;
  const store::Membership membership = GetMembership(*state, id);
  size_t cluster_slice_count = 0;
  for (const auto& [slice, record] : state->slices) cluster_slice_count += record.removed ? 0 : 1;
  const absl::Status program = node.GetProgramStatus();
  std::vector<std::string> member_shards;
  for (const auto& [shard, intent] : state->intents) {
    if (intent.membership != store::Membership::kRemoved) member_shards.push_back(ToString(shard));
  }
  const bool uses_bgp_fabric = node.GetConfig().core.slice_addresses.has_value();
  json report = BuildUsageReport(node);
  report["rule_count"] = rule_count;
  report.update(
      {{"ready", status.has_healthy_router && has_uplink},
       {"has_router", status.has_healthy_router},
       {"routers", routers},
       {"routes_pending", node.HasPendingRoutes()},
       {"bgp_fabric", uses_bgp_fabric},
       {"route_propagation_s",
        uses_bgp_fabric ? ToSeconds(node.GetConfig().core.replication.relay_period) : 0.0},
       {"overloaded", status.overload_duration >= kMinLastingOverload},
       {"has_uplink", has_uplink},
       {"has_lossy_uplink", has_uplink && !status.uplink.ok()},
       {"uplink_problem", ToMessageOrNull(status.uplink)},
       {"relayed_hosts", relayed_hosts},
       {"unreachable_hosts", unreachable_hosts},
       {"xdp", program.ok()},
       {"xdp_problem", ToMessageOrNull(program)},
       {"adapted_timing", node.GetAdaptedTiming()},
       {"incarnation", node.GetIncarnation()},
       {"map_version", status.map_version},
       {"member", membership != store::Membership::kRemoved},
       {"member_shards", member_shards},
       {"draining", membership == store::Membership::kDraining},
       {"drained", IsDrained(*state, id)},
       {"evacuating", IsEvacuating(*state, id)},
       {"etcd_reachable", status.store_access.is_direct},
       {"etcd_relay", ToStringOrNull(status.store_access.relay_shard)},
       {"etcd_over_quota", node.IsStoreOverQuota()},
       {"etcd_revision", state->revision},
       {"etcd_repair_count", state->repairs.size()},
       {"flow_log_error", ToMessageOrNull(flow_log.disk_status)},
       {"blocked_destinations", blocked_destinations},
       {"refused", status.refusals},
       {"cluster_slice_count", cluster_slice_count},
       {"shared_addresses", CountAddresses(*state, /*is_dedicated=*/false)},
       {"dedicated_addresses", CountAddresses(*state, /*is_dedicated=*/true)},
       {"slices", std::move(slices)}});
  return AddCommonFields(node, status, std::move(report));
}

absl::StatusOr<json> BuildReport(server::RouterServer& node) {
  fabric::RouterStatus status;
  RETURN_IF_ERROR(
      node.RunOnWorker(0, [&](fabric::Router& core, Time) { status = core.GetStatus(); }));
  json routes = json::array();
  int routed_slice_count = 0;
  for (const fabric::RouteStatus& route : status.routes) {
    routed_slice_count += route.owner.has_value() && route.owner == route.next_hop ? 1 : 0;
    routes.push_back({{"prefix", ToString(route.prefix)},
                      {"epoch", route.epoch},
                      {"owner", ToStringOrNull(route.owner)},
                      {"backup", ToStringOrNull(route.backup)},
                      {"next_hop", ToStringOrNull(route.next_hop)},
                      {"next_hop_age_s", ToSeconds(os::ReadClock() - route.next_hop_change_time)}});
  }
  json next_hops = json::array();
  for (const auto& [identity, health] : status.next_hops) {
    next_hops.push_back({{"node", identity.name},
                         {"up", health != tunnel::PathHealth::kDown},
                         {"degraded", health == tunnel::PathHealth::kDegraded}});
  }
  const config::RouterConfig& config = node.GetConfig();
  const absl::Status program = node.GetProgramStatus();
  const bool has_device = !config.uplink.name.empty();
  const absl::Status uplink_status =
      has_device ? node.GetUplinkStatus() : MakeFailedPrecondition("uplink.device is not set");
  return AddCommonFields(
      node, status,
      {{"ready", status.is_ready},
       {"map_version", status.map_version},
       {"route_propagation_s", has_device ? ToSeconds(config.uplink_route_propagation) : 0.0},
       {"routes_pending", node.HasPendingRoutes()},
       {"impaired", status.is_impaired},
       {"has_uplink", uplink_status.ok()},
       {"uplink_problem", ToMessageOrNull(uplink_status)},
       {"xdp", program.ok()},
       {"xdp_problem", ToMessageOrNull(program)},
       {"routed_slice_count", routed_slice_count},
       {"routes", std::move(routes)},
       {"next_hops", std::move(next_hops)}});
}

absl::StatusOr<json> BuildReport(server::HostServer& node) {
  ASSIGN_OR_RETURN(const host::HostStatus status, node.GetAgentStatus());
  json vms = json::array();
  std::set<VmId> vms_without_device;
  for (const auto& [attachment, state] : status.vms) {
    vms.push_back(attachment.vm);
    if (state == host::AttachmentState::kNoDevice) vms_without_device.insert(attachment.vm);
  }
  const auto [underlay_problem, recent_repair] = node.GetKernelReport();
  std::set<tunnel::KeyId> attachment_key_ids;
  for (const config::VmConfig& vm : node.ListVms()) {
    if (const auto& keys = vm.attachment.keys) attachment_key_ids.insert(keys->key_id);
  }
  const std::vector<wire::LinkStatus>& routers = status.links.links;
  const bool has_router =
      routers.empty() || std::ranges::any_of(routers, [](const wire::LinkStatus& router) {
        return router.state != wire::LinkState::kDown;
      });
  return AddCommonFields(node, status,
                         {{"ready", status.is_ready && has_router},
                          {"has_router", has_router},
                          {"listen", ToString(node.GetUnderlayEndpoint())},
                          {"map_version", status.map_version},
                          {"flow_count", status.flow_count},
                          {"cached_flow_count", status.cached_flow_count},
                          {"vms", std::move(vms)},
                          {"vms_without_device", vms_without_device},
                          {"underlay_bypassed", !underlay_problem.empty()},
                          {"underlay_problem", underlay_problem},
                          {"has_recent_repair", !recent_repair.empty()},
                          {"recent_repair", recent_repair},
                          {"has_unsaved_state", node.HasUnsavedState()},
                          {"attachment_key_ids", attachment_key_ids},
                          {"vm_count", status.vms.size()}});
}

}  // namespace shardnat::admin
