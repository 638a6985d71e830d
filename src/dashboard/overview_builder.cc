#include "dashboard/overview_builder.h"

#include <algorithm>

#include "base/calendar_time.h"

namespace shardnat::dashboard {
namespace {

using nlohmann::json;
using operations::NodeStatus;

constexpr size_t kMaxListedPrefixCount = 4;  // Of one group.

// The nodes' reports are many times as large as the fields that the page shows.
void KeepFields(json& objects, std::initializer_list<const char*> keys) {
  for (json& object : objects) {
    json reduced;
    for (const char* key : keys) reduced[key] = std::move(object[key]);
    object = std::move(reduced);
  }
}

json CountReadyNodes(const std::vector<NodeStatus>& nodes) {
  return {{"ready", std::ranges::count_if(nodes, &NodeStatus::IsReady)}, {"total", nodes.size()}};
}

json ListFailedNodes(const operations::ClusterStatus& status) {
  json nodes = json::array();
  if (!status.store_error.empty()) {
    nodes.push_back(
        {{"id", "etcd"}, {"state", status.IsStoreAvailable() ? "unreachable" : "down"}});
  }
  for (const NodeStatus* node : status.GetNodes()) {
    const absl::StatusOr<ShardId> shard = ParseShardId(node->name);
    if (node->IsReady() || (shard.ok() && status.FindShard(*shard)->IsStoppedAfterDrain()))
      continue;
    const char* state = node->IsReachable() ? "not ready" : node->is_unlisted ? "unknown" : "down";
    nodes.push_back({{"id", node->name}, {"state", state}});
  }
  return nodes;
}

// A silent shard's XDP program may still translate.
bool AreBilledRatesComplete(const operations::ClusterStatus& status) {
  return status.AreAllSlicesListed() &&
         std::ranges::all_of(status.shards, [](const operations::ShardStatus& shard) {
           return shard.IsSafeToStop() ||
                  (shard.node.IsReachable() && shard.node.GetField("has_tenant_rates", true));
         });
}

bool AreRefusalsComplete(const Sample& sample) {
  return sample.status.AreAllSlicesListed() &&
         std::ranges::all_of(sample.status.shards, [&](const operations::ShardStatus& shard) {
           return !shard.is_member || sample.tenants.refusals_by_shard.contains(shard.node.name);
         });
}

double GetCompletedFraction(uint64_t remaining_count, uint64_t peak_count) {
  if (peak_count == 0) return 1;
  return 1 - static_cast<double>(remaining_count) / static_cast<double>(peak_count);
}

// By kind and state, from the shard with the newest view of etcd. Null if none has answered.
json GetAddressCounts(const operations::ClusterStatus& status) {
  const auto newest = std::ranges::max_element(status.shards, {}, [](const auto& shard) {
    return shard.node.template GetField<store::Revision>("etcd_revision", -1);
  });
  if (newest == status.shards.end() || !newest->node.IsReachable()) return nullptr;
  return {{"shared", newest->node.GetField<CounterMap>("shared_addresses")},
          {"dedicated", newest->node.GetField<CounterMap>("dedicated_addresses")}};
}

}  // namespace

json OverviewBuilder::AddSample(const Sample& sample) {
  const operations::ClusterStatus& status = sample.status;
  json overview = ToJson(status);
  KeepFields(overview["shards"],
             {"id", "state", "ready", "evacuating", "safe_to_stop", "prefix", "failure_domain",
              "session_count", "refused", "is_refused_known"});
  KeepFields(overview["slices"],
             {"prefix", "prefixes", "kind", "native_shard", "owner", "buddy", "protected", "routed",
              "problem", "session_count", "port_utilization", "closed_seconds"});
  for (json& slice : overview["slices"]) {
    auto& prefixes = slice["prefixes"].get_ref<json::array_t&>();
    const size_t listed_count = std::min(prefixes.size(), kMaxListedPrefixCount);
    slice["unlisted_prefix_count"] = prefixes.size() - listed_count;
    prefixes.resize(listed_count);
  }
  for (json& shard : overview["shards"]) {
    const ShardId id = ParseShardId(shard["id"].get<std::string>()).value();
    shard["progress"] = UpdateProgress(status, *status.FindShard(id));
    shard["is_stopped_after_drain"] = status.FindShard(id)->IsStoppedAfterDrain();
  }
  AddProblemDurations(sample.time, overview["problems"]);
  overview.update({{"sample_time", FormatCalendarTime(sample.calendar_time)},
                   {"is_session_count_known", status.IsSessionCountKnown()},
                   {"unreported_slice_count", status.CountUnreportedSlices()},
                   {"addresses", GetAddressCounts(status)},
                   {"failed_nodes", ListFailedNodes(status)},
                   {"routers", CountReadyNodes(status.routers)},
                   {"hosts", CountReadyNodes(status.hosts)},
                   {"traffic", traffic_.AddSample(sample)},
                   {"tenants", tenants_.AddSample(sample)},
                   {"are_refusals_complete", AreRefusalsComplete(sample)},
                   {"are_billed_rates_complete", AreBilledRatesComplete(status)},
                   {"busiest_tenants", RankTenantTraffic(status)},
                   {"failovers", failovers_.AddSample(sample)},
                   {"handoffs", handoffs_.AddSample(sample)}});
  return overview;
}

void OverviewBuilder::AddProblemDurations(Time now, json& problems) {
  first_sample_time_ = std::min(first_sample_time_, now);
  decltype(problem_start_times_) start_times;
  for (json& problem : problems) {
    // A slice's problem continues when its owner changes.
    std::vector<std::string> subjects = problem[problem["slices"].empty() ? "nodes" : "slices"];
    if (subjects.empty()) subjects.emplace_back();
    Time earliest = now;
    for (const std::string& subject : subjects) {
      const auto& entry =
          *problem_start_times_.try_emplace({problem["kind"].get<std::string>(), subject}, now)
               .first;
      start_times.insert(entry);
      earliest = std::min(earliest, entry.second);
    }
    problem["duration_s"] = ToSeconds(now - earliest);
    problem["is_start_known"] = earliest > first_sample_time_;
  }
  problem_start_times_ = std::move(start_times);
}

json OverviewBuilder::UpdateProgress(const operations::ClusterStatus& status,
                                     const operations::ShardStatus& shard) {
  if (shard.is_drained || (!shard.is_draining && !(shard.is_evacuating && !shard.IsSafeToStop()))) {
    peak_work_.erase(shard.id);
    return nullptr;
  }
  operations::RemainingWork work;
  status.AddRemainingWork(shard, shard.is_draining, work);
  if (!shard.is_draining) {
    work = {.replica_count = work.replica_count};  // An evacuation waits for no session.
  } else if (!work.is_session_count_known) {
    return {
        {"fraction", nullptr}, {"session_count", nullptr}, {"replica_count", work.replica_count}};
  }
  operations::RemainingWork& peak = peak_work_[shard.id];
  peak.session_count = std::max(peak.session_count, work.session_count);
  peak.replica_count = std::max(peak.replica_count, work.replica_count);
  // A drain has two steps of equal weight: its sessions end, and then its replicas move.
  double fraction =
      work.session_count > 0 ? 0 : GetCompletedFraction(work.replica_count, peak.replica_count);
  if (shard.is_draining) {
    fraction = (fraction + GetCompletedFraction(work.session_count, peak.session_count)) / 2;
  }
  return {{"fraction", fraction},
          {"session_count", work.session_count},
          {"replica_count", work.replica_count}};
}

}  // namespace shardnat::dashboard
