#include "admin/handlers/common_report.h"
#include "admin/handlers/node_report.h"
#include "admin/json.h"
#include "store/queries.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

struct WorkerStatus : shard::ShardStatus {
  bool is_ready = false;
  store::ClusterStatePointer cluster_state;
};

json BuildSliceReport(const shard::HostedSliceStatus& hosted) {
  const replication::ReplicaStatus& replica = hosted.replica;
  const store::SliceRecord& record = replica.record;
  const nat::PortUsage& ports = hosted.slice.ports;
  return {{"id", record.id},
          {"prefix", ToString(record.prefix)},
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
          {"routed", hosted.is_routed},
          {"uncommitted_record_count", replica.uncommitted_record_count},
          {"session_count", hosted.slice.session_count},
          {"pending_session_count", hosted.slice.pending_session_count},
          {"referral_count", hosted.slice.referral_count},
          {"closed_seconds",
           std::chrono::ceil<std::chrono::seconds>(hosted.slice.closed_duration).count()},
          {"ports",
           {{"total", ports.total_count},
            {"bound", ports.bound_count},
            {"quarantined", ports.quarantined_count},
            {"free", ports.free_count},
            {"restricted", ports.restricted_count}}}};
}

json BuildOutputReport(const std::vector<WorkerStatus>& workers) {
  std::set<std::string> relayed_hosts;
  std::set<std::string> unreachable_hosts;
  for (const WorkerStatus& worker : workers) {
    for (const auto& [endpoint, relay] : worker.silent_hosts) {
      (relay ? relayed_hosts : unreachable_hosts).insert(ToString(endpoint));
    }
  }
  const absl::Status& uplink = workers.front().uplink;
  return {{"has_router", std::ranges::all_of(workers, &WorkerStatus::has_healthy_router)},
          {"has_uplink", uplink.ok()},
          {"uplink_problem", uplink.ok() ? json() : json(std::string(uplink.message()))},
          {"relayed_hosts", relayed_hosts},
          {"unreachable_hosts", unreachable_hosts}};
}

}  // namespace

absl::StatusOr<json> BuildReport(server::ShardServer& node) {
  std::vector<WorkerStatus> workers;
  std::vector<Ipv4Prefix> blocked_destinations;
  for (int index = 0; index < node.GetWorkerCount(); ++index) {
    RETURN_IF_ERROR(node.RunOnWorker(index, [&](shard::ShardWorker& core, Time now) {
      workers.push_back({core.GetStatus(now), false, core.GetClusterState()});
      blocked_destinations = core.GetConfig().blocked_destinations;
    }));
    workers.back().is_ready = workers.back().has_healthy_router && workers.back().uplink.ok();
  }
  ASSIGN_OR_RETURN(json report, BuildCommonReport(node, workers));
  CounterMap refusals;
  json slices = json::array();
  for (const WorkerStatus& worker : workers) {
    AddCounters(worker.refusals, refusals);
    for (const auto& slice : worker.slices) slices.push_back(BuildSliceReport(slice));
  }
  const flowlog::FlowLogStatus flow_log = node.GetFlowLog().GetStatus();
  report["counters"].update({{"flow_log_records_written", flow_log.written_record_count},
                             {"flow_log_records_lost", flow_log.lost_record_count},
                             {"ipfix_records_exported", flow_log.exported_record_count},
                             {"ipfix_messages_dropped", flow_log.dropped_ipfix_message_count}});
  report.update(BuildOutputReport(workers));
  const ShardId id = node.GetConfig().core.id;
  const store::ClusterState& state = *workers.front().cluster_state;
  const store::Membership membership = GetMembership(state, id);
  report.update(
      {{"incarnation", node.GetIncarnation()},
       {"map_version", GetMinimum<WorkerStatus, MapVersion>(workers, &WorkerStatus::map_version)},
       {"member", membership != store::Membership::kRemoved},
       {"draining", membership == store::Membership::kDraining},
       {"drained", IsDrained(state, id)},
       {"evacuating", IsEvacuating(state, id)},
       {"etcd_reachable", workers.front().store_access.is_direct},
       {"etcd_relay", ToStringOrNull(workers.front().store_access.relay_shard)},
       {"etcd_revision", state.revision},
       {"etcd_repair_count", state.repairs.size()},
       {"xdp", node.GetConfig().uses_xdp},
       {"flow_log_error",
        flow_log.disk_status.ok() ? json() : json(std::string(flow_log.disk_status.message()))},
       {"refused", refusals},
       {"slices", std::move(slices)}});
  for (const Ipv4Prefix prefix : blocked_destinations) {
    report["blocked_destinations"].push_back(ToString(prefix));
  }
  return report;
}

}  // namespace shardnat::admin
