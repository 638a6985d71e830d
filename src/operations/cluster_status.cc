#include "operations/cluster_status.h"

#include <algorithm>

#include "admin/client.h"
#include "base/status.h"
#include "operations/problem_detection.h"
#include "store/address_queries.h"
#include "store/queries.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using ShardMap = std::map<ShardId, ShardStatus>;
using SliceRecords = std::map<SliceId, store::SliceRecord>;

NodeStatus ParseNodeReply(const std::string& name, const absl::StatusOr<json>& reply) {
  if (const absl::Status& error = reply.status(); !error.ok()) {
    return {.name = name,
            .error = std::string{error.message()},
            .is_unauthenticated = admin::IsCredentialError(error)};
  }
  if (reply->at("id") != name) {
    return {.name = name, .error = "its address belongs to " + reply->at("id").get<std::string>()};
  }
  std::vector<LinkProblem> link_problems;
  for (const json& link : reply->value("link_problems", json::array())) {
    link_problems.push_back({link.at("peer"), link.at("state")});
  }
  // Routers only probe each other, and have no link.
  for (const json& next_hop : reply->value("next_hops", json::array())) {
    const std::string peer = next_hop.at("node");
    if (peer.starts_with("router-") && !next_hop.at("up")) link_problems.push_back({peer, "down"});
  }
  return {.name = name,
          .pid = reply->at("pid"),
          .counters = reply->at("counters"),
          .drops = reply->at("drops"),
          .link_problems = std::move(link_problems),
          .report = *reply};
}

// The error of a malformed id or prefix becomes an exception, like that of any other field.
store::SliceRecord ParseSliceRecord(const json& slice) {
  const auto parse_shard = [&](const char* key) {
    return ParseShardId(slice.at(key).get<std::string>()).value();
  };
  store::SliceRecord record{
      .id = slice.at("id"),
      .prefix = ParseIpv4Prefix(slice.at("prefix").get<std::string>()).value(),
      .native_shard = parse_shard("native_shard"),
      .generation = slice.at("generation"),
      .epoch = slice.at("epoch"),
      .owner = {parse_shard("owner")},
      .reset_count = slice.at("reset_count")};
  for (const auto kind : {store::SliceKind::kSharedGroup, store::SliceKind::kDedicatedGroup}) {
    if (slice.value("kind", "") == GetName(kind)) record.kind = kind;
  }
  if (!slice.at("buddy").is_null()) record.buddy = {parse_shard("buddy")};
  return record;
}

// A shard can be ahead of etcd, which is read at another moment or may have lost data.
void KeepNewestRecord(const store::SliceRecord& record, SliceRecords& records) {
  store::SliceRecord& newest = records.try_emplace(record.id, record).first->second;
  if (!store::IsNewer(newest, record)) newest = record;
}

void AddShardReport(ShardStatus& shard, SliceRecords& records) {
  const json& report = shard.node.report;
  report.at("refused").get_to(shard.refused);
  shard.is_member = report.at("member");
  shard.is_draining = report.at("draining");
  shard.is_drained = report.at("drained");
  shard.is_evacuating = report.at("evacuating");
  for (const json& slice : report.at("slices")) KeepNewestRecord(ParseSliceRecord(slice), records);
}

