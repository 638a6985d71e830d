#include <algorithm>

#include "admin/json.h"
#include "operations/cluster_status.h"
#include "slice/counter_names.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

json ToNullIfEmpty(const std::string& text) { return text.empty() ? json() : json(text); }

json ToNullIfUnknown(const json& value, bool is_known) { return is_known ? value : json(); }

json ToJson(const NodeStatus& node) {
  json entry = node.report;
  entry["id"] = node.name;
  entry["state"] = node.IsReachable() ? "up" : "down";
  entry["error"] = ToNullIfEmpty(node.error);
  entry["pid"] = ToNullIfUnknown(node.pid, node.pid != 0);
  return entry;
}

json ToJson(const ShardStatus& shard) {
  CounterMap refused = shard.refused;
  Counters<slice::Refusal>().AddTo(refused);  // Every reason appears, even if the shard is down.
  json entry = ToJson(shard.node);
  for (const char* key : {"slices", "member", "member_shards", "draining", "drained"})
    entry.erase(key);
  entry.update(
      {{"state", GetName(shard.state)},
       {"evacuating", shard.is_evacuating},
       {"safe_to_stop", shard.IsSafeToStop()},
       {"prefix", admin::ToStringOrNull(shard.prefix)},
       {"failure_domain", ToNullIfEmpty(shard.failure_domain)},
       {"session_count", ToNullIfUnknown(shard.session_count, shard.is_session_count_known)},
       {"owned_slice_count",
        ToNullIfUnknown(shard.owned_slice_count, shard.are_slice_counts_known)},
       {"buddy_slice_count",
        ToNullIfUnknown(shard.buddy_slice_count, shard.are_slice_counts_known)},
       {"is_refused_known", shard.node.IsReachable()},
       {"refused", refused}});
  return entry;
}

json ToJson(const SliceStatus& slice) {
  json entry = slice.report.is_null() ? json::object() : slice.report;
  for (const char* key : {"role", "protection", "generation"}) entry.erase(key);
  entry["prefixes"] = json::array();
  for (const Ipv4Prefix prefix : slice.prefixes) entry["prefixes"].push_back(ToString(prefix));
  entry.update(
      {{"id", slice.id},
       {"prefix", ToString(slice.prefix)},
       {"kind", GetName(slice.kind)},
       {"native_shard", ToString(slice.native_shard)},
       {"owner", ToString(slice.owner)},
       {"buddy", admin::ToStringOrNull(slice.buddy)},
       {"epoch", slice.epoch},
       {"reset_count", slice.reset_count},
       {"routed", slice.is_routed},
       {"protected", slice.is_protected},
       {"problem", ToNullIfEmpty(slice.problem)},
       {"closed_seconds", ToNullIfUnknown(slice.closed_seconds, slice.AreCountsKnown())},
       {"port_utilization", ToNullIfUnknown(slice.port_utilization, slice.AreCountsKnown())},
       {"session_count", ToNullIfUnknown(slice.session_count, slice.AreCountsKnown())}});
  return entry;
}

json ToJson(const Problem& problem) {
  return {{"severity", GetName(problem.severity)},
          {"kind", problem.kind},
          {"nodes", problem.nodes},
          {"slices", problem.slices},
          {"message", problem.message}};
}

template <typename Item>
json ToJsonArray(const std::vector<Item>& items) {
  json array = json::array();
  for (const Item& item : items) array.push_back(ToJson(item));
  return array;
}

}  // namespace

json ToJson(const ClusterStatus& status) {
  const bool has_loss = std::ranges::any_of(status.problems, [](const Problem& problem) {
    return problem.severity == Severity::kCritical;
  });
  json result = {
      {"healthy", status.is_healthy && !has_loss},
      {"state", GetClusterState(status.problems)},
      {"problems", ToJsonArray(status.problems)},
      {"map_version",
       ToNullIfUnknown(status.map_version, status.map_version > 0 || status.store_error.empty())},
      {"are_all_slices_listed", status.AreAllSlicesListed()},
      {"etcd_error", ToNullIfEmpty(status.store_error)},
      {"shards", json::array()},
      {"spare_shards", json::array()},
      {"slices", ToJsonArray(status.slices)},
      {"routers", ToJsonArray(status.routers)},
      {"hosts", ToJsonArray(status.hosts)}};
  for (const ShardStatus& shard : status.shards) {
    if (shard.is_member) {
      result["shards"].push_back(ToJson(shard));
    } else if (shard.node.IsReachable()) {
      result["spare_shards"].push_back(shard.node.name);
    }
  }
  return result;
}

}  // namespace shardnat::operations
