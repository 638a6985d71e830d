#include "load/record/run_record.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/ids.h"

namespace shardnat::load {
namespace {

constexpr std::array<std::string_view, kRoleCount> kNodeNamePrefixes = {"shard", "router", "host",
                                                                        "etcd"};

template <typename Table>
void AppendRows(const Table& part, Table& total) {
  total.insert(total.end(), part.begin(), part.end());
}

template <typename Row>
void AppendFlowRows(const std::deque<Row>& part, FlowIndex first_flow, std::deque<Row>& total) {
  for (const Row& row : part) total.emplace_back(row).flow += first_flow;
}

template <typename Row>
void AddRows(const std::vector<Row>& part, std::vector<Row>& total) {
  total.resize(std::max(total.size(), part.size()));
  for (size_t index = 0; index < part.size(); ++index) total[index] += part[index];
}

// Every part applies an event to its own processes, so the event spans the times of all parts.
void MergeEvent(const EventRecord& part, EventRecord& total) {
  if (part.is_skipped) return;
  if (total.is_skipped) total = part;
  total.interval = {std::min(total.interval.begin, part.interval.begin),
                    std::max(total.interval.end, part.interval.end)};
  total.full_effect = {std::max(total.full_effect.begin, part.full_effect.begin),
                       std::min(total.full_effect.end, part.full_effect.end)};
  total.target.AddNodes(part.target);
  total.destination.AddNodes(part.destination);
  total.has_timed_out |= part.has_timed_out;
}

}  // namespace

TrafficBucket& TrafficBucket::operator+=(const TrafficBucket& other) {
  scheduled_flow_count += other.scheduled_flow_count;
  offered_flow_count += other.offered_flow_count;
  live_packet_count += other.live_packet_count;
  delivered_packet_count += other.delivered_packet_count;
  delivered_byte_count += other.delivered_byte_count;
  return *this;
}

ResourceSample& ResourceSample::operator+=(const ResourceSample& other) {
  for (size_t role = 0; role < kRoleCount; ++role) cpu_seconds[role] += other.cpu_seconds[role];
  shard_resident_bytes += other.shard_resident_bytes;
  steal_seconds = std::max(steal_seconds, other.steal_seconds);
  return *this;
}

bool NodeSet::Contains(Role node_role, int index) const {
  return role == node_role && std::binary_search(indexes.begin(), indexes.end(), index);
}

void NodeSet::AddNodes(const NodeSet& nodes) {
  std::vector<int> merged;
  std::set_union(indexes.begin(), indexes.end(), nodes.indexes.begin(), nodes.indexes.end(),
                 std::back_inserter(merged));
  indexes = std::move(merged);
}

std::string GetNodeName(Role role, int index) {
  return fmt::format("{}-{}", kNodeNamePrefixes[ToNumber(role)], index);
}

std::string ToString(const NodeSet& nodes) {
  if (nodes.indexes.empty()) return "";
  if (nodes.indexes.size() == 1) return GetNodeName(nodes.role, nodes.indexes.front());
  return fmt::format("{} {} nodes", nodes.indexes.size(), kNodeNamePrefixes[ToNumber(nodes.role)]);
}

std::string DescribeEvent(const WorkloadEvent& event, const EventRecord& record) {
  std::string text(kActionNames[ToNumber(event.action)]);
  if (!record.target.indexes.empty()) text += " " + ToString(record.target);
  if (!record.destination.indexes.empty()) {
    text += (event.is_bidirectional ? " <-> " : " -> ") + ToString(record.destination);
  }
  return record.has_timed_out ? text + " (timed out)" : text;
}

void RunRecord::AddGatewayCounters(std::string_view prefix, const CounterMap& counters) {
  for (const auto& [name, count] : counters) {
    if (count > 0) gateway_counters[fmt::format("{}.{}", prefix, name)] += count;
  }
}

void MergeRecord(RunRecord part, RunRecord& total) {
  const auto first_flow = static_cast<FlowIndex>(total.flows.size());
  // Releases the memory of `part` while that of `total` grows.
  for (; !part.flows.empty(); part.flows.pop_front()) total.flows.push_back(part.flows.front());
  AppendFlowRows(part.lost_packets, first_flow, total.lost_packets);
  AppendFlowRows(part.stray_packets, first_flow, total.stray_packets);
  AppendFlowRows(part.probe_gaps, first_flow, total.probe_gaps);
  AppendFlowRows(part.generator_flows, first_flow, total.generator_flows);
  AppendRows(part.defective_packets, total.defective_packets);
  AppendRows(part.server_errors, total.server_errors);
  AppendRows(part.bare_acks, total.bare_acks);
  AppendRows(part.routes, total.routes);
  AppendRows(part.shard_samples, total.shard_samples);
  AppendRows(part.slice_samples, total.slice_samples);
  AppendRows(part.placements, total.placements);
  AddRows(part.buckets, total.buckets);
  AddRows(part.packet_delays, total.packet_delays);
  AddRows(part.resources, total.resources);
  total.events.resize(std::max(total.events.size(), part.events.size()));
  for (size_t index = 0; index < part.events.size(); ++index) {
    MergeEvent(part.events[index], total.events[index]);
  }
  for (size_t defect = 0; defect < kPacketDefectCount; ++defect) {
    total.defect_counts[defect] += part.defect_counts[defect];
  }
  if (!part.topology.shards.empty()) total.topology = part.topology;
  AddCounters(part.gateway_counters, total.gateway_counters);
  AppendRows(part.unscripted_exits, total.unscripted_exits);
  AppendRows(part.failed_operations, total.failed_operations);
  AppendRows(part.harness_problems, total.harness_problems);
}

}  // namespace shardnat::load