void AddStoreState(const store::ClusterState& state, ShardMap& shards, SliceRecords& records) {
  for (const auto& [id, record] : state.slices) KeepNewestRecord(record, records);
  for (const auto& [id, registration] : state.registrations) {
    shards[id].prefix = registration.prefix;
    shards[id].failure_domain = registration.failure_domain;
    if (shards[id].node.pid == 0) shards[id].node.pid = static_cast<int>(registration.process_id);
  }
  for (const auto& [id, intent] : state.intents) {
    ShardStatus& shard = shards[id];
    shard.is_removed = intent.membership == store::Membership::kRemoved;
    shard.is_member = !shard.is_removed;
    shard.is_draining = intent.membership == store::Membership::kDraining;
    shard.is_drained = store::IsDrained(state, id);
    shard.is_evacuating = store::IsEvacuating(state, id);
    // Without a stored map, only the shard's report tells a first addition from a loss of data.
    const bool is_placed = state.map ? store::IsPrefixInUse(state, id)
                                     : shard.node.GetField<MapVersion>("map_version", 1) > 0;
    shard.is_add_incomplete = intent.membership == store::Membership::kActive && !is_placed;
  }
  for (auto& [id, shard] : shards) {
    // A shard's revision follows that of a new etcd backwards, and it then writes its records back.
    const NodeStatus& node = shard.node;
    shard.is_ahead_of_store = node.GetField<store::Revision>("etcd_revision") > state.revision ||
                              node.GetField<size_t>("etcd_repair_count") > 0;
  }
}

// Returns nullptr unless the shard has answered that it has `role` in the record's epoch.
const json* FindReplicaReport(const ShardStatus& shard, const store::SliceRecord& record,
                              const char* role) {
  if (shard.node.report.is_null()) return nullptr;
  for (const json& slice : shard.node.report.at("slices")) {
    if (slice.at("id") == record.id && slice.at("epoch") == record.epoch &&
        slice.value("role", "") == role)
      return &slice;
  }
  return nullptr;
}

// Whether a router sends the slice's packets to its buddy, which relays new flows to the owner.
bool IsRoutedToBuddy(const SliceStatus& slice, std::span<const NodeStatus> routers) {
  const auto is_route_to_buddy = [&](const json& route) {
    return route.at("prefix") == ToString(slice.prefix) &&
           route.at("next_hop") == ToString(*slice.buddy);
  };
  return slice.is_protected && std::ranges::any_of(routers, [&](const NodeStatus& router) {
           return std::ranges::any_of(router.GetField<std::vector<json>>("routes"),
                                      is_route_to_buddy);
         });
}

SliceStatus BuildSliceStatus(const store::SliceRecord& record, std::span<const NodeStatus> routers,
                             ShardMap& shards) {
  SliceStatus slice{.id = record.id,
                    .prefix = record.prefix,
                    .native_shard = record.native_shard,
                    .kind = record.kind,
                    .prefixes = {record.prefix},
                    .owner = record.owner.shard,
                    .epoch = record.epoch,
                    .reset_count = record.reset_count};
  ShardStatus& owner = shards[slice.owner];
  ++owner.owned_slice_count;
  if (record.buddy.has_value()) {
    slice.buddy = record.buddy->shard;
    ++shards[*slice.buddy].buddy_slice_count;
  }
  const json* report = FindReplicaReport(owner, record, "owner");
  if (report == nullptr) {
    slice.problem = owner.node.name.empty()         ? "owner_unlisted"
                    : owner.node.is_unauthenticated ? "owner_unauthenticated"
                    : owner.node.report.is_null()   ? "owner_down"
                                                    : "owner_not_serving";
    owner.is_session_count_known = false;
    return slice;
  }
  slice.report = *report;
  slice.session_count = report->value("session_count", uint64_t{0});
  slice.closed_seconds = report->value("closed_seconds", 0.0);
  // Release 0.7.0 lacks this field.
  slice.has_lost_flows = report->value("loss_closed_seconds", slice.closed_seconds) > 0;
  slice.port_utilization = report->value("port_utilization", 0.0);
  owner.session_count += slice.session_count;

  const std::string protection = report->value("protection", "unknown");
  if (protection != "protected") {
    slice.problem = protection;
  } else if (!slice.buddy || FindReplicaReport(shards[*slice.buddy], record, "buddy") == nullptr) {
    const bool is_unlisted = slice.buddy && shards[*slice.buddy].node.name.empty();
    slice.problem = is_unlisted ? "buddy_unlisted" : "buddy_down";
    if (slice.buddy && shards[*slice.buddy].node.is_unauthenticated) {
      slice.problem = "buddy_unauthenticated";
    }
  }
  slice.is_protected = slice.problem.empty();
  if (!report->value("has_lease", false)) {
    slice.problem = "no_lease";
  } else if (!report->value("routed", false)) {
    const bool is_served = IsRoutedToBuddy(slice, routers) && shards[*slice.buddy].node.IsReady() &&
                           owner.node.GetField("has_uplink", true);
    slice.problem = is_served ? "routed_to_buddy" : "not_routed";
  } else if (!owner.node.GetField("has_uplink", true)) {
    slice.problem = "no_uplink";
  } else {
    slice.is_routed = true;
  }
  return slice;
}

