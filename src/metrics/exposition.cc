#include "metrics/exposition.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>
#include <nlohmann/json.hpp>
#include <span>

namespace shardnat::metrics {
namespace {

using nlohmann::json;
using Labels = std::vector<prometheus::ClientMetric::Label>;

// Exports one field of a report, if it is present. A name that ends in "_total" is a counter.
// Without `key_label`, an array or object is exported as its size.
struct Definition {
  const char* field;
  const char* name;
  const char* help;
  const char* key_label = nullptr;  // For a field that is an object: the label that takes its keys.
};

constexpr Definition kNodeMetrics[] = {
    {"ready", "ready", "1 if the node can carry traffic."},
    {"protocol_version", "protocol_version", "The node's wire protocol version."},
    {"map_version", "map_version", "The version of the placement map in use."},
    {"counters", "events_total", "Packets handled and protocol events.", "event"},
    {"drops", "dropped_total", "Packets and messages dropped.", "reason"},
    {"refused", "refused_packets_total", "First packets of new flows that were refused.", "reason"},
    {"link_problem_counts", "peers_with_link_problems",
     "Peer nodes with a link that is not healthy.", "state"},
    {"etcd_reachable", "shard_etcd_reachable", "1 if etcd answers the shard's own requests."},
    {"etcd_over_quota", "shard_etcd_over_quota", "1 if etcd refuses writes for lack of space."},
    {"cluster_slice_count", "shard_cluster_slices", "The slices that the cluster should have."},
    {"shared_addresses", "shard_shared_addresses", "The cluster's shared addresses.", "state"},
    {"dedicated_addresses", "shard_dedicated_addresses", "The cluster's dedicated addresses.",
     "state"},
    {"draining", "shard_draining", "1 if the shard is draining or drained."},
    {"drained", "shard_drained", "1 if the shard is drained and can be stopped."},
    {"xdp", "xdp_enabled", "1 if the node's fast path runs in the kernel."},
    {"relayed_hosts", "shard_relayed_hosts", "Hosts that the shard reaches only through another."},
    {"unreachable_hosts", "shard_unreachable_hosts",
     "Recently probed hosts that answer the shard on no path."},
    {"usage_bytes", "shard_billed_bytes_total", "The bytes that count as tenants' usage.",
     "direction"},
    {"copied_bytes", "shard_copied_bytes_total",
     "The bytes that a host has sent as copies, which are not billed.", "host"},
    {"usage_protected", "shard_usage_protected",
     "1 if usage reaches this shard's disk and another's."},
    {"usage_file_count", "shard_usage_files", "Usage files, with the copies of other shards'."},
    {"rule_count", "shard_policy_rules", "The policy's rules that the shard applies."},
    {"impaired", "router_impaired", "1 if the router asks hosts and upstream to avoid it."},
    {"routed_slice_count", "router_routed_slices", "Slices whose owner the router reaches."},
    {"vm_count", "attached_vms", "VMs attached to the host."},
    {"flow_count", "host_flows", "Entries in the host's flow table."},
    {"cached_flow_count", "host_cached_flows", "Flows that the host sends to a previous holder."},
};

constexpr Definition kShardMetrics[] = {
    {"has_uplink", "shard_uplink_up",
     "1 if the shard's route to the internet and its gateway work."}};
constexpr Definition kRouterMetrics[] = {
    {"has_uplink", "router_uplink_up", "1 if the router has a working uplink."}};

// Only a slice's owner exports these, so a sum over the shards counts each slice once.
constexpr Definition kSliceMetrics[] = {
    {"protected", "slice_protected", "1 if both replicas are alive and in sync."},
    {"routed", "slice_routed", "1 if a router forwards the slice to its owner."},
    {"epoch", "slice_epoch", "The number of owners that the slice has had."},
    {"reset_count", "slice_resets_total",
     "How often the slice has lost both replicas and its sessions."},
    {"loss_closed_seconds", "slice_closed_seconds",
     "For how long the slice still withholds the ports of lost sessions."},
    {"session_count", "slice_sessions", "Sessions, including those that wait for the buddy."},
    {"uncommitted_record_count", "slice_uncommitted_records",
     "Log records that the buddy has not acknowledged."},
    {"ports", "slice_ports", "Public ports.", "state"},
    {"retained_port_count", "slice_retained_ports",
     "Ports whose flows have ended or expired, and that wait for a former replica's lease."},
    {"port_utilization", "slice_port_utilization_ratio",
     "The fraction of the ports that is bound or in either quarantine."},
};

class MetricSet {
 public:
  void AddFields(std::span<const Definition> definitions, const json& object,
                 const Labels& labels) {
    for (const Definition& definition : definitions) {
      const auto field = object.find(definition.field);
      if (field == object.end()) continue;
      if (definition.key_label == nullptr) {
        AddSample(definition, labels, field->is_structured() ? json(field->size()) : *field);
        continue;
      }
      for (const auto& [key, value] : field->items()) {
        Labels sample_labels = labels;
        sample_labels.push_back({definition.key_label, key});
        AddSample(definition, sample_labels, value);
      }
    }
  }

  std::string Serialize() const {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (const auto& [name, family] : families_) families.push_back(family);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  void AddSample(const Definition& definition, const Labels& labels, const json& value) {
    prometheus::MetricFamily& family = families_[definition.name];
    family.name = std::string("shardnat_") + definition.name;
    family.help = definition.help;
    const bool is_counter = family.name.ends_with("_total");
    family.type = is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& sample = family.metric.emplace_back();
    sample.label = labels;
    (is_counter ? sample.counter.value : sample.gauge.value) =
        value.is_boolean() ? value.get<bool>() : value.get<double>();
  }

  std::map<std::string_view, prometheus::MetricFamily> families_;
};

json AddDerivedSliceFields(json slice) {
  slice["protected"] = slice.at("protection") == "protected";
  json& ports = slice.at("ports");
  // The remaining states partition the pool.
  ports.erase("total");
  ports.erase("restricted");
  return slice;
}

}  // namespace

std::string FormatMetrics(const json& report) {
  const prometheus::ClientMetric::Label node{"node", report.at("id")};
  std::map<std::string, int> link_problem_counts;
  for (const json& problem : report.at("link_problems")) ++link_problem_counts[problem.at("state")];

  MetricSet metrics;
  metrics.AddFields(kNodeMetrics, report, {node});
  metrics.AddFields(report.contains("slices") ? kShardMetrics : kRouterMetrics, report, {node});
  metrics.AddFields(kNodeMetrics, {{"link_problem_counts", link_problem_counts}}, {node});
  for (const json& slice : report.value("slices", json::array())) {
    if (slice.at("role") != "owner") continue;
    metrics.AddFields(kSliceMetrics, AddDerivedSliceFields(slice),
                      {node, {"slice", slice.at("prefix")}});
  }
  return metrics.Serialize();
}

}  // namespace shardnat::metrics
