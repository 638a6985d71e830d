// The read-only queries of Cluster.

#include "fabric/router.h"
#include "sim/cluster.h"

namespace shardnat::sim {
namespace {

void AddWithPrefix(const std::string& prefix, const CounterMap& counters, CounterMap& total) {
  for (const auto& [name, value] : counters) total[prefix + name] += value;
}

template <typename Status>
void AddStatusCounters(const std::string& role, const Status& status, CounterMap& total) {
  AddWithPrefix(role + ".", status.counters, total);
  AddWithPrefix(role + ".dropped.", status.drops, total);
  AddWithPrefix(role + ".link.", status.links.counters, total);
  AddWithPrefix(role + ".link.dropped.", status.links.drops, total);
}

// During a hold-down the buddy gets the packets, and `shardnat status` calls the slice routed too.
bool RoutesTo(const fabric::RouterStatus& status, const fabric::RouteStatus& route, ShardId owner) {
  const auto is_degraded_owner = [&](const fabric::NextHopStatus& next_hop) {
    return next_hop.health == tunnel::PathHealth::kDegraded &&
           next_hop.identity.name == ToString(owner);
  };
  return route.owner == owner &&
         (route.next_hop == owner || std::ranges::any_of(status.next_hops, is_degraded_owner));
}

bool RoutesToEveryOwner(const fabric::RouterStatus& status, const store::ClusterState& state) {
  return std::all_of(state.slices.begin(), state.slices.end(), [&](const auto& entry) {
    const store::SliceRecord& record = entry.second;
    return record.removed ||
           std::any_of(status.routes.begin(), status.routes.end(), [&](const auto& route) {
             return route.slice == record.id && RoutesTo(status, route, record.owner.shard);
           });
  });
}

}  // namespace

Worker& Cluster::GetSliceWorker(Node shard, SliceId slice) const {
  return GetWorker(shard, GetWorkerIndex(slice, options_.shard_worker_count));
}

const shard::HostedSlice* Cluster::FindHostedSlice(Node shard, SliceId slice) const {
  const auto* core = dynamic_cast<shard::ShardWorker*>(GetSliceWorker(shard, slice).core());
  if (core == nullptr || !core->GetSlices().contains(slice)) return nullptr;
  return core->GetSlices().at(slice).get();
}

const slice::Slice* Cluster::FindSlice(Node shard, SliceId slice) const {
  const shard::HostedSlice* hosted = FindHostedSlice(shard, slice);
  return hosted == nullptr ? nullptr : &hosted->slice();
}

std::optional<replication::ReplicaStatus> Cluster::GetReplicaStatus(Node shard,
                                                                    SliceId slice) const {
  const shard::HostedSlice* hosted = FindHostedSlice(shard, slice);
  if (hosted == nullptr) return std::nullopt;
  return hosted->replica().GetStatus(GetSliceWorker(shard, slice).ReadClock());
}

std::vector<slice::SessionInfo> Cluster::ListSessions(Node shard, SliceId slice,
                                                      const slice::SessionFilter& filter) const {
  slice::SessionFilter table_filter = filter;
  table_filter.includes_ended = true;  // The checkers follow the ports.
  std::vector<slice::SessionInfo> sessions;
  const slice::Slice* replica = FindSlice(shard, slice);
  if (replica == nullptr) return sessions;
  for (std::optional<nat::SessionId> cursor = 0; cursor;) {
    const slice::SessionPage page =
        replica->ListSessions(GetSliceWorker(shard, slice).ReadClock(), table_filter, *cursor);
    sessions.insert(sessions.end(), page.sessions.begin(), page.sessions.end());
    cursor = page.next_cursor;
  }
  return sessions;
}

bool Cluster::IsResponsive(Node node) const {
  const auto& workers = machines_.at(node).workers;
  return IsRunning(node) && std::none_of(workers.begin(), workers.end(),
                                         [](const auto& worker) { return worker->IsPaused(); });
}

bool Cluster::IsProtected(SliceId slice) const {
  const store::SliceRecord* record = store_.state()->slices.Find(slice);
  if (record == nullptr || !record->HasWholeBuddy()) return false;
  for (const store::ReplicaId& replica : {record->owner, *record->buddy}) {
    if (!IsRunning(replica) || GetSliceWorker(Node::Shard(replica.shard), slice).IsPaused()) {
      return false;
    }
  }
  const auto status = GetReplicaStatus(Node::Shard(record->owner.shard), slice);
  return status && status->record.generation == record->generation && status->has_lease &&
         status->protection == replication::Protection::kProtected;
}

bool Cluster::IsReady(Node node) const {
  if (node.kind == Node::Kind::kRouter) {
    return RoutesToEveryOwner(GetCore<fabric::Router>(node).GetStatus(), *store_.state());
  }
  return node.kind != Node::Kind::kHost || GetCore<host::HostAgent>(node).GetStatus().is_ready;
}

bool Cluster::IsHealthy() const {
  const store::ClusterState& state = *store_.state();
  if (state.map == nullptr) return false;
  for (const placement::SliceEntry& slice : state.map->slices()) {
    if (!IsProtected(slice.id)) return false;
  }
  for (const auto& [node, machine] : machines_) {
    if (IsResponsive(node) && !IsReady(node)) return false;
  }
  return true;
}

CounterMap Cluster::ReadCounters(Node node) const {
  CounterMap total;
  for (const auto& worker : machines_.at(node).workers) {
    NodeCore* core = worker->core();
    if (const auto* shard = dynamic_cast<shard::ShardWorker*>(core)) {
      const shard::ShardStatus status = shard->GetStatus(worker->ReadClock());
      AddStatusCounters("shard", status, total);
      AddWithPrefix("shard.refused.", status.refusals, total);
    } else if (const auto* router = dynamic_cast<fabric::Router*>(core)) {
      AddStatusCounters("router", router->GetStatus(), total);
    } else if (const auto* host = dynamic_cast<host::HostAgent*>(core)) {
      AddStatusCounters("host", host->GetStatus(), total);
    }
  }
  return total;
}

CounterMap Cluster::GetCounters(Node nodes) const {
  CounterMap total;
  for (const auto& [node, machine] : machines_) {
    if (!nodes.Includes(node)) continue;
    AddCounters(machine.counters_before_crashes, total);
    AddCounters(ReadCounters(node), total);
  }
  return total;
}

uint64_t Cluster::GetCounter(Node nodes, const std::string& name) const {
  return GetCounters(nodes).at(name);
}

}  // namespace shardnat::sim