void AddGroupPrefixes(const absl::StatusOr<store::ClusterStatePointer>& state,
                      ClusterStatus& status) {
  const auto add_prefix = [&](SliceId id, const absl::StatusOr<Ipv4Prefix>& prefix) {
    const auto slice = std::ranges::lower_bound(status.slices, id, {}, &SliceStatus::id);
    if (prefix.ok() && slice != status.slices.end() && slice->id == id)
      slice->prefixes.insert(*prefix);
  };
  if (state.ok()) {
    for (const auto& [prefix, group] : GetAddressBlocks(**state)) add_prefix(group, prefix);
  }
  for (const ShardStatus& shard : status.shards) {
    if (!shard.node.IsReachable()) continue;
    for (const json& replica : shard.node.report.at("slices")) {
      for (const std::string& text : replica.value("prefixes", std::vector<std::string>())) {
        add_prefix(replica.at("id"), ParseIpv4Prefix(text));
      }
    }
  }
}

// Without etcd, only the other shards can tell whether a silent shard has been removed.
void AddReportedMembership(ShardMap& shards) {
  NodeNames members;
  for (const auto& [id, shard] : shards) {
    members.merge(shard.node.GetField<NodeNames>("member_shards"));
  }
  for (auto& [id, shard] : shards) {
    if (!members.empty() && shard.node.report.is_null()) {
      shard.is_member = members.contains(ToString(id));
    }
  }
}

// Without a current etcd, only the agreement of both replicas shows that a record is the latest.
void MarkUnknownSliceCounts(ClusterStatus& status) {
  if (status.store_error.empty() && !status.IsStoreBehind()) return;
  if (status.AreAllSlicesListed() && std::ranges::all_of(status.slices, &SliceStatus::is_protected))
    return;
  for (ShardStatus& shard : status.shards) {
    if (shard.node.IsReachable()) continue;
    shard.are_slice_counts_known = false;
    shard.is_session_count_known = false;
  }
}

ShardState GetShardState(const ShardStatus& shard) {
  if (shard.node.is_unlisted || shard.node.is_unauthenticated) return ShardState::kUnknown;
  if (!shard.node.IsReachable()) return ShardState::kDown;
  if (shard.is_drained || !shard.is_member) return ShardState::kDrained;
  return shard.is_draining ? ShardState::kDraining : ShardState::kActive;
}

}  // namespace

std::string_view GetName(ShardState state) {
  constexpr std::array kNames = {"active", "draining", "drained", "down", "unknown"};
  return kNames.at(ToNumber(state));
}

bool SliceStatus::Contains(Ipv4Address address) const {
  return std::ranges::any_of(prefixes, [&](Ipv4Prefix entry) { return entry.Contains(address); });
}

bool SliceStatus::AwaitsLease() const {
  return report.contains("lease_holders") && !report.at("lease_holders").empty() &&
         (closed_seconds > 0 || report.value("retained_port_count", 0) > 0);
}

const ShardStatus* ClusterStatus::FindShard(ShardId id) const {
  const auto match = std::find_if(shards.begin(), shards.end(),
                                  [&](const ShardStatus& shard) { return shard.id == id; });
  return match == shards.end() ? nullptr : &*match;
}

