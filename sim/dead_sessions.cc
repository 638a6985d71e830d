#include "sim/dead_sessions.h"

namespace shardnat::sim {
namespace {

constexpr int kPollCount = 50;

using SessionStates = absl::flat_hash_map<std::pair<VmId, packet::FlowKey>, std::string>;

SessionStates ListSessionStates(Simulation& simulation) {
  SessionStates states;
  for (const auto& [id, record] : simulation.store().state()->slices) {
    const Node owner = Node::Shard(record.owner.shard);
    for (const slice::SessionInfo& session : simulation.cluster().ListSessions(owner, id)) {
      states[{session.vm, session.flow}] =
          fmt::format("{} in slice {}, {} old and idle for {}", session.state, ToNumber(id),
                      FormatDuration(session.age), FormatDuration(session.idle_duration));
    }
  }
  return states;
}

}  // namespace

void ExpectDeadSessionsToEnd(Simulation& simulation, Duration timeout) {
  std::vector<const Flow*> flows = simulation.traffic().ListDeadFlows();
  simulation.counters()["dead_flows"] += flows.size();
  SessionStates states;
  const auto have_all_ended = [&] {
    states = ListSessionStates(simulation);
    std::erase_if(flows, [&](const Flow* flow) {
      return !states.contains({flow->vm, flow->key}) || simulation.traffic().IsTupleReused(*flow);
    });
    return flows.empty();
  };
  const uint64_t& restart_count = simulation.counters()["restarted_processes"];
  const bool has_slow_snapshots =
      simulation.cluster().options().shard.replication.min_snapshot_chunk_interval > 0s;
  uint64_t previous_count = 0;
  do {
    previous_count = restart_count;
    const auto is_done = [&] { return have_all_ended() || restart_count != previous_count; };
    std::ignore = simulation.RunUntil(is_done, timeout, timeout / kPollCount);
    // After a restart, nothing is committed until the snapshots have ended.
    if (restart_count != previous_count && has_slow_snapshots) {
      std::ignore = simulation.WaitUntilHealthy(timeout);
    }
  } while (!flows.empty() && restart_count != previous_count);
  for (const Flow* flow : flows) {
    simulation.ReportViolation(
        fmt::format("liveness: the dead {} still has a session after {}, which is {}",
                    ToString(*flow), FormatDuration(timeout), states.at({flow->vm, flow->key})));
  }
}

}  // namespace shardnat::sim
