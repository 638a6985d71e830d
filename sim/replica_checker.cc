#include "sim/replica_checker.h"

#include "store/address_queries.h"

namespace shardnat::sim {
namespace {

constexpr int kMaxWritesPerSecond = 40;

}  // namespace

bool ReplicaChecker::SliceState::HasEndpointOf(const Flow& flow) const {
  return std::ranges::any_of(
      prefixes, [&](Ipv4Prefix prefix) { return prefix.Contains(flow.public_endpoint->address); });
}

void ReplicaChecker::ObserveStore(const store::ClusterState& state) {
  lost_flow_checker_.ObserveStore(state);
  for (const auto& [id, record] : state.slices) {
    SliceState& slice = slices_[id];
    for (const Ipv4Prefix prefix : ListPrefixes(state, record)) slice.prefixes.insert(prefix);
    if (is_repairing_store_ && record.generation == slice.record.generation &&
        std::tie(record.owner, record.buddy) != std::tie(slice.record.owner, slice.record.buddy) &&
        !IsKnownToAReplica(slice.record)) {
      slice.record = {};
    }
    // A later restore can bring back a write that an earlier one has lost.
    const bool is_first_seen =
        slice.seen_versions.emplace(record.epoch, record.generation, record.owner).second;
    if (record.epoch == slice.record.epoch && record.owner != slice.record.owner &&
        (is_first_seen || IsNewer(record, slice.record))) {
      world_.ReportViolation(fmt::format("invariant: epoch {} of slice {} has two owners",
                                         record.epoch, ToNumber(id)));
    }
    if (!IsNewer(record, slice.record)) continue;
    partial_buddy_checker_.ObserveRecord(slice.record, record);
    slice.record = record;
    DetectFlapping(slice);
    DetectLoss(slice);
    for (const Flow& flow : traffic_.flows()) CheckReplicasHoldFlow(slice, flow);
  }
}

void ReplicaChecker::FinishStoreRepair(const store::ClusterState& state) {
  is_repairing_store_ = false;
  for (const auto& [id, record] : state.slices) {
    store::SliceRecord& newest = slices_.at(id).record;
    if (IsKnownToAReplica(newest)) continue;
    // A stored record that is older than a survivor's could name only crashed replicas, and so
    // excuse the loss of every flow.
    for (const Node shard : GetRunningReplicas(std::exchange(newest, record))) {
      const auto status = cluster_.GetReplicaStatus(shard, id);
      if (status && status->record.generation > newest.generation) newest = status->record;
    }
  }
  CheckAllFlows();
}

void ReplicaChecker::ObserveCrash() {
  for (auto& [id, slice] : slices_) DetectLoss(slice);
}

void ReplicaChecker::DetectFlapping(SliceState& slice) {
  if (world_.now() >= slice.write_count_start + 1s) {
    slice.write_count_start = world_.now();
    slice.write_count = 0;
  }
  if (++slice.write_count != kMaxWritesPerSecond) return;
  world_.ReportViolation(fmt::format("flapping: the record of slice {} changed {} times in 1 s",
                                     ToNumber(slice.record.id), slice.write_count));
}

void ReplicaChecker::DetectLoss(SliceState& slice) {
  const bool is_lost = !slice.record.removed && GetWholeReplicas(slice.record).empty();
  if (std::exchange(slice.is_lost, is_lost) || !is_lost) return;
  world_.WriteTrace(TraceLevel::kEvents, "both replicas of slice {} are lost",
                    ToNumber(slice.record.id));
  ++world_.counters()["double_losses"];
  if (partial_buddy_checker_.IsBuddyIncomplete(slice.record)) {
    ++world_.counters()["partial_buddies.lost_owner"];
  }
  LoseFlows(slice);
}

void ReplicaChecker::LoseFlows(const SliceState& slice) {
  for (const Ipv4Prefix prefix : slice.prefixes) {
    lost_flow_checker_.RecordLoss(slice.record, prefix, traffic_.flows());
    traffic_.LoseFlows(prefix);
  }
}

std::vector<Node> ReplicaChecker::GetRunningReplicas(const store::SliceRecord& record) const {
  std::vector<Node> replicas;
  if (cluster_.IsRunning(record.owner)) replicas.push_back(Node::Shard(record.owner.shard));
  if (record.buddy && cluster_.IsRunning(*record.buddy)) {
    replicas.push_back(Node::Shard(record.buddy->shard));
  }
  return replicas;
}

std::vector<Node> ReplicaChecker::GetWholeReplicas(const store::SliceRecord& record) const {
  std::vector<Node> replicas = GetRunningReplicas(record);
  if (partial_buddy_checker_.IsBuddyIncomplete(record)) {
    std::erase(replicas, Node::Shard(record.buddy->shard));
  }
  return replicas;
}

bool ReplicaChecker::IsKnownToAReplica(const store::SliceRecord& record) const {
  return std::ranges::any_of(GetRunningReplicas(record), [&](Node shard) {
    const auto status = cluster_.GetReplicaStatus(shard, record.id);
    return status && status->record.generation >= record.generation;
  });
}

bool ReplicaChecker::HoldsLastReplica(Node node) const {
  return std::any_of(slices_.begin(), slices_.end(), [&](const auto& entry) {
    const store::SliceRecord& record = entry.second.record;
    return !record.removed && GetWholeReplicas(record) == std::vector{node};
  });
}

void ReplicaChecker::CheckFlow(const Flow& flow) {
  lost_flow_checker_.CheckFlow(flow);
  for (const auto& [id, slice] : slices_) {
    CheckReplicasHoldFlow(slice, flow);
    // The XDP program of a killed process can be the first to translate a packet of a lost session.
    if (slice.is_lost && flow.IsLive(world_.now()) && slice.HasEndpointOf(flow)) LoseFlows(slice);
  }
}

void ReplicaChecker::CheckOwnersAreUnique() {
  for (const auto& [id, slice] : slices_) {
    std::set<Epoch> epochs;
    for (int index = 0; index < cluster_.GetShardCount(); ++index) {
      const auto status = cluster_.GetReplicaStatus(Node::Shard(index), id);
      // The previous owner keeps its role in a handoff, when it already has the next record.
      if (!status || status->role != replication::Role::kOwner || !status->record.buddy ||
          status->record.owner.shard != Node::Shard(index).ToShardId() ||
          epochs.insert(status->record.epoch).second) {
        continue;
      }
      world_.ReportViolation(
          fmt::format("invariant: two shards with a buddy act as the owner of epoch {} of slice {}",
                      status->record.epoch, ToNumber(id)));
    }
  }
}

void ReplicaChecker::CheckAllFlows() {
  CheckOwnersAreUnique();
  for (const Flow& flow : traffic_.flows()) {
    if (flow.IsLive(world_.now())) CheckFlow(flow);
  }
}

void ReplicaChecker::CheckReplicasHoldFlow(const SliceState& slice, const Flow& flow) {
  if (!flow.IsLive(world_.now()) || !slice.HasEndpointOf(flow)) return;
  const store::SliceRecord& record = slice.record;
  CheckNoLeaseCoversAnotherFlow(record.id, flow);
  if (partial_buddy_checker_.IsBuddyIncomplete(record)) {
    partial_buddy_checker_.CheckFlow(record, flow);
  }
  for (const Node shard : GetWholeReplicas(record)) {
    const auto sessions =
        cluster_.ListSessions(shard, record.id, {.public_endpoint = flow.public_endpoint});
    if (!sessions.empty() && sessions.front().flow == flow.key) continue;
    world_.ReportViolation(fmt::format(
        "P1: {}, a recorded replica of slice {}, lacks the translated session {} of {}",
        ToString(shard), ToNumber(record.id), ToString(*flow.public_endpoint), ToString(flow)));
  }
}

// Also covers deposed owners and replaced buddies, whether or not a packet can reach them.
void ReplicaChecker::CheckNoLeaseCoversAnotherFlow(SliceId slice, const Flow& flow) {
  for (int index = 0; index < cluster_.GetShardCount(); ++index) {
    const Node shard = Node::Shard(index);
    for (const slice::SessionInfo& session :
         cluster_.ListSessions(shard, slice, {.public_endpoint = flow.public_endpoint})) {
      // A dormant session translates again only after a commit, or a proof of ownership.
      if (session.state == "pending" || session.state == "dormant" || session.state == "deleting" ||
          session.state == "unconfirmed" || (session.flow == flow.key && session.vm == flow.vm) ||
          !cluster_.GetReplicaStatus(shard, slice)->may_translate) {
        continue;
      }
      world_.ReportViolation(fmt::format(
          "P2: {} may translate {} for {}, but it is the endpoint of {}", ToString(shard),
          ToString(session.public_endpoint), ToString(session.flow), ToString(flow)));
    }
  }
}

void ReplicaChecker::CheckSessionsAreUnique() {
  std::map<std::pair<VmId, packet::FlowKey>, Endpoint> public_endpoints;
  for (const auto& [id, slice] : slices_) {
    if (!cluster_.IsRunning(slice.record.owner)) continue;
    for (const auto& session : cluster_.ListSessions(Node::Shard(slice.record.owner.shard), id)) {
      // The buddy may have applied the Delete, or may never get the Create.
      if (session.state == "deleting" || session.state == "unconfirmed") continue;
      const auto [entry, is_new] =
          public_endpoints.try_emplace({session.vm, session.flow}, session.public_endpoint);
      if (is_new) continue;
      world_.ReportViolation(fmt::format("invariant: {} has two sessions, {} and {}",
                                         ToString(session.flow), ToString(entry->second),
                                         ToString(session.public_endpoint)));
    }
  }
}

bool ReplicaChecker::AreReplicasEqual(SliceId slice) const {
  std::vector<std::map<Endpoint, packet::FlowKey>> tables;
  for (const Node shard : GetRunningReplicas(slices_.at(slice).record)) {
    auto& table = tables.emplace_back();
    for (const auto& session : cluster_.ListSessions(shard, slice)) {
      table[session.public_endpoint] = session.flow;
    }
  }
  return tables.size() == 2 && tables[0] == tables[1];
}

}  // namespace shardnat::sim