std::vector<const NodeStatus*> ClusterStatus::GetNodes() const {
  std::vector<const NodeStatus*> nodes;
  for (const ShardStatus& shard : shards) {
    if (shard.is_member) nodes.push_back(&shard.node);
  }
  for (const auto* group : {&routers, &hosts}) {
    for (const NodeStatus& node : *group) nodes.push_back(&node);
  }
  return nodes;
}

size_t ClusterStatus::CountUnreportedSlices() const {
  if (store_error.empty() && !IsStoreBehind()) return 0;
  std::optional<size_t> slice_count;  // The least, because a shard may have missed a removal.
  for (const ShardStatus& shard : shards) {
    const auto count = shard.node.GetField<size_t>("cluster_slice_count");
    if (count > 0) slice_count = std::min(slice_count.value_or(count), count);
  }
  return std::max(slice_count.value_or(0), slices.size()) - slices.size();
}

bool ClusterStatus::AreAllSlicesListed() const {
  if (slices.empty()) return store_error.empty() && !IsStoreBehind();
  return CountUnreportedSlices() == 0;
}

bool ClusterStatus::IsSessionCountKnown() const {
  return AreAllSlicesListed() && std::ranges::all_of(slices, &SliceStatus::AreCountsKnown);
}

NodeNames ClusterStatus::ListShardsWithStoreAccess() const {
  NodeNames names;
  for (const ShardStatus& shard : shards) {
    if (shard.node.GetField<bool>("etcd_reachable")) names.insert(shard.node.name);
  }
  return names;
}

bool ClusterStatus::IsStoreAvailable() const {
  return store_error.empty() || !ListShardsWithStoreAccess().empty();
}

absl::Status ClusterStatus::CheckHealth() const {
  const auto problem = std::ranges::find_if(problems, &Problem::makes_unhealthy);
  return problem == problems.end() ? absl::OkStatus() : absl::UnavailableError(problem->message);
}

bool ClusterStatus::IsStoreBehind() const {
  MapVersion version = GetNewestMapVersion();
  // A BGP fabric has no routers. Hosts keep their map after the loss of every shard, so it must not
  // block a change.
  for (const NodeStatus& host : hosts) version = std::max(version, host.GetMapVersion());
  return std::ranges::any_of(shards, &ShardStatus::is_ahead_of_store) ||
         (store_error.empty() && version > map_version);
}

MapVersion ClusterStatus::GetNewestMapVersion() const {
  MapVersion version = map_version;
  // Routers report their shards' version, and operator.toml need not list the shards.
  for (const NodeStatus& router : routers) version = std::max(version, router.GetMapVersion());
  return version;
}

bool ClusterStatus::IsInconsistent() const {
  const auto has_unexpected_role = [&](const SliceStatus& slice) {
    return slice.problem == "owner_not_serving" || (slice.problem == "buddy_down" && slice.buddy &&
                                                    FindShard(*slice.buddy)->node.IsReachable());
  };
  return std::ranges::any_of(slices, has_unexpected_role) || IsStoreBehind() ||
         std::ranges::count(problems, "map_missing", &Problem::kind) > 0;
}

void ClusterStatus::AddRemainingWork(const ShardStatus& shard, bool is_drain,
                                     RemainingWork& work) const {
  work.replica_count += shard.owned_slice_count + shard.buddy_slice_count;
  if (is_drain && !AreAllSlicesListed()) work.is_session_count_known = false;
  for (const SliceStatus& slice : slices) {
    if (is_drain ? !slice.BelongsTo(shard.id) : slice.owner != shard.id) continue;
    work.session_count += slice.session_count;
    work.is_session_count_known &= slice.AreCountsKnown();
  }
}

