#include "sim/dead_sessions.h"

namespace shardnat::sim {
namespace {

constexpr int kPollCount = 50;

absl::flat_hash_set<std::pair<VmId, packet::FlowKey>> ListSessionFlows(Simulation& simulation) {
  absl::flat_hash_set<std::pair<VmId, packet::FlowKey>> flows;
  for (const auto& [id, record] : simulation.store().state()->slices) {
    const Node owner = Node::Shard(record.owner.shard);
    for (const slice::SessionInfo& session : simulation.cluster().ListSessions(owner, id)) {
      flows.emplace(session.vm, session.flow);
    }
  }
  return flows;
}

}  // namespace

void ExpectDeadSessionsToEnd(Simulation& simulation, Duration timeout) {
  std::vector<const Flow*> flows = simulation.traffic().ListDeadFlows();
  simulation.counters()["dead_flows"] += flows.size();
  const auto have_all_ended = [&] {
    const auto session_flows = ListSessionFlows(simulation);
    std::erase_if(flows, [&](const Flow* flow) {
      return !session_flows.contains({flow->vm, flow->key}) ||
             simulation.traffic().IsTupleReused(*flow);
    });
    return flows.empty();
  };
  if (simulation.RunUntil(have_all_ended, timeout, timeout / kPollCount)) return;
  for (const Flow* flow : flows) {
    simulation.ReportViolation(fmt::format("liveness: the dead {} still has a session after {}",
                                           ToString(*flow), FormatDuration(timeout)));
  }
}

}  // namespace shardnat::sim
