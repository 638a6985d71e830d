#include "load/record/shared_tables.h"

#include "load/record/json_values.h"

namespace shardnat::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlacementRecord, creation, homes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeSet, role, indexes, is_named)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EventRecord, is_skipped, interval, full_effect, target,
                                   destination, has_timed_out)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterTopology, shards, router_count, public_address_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunRecord, events, topology, placements, gateway_counters,
                                   unscripted_exits, failed_operations, harness_problems)

namespace {

template <typename Row>
void GatherTable(PartGroup& parts, std::deque<Row>& table) {
  const std::vector<Row> rows = parts.GatherRows(std::vector(table.begin(), table.end()));
  table.assign(rows.begin(), rows.end());
}

template <typename Row>
void SumTable(PartGroup& parts, std::vector<Row>& table) {
  table.resize(parts.FindMaximum(table.size()));
  parts.SumRows(table);
}

}  // namespace

void ShareTables(PartGroup& parts, RunRecord& record) {
  using nlohmann::json;
  RunRecord total;
  for (const std::string& message :
       parts.GatherMessages(json(record).dump(-1, ' ', false, json::error_handler_t::replace))) {
    if (!message.empty()) MergeRecord(json::parse(message), total);
  }
  json(total).get_to(record);
  GatherTable(parts, record.routes);
  GatherTable(parts, record.shard_samples);
  GatherTable(parts, record.slice_samples);
  SumTable(parts, record.buckets);
  SumTable(parts, record.resources);
}

}  // namespace shardnat::load