std::optional<std::string> ClusterStatus::DescribeAwaitedLeases(
    const std::function<bool(const SliceStatus&)>& is_selected) const {
  NodeNames holders;
  double remaining_seconds = 0;
  for (const SliceStatus& slice : slices) {
    if (!slice.AwaitsLease() || !is_selected(slice)) continue;
    for (const json& holder : slice.report.at("lease_holders")) {
      holders.insert(holder.value("shard", ""));
      remaining_seconds = std::max(remaining_seconds, holder.value("remaining_seconds", 0.0));
    }
  }
  if (holders.empty()) return std::nullopt;
  return fmt::format("{} may still translate for {:.0f} s", FormatNodeNames(holders),
                     remaining_seconds);
}

bool ClusterStatus::HasSuccessors() const {
  const auto is_successor = [](const ShardStatus& shard) {
    return shard.state == ShardState::kActive && shard.is_member && !shard.is_evacuating;
  };
  return std::ranges::count_if(shards, is_successor) >= 2;
}

absl::Status ClusterStatus::CheckSafeToStop(const ShardStatus& shard) const {
  if (shard.IsSafeToStop()) return absl::OkStatus();
  if (!shard.HoldsSlices()) {
    return absl::UnavailableError(
        "not safe to stop: neither it nor etcd says which slices it holds");
  }
  return MakeError(absl::StatusCode::kUnavailable,
                   "not safe to stop: still holds slices, {} as owner and {} as buddy{}",
                   shard.owned_slice_count, shard.buddy_slice_count,
                   HasSuccessors() ? "" : "; waiting until two other shards are active");
}

ClusterStatus BuildClusterStatus(const absl::StatusOr<store::ClusterStatePointer>& state,
                                 const NodeReplies& replies,
                                 std::vector<std::string> failed_store_members) {
  ClusterStatus status{.store_error = std::string{state.status().message()},
                       .failed_store_members = std::move(failed_store_members)};
  ShardMap shards;
  SliceRecords records;
  for (const auto& [name, reply] : replies) {
    const absl::StatusOr<ShardId> shard = ParseShardId(name);
    NodeStatus& node = shard.ok()                 ? shards[*shard].node
                       : ParseRouterId(name).ok() ? status.routers.emplace_back()
                                                  : status.hosts.emplace_back();
    try {
      node = ParseNodeReply(name, reply);
      if (!shard.ok()) continue;
      shards[*shard].is_member = !state.ok();  // Unless the shard or etcd says otherwise.
      if (node.IsReachable()) AddShardReport(shards[*shard], records);
      status.map_version = std::max(status.map_version, node.GetMapVersion());
    } catch (const std::exception& error) {
      node = {.name = name, .error = fmt::format("incompatible status format: {}", error.what())};
    }
  }
  if (state.ok()) {
    AddStoreState(**state, shards, records);
    if ((*state)->map) status.map_version = std::max(status.map_version, (*state)->map->version());
  }
  for (const auto& [id, record] : records) {
    if (!record.removed) status.slices.push_back(BuildSliceStatus(record, status.routers, shards));
  }
  if (!state.ok()) AddReportedMembership(shards);
  for (auto& [id, shard] : shards) {
    shard.id = id;
    if (shard.node.name.empty()) {
      shard.node = {.name = ToString(id), .error = "no admin address", .is_unlisted = true};
    }
    shard.state = GetShardState(shard);
    status.shards.push_back(std::move(shard));
  }
  for (auto* group : {&status.routers, &status.hosts}) {
    std::ranges::sort(*group, NodeNameOrder(), &NodeStatus::name);
  }
  AddGroupPrefixes(state, status);
  if (state.ok() && (*state)->map && (*state)->map->version() == status.map_version) {
    for (SliceStatus& slice : status.slices)
      slice.is_in_map = (*state)->map->FindSlice(slice.id) != nullptr;
  }
  MarkUnknownSliceCounts(status);
  status.problems = DetectProblems(status);
  status.is_healthy = status.CheckHealth().ok();
  return status;
}

}  // namespace shardnat::operations
