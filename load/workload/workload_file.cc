#include "load/workload/workload_file.h"

#include <numeric>
#include <set>

#include "base/ids.h"
#include "load/workload/event_reader.h"
#include "load/workload/table_reader.h"

namespace shardnat::load {
namespace {

constexpr int kSchemaVersion = 1;
constexpr int kMaxShardCount = 1024;
constexpr int kMaxRouterCount = 256;
constexpr int kMaxVmCount = 4'000'000;
constexpr int kMaxAddressCount = 65'536;
constexpr int kMaxProbeCount = 1'000'000;
constexpr int kMinPacketBytes = 28;
constexpr int kMaxBurstPacketCount = 10'000;
constexpr double kMaxZipfExponent = 10;
constexpr double kMaxScaleFactor = 512;

void ReadPhases(const TableReader& table, Phases& phases) {
  table.ReadDuration("prefill_s", phases.prefill);
  table.ReadDuration("warmup_s", phases.warmup);
  table.ReadDuration(table.Require("measure_s"), phases.measure);
  table.ReadDuration(table.Require("audit_s"), phases.audit);
  table.ReadDuration("audit_sweep_s", phases.audit_sweep);
}

void ReadTopology(const TableReader& table, Topology& topology) {
  table.ReadNumber(table.Require("shard_count"), topology.shard_count, 2, kMaxShardCount);
  table.ReadNumber("spare_shard_count", topology.spare_shard_count, 0, kMaxShardCount);
  table.ReadNumber("router_count", topology.router_count, 1, kMaxRouterCount);
  table.ReadNumber(table.Require("host_count"), topology.host_count, 1, kMaxHostCount);
  table.ReadNumber(table.Require("vm_count"), topology.vm_count, 0, kMaxVmCount);
  table.ReadNumber("public_addresses_per_shard", topology.public_addresses_per_shard, 1,
                   kMaxAddressCount);
  table.ReadFraction("colocated_vm_fraction", topology.colocated_vm_fraction);
  table.ReadDuration("map_propagation_s", topology.map_propagation);
  table.ReadDuration("route_propagation_ms", topology.route_propagation);
}

void ReadTimeouts(const TableReader& table, Timeouts& timeouts) {
  table.ReadDuration("tcp_established_idle_s", timeouts.tcp_established_idle);
  table.ReadDuration("tcp_handshake_idle_s", timeouts.tcp_handshake_idle);
  table.ReadDuration("tcp_closed_linger_s", timeouts.tcp_closed_linger);
  table.ReadDuration("udp_idle_s", timeouts.udp_idle);
  table.ReadDuration("port_reuse_delay_s", timeouts.port_reuse_delay);
}

void ReadProbes(const TableReader& table, Probes& probes) {
  table.ReadNumber("flow_count", probes.flow_count, 0, kMaxProbeCount);
  table.ReadDuration("interval_ms", probes.interval);
  table.CheckCondition(probes.interval >= 1ms, "interval_ms", "must be at least 1");
  table.ReadNumber("size_bytes", probes.size_bytes, kMinPacketBytes, kMaxPacketBytes);
  table.ReadDistribution("lifetime_s", probes.lifetime_s);
}

TenantGroup ReadTenantGroup(const TableReader& table) {
  TenantGroup group;
  table.ReadValue(table.Require("name"), group.name);
  table.ReadNumber(table.Require("tenant_count"), group.tenant_count, 1, kMaxVmCount);
  table.ReadNumber(table.Require("vm_count"), group.vm_count, 1, kMaxVmCount);
  table.ReadNumber("tenant_zipf_exponent", group.tenant_zipf_exponent, 0, kMaxZipfExponent);
  table.ReadNumber("vm_zipf_exponent", group.vm_zipf_exponent, 0, kMaxZipfExponent);
  table.ReadValue("session_cap", group.session_cap,
                  config::MakeNumberParser<int64_t>(0, kMaxSessionCap));
  table.ReadValue("scale_session_cap", group.scales_session_cap);
  table.ReadValue("scale_tenant_count", group.scales_tenant_count);
  table.ReadValue("dedicated", group.is_dedicated);
  table.ReadValue("exceeds_share", group.exceeds_share);
  return group;
}

DestinationSet ReadDestinationSet(const TableReader& table) {
  DestinationSet set;
  table.ReadValue(table.Require("name"), set.name);
  table.ReadNumber(table.Require("address_count"), set.address_count, 1, kMaxAddressCount);
  table.ReadNumber(table.Require("port"), set.port, 1, UINT16_MAX);
  table.ReadNumber("port_count", set.port_count, 1,
                   std::min(kMaxServerPortCount, UINT16_MAX + 1 - set.port));
  table.ReadNumber("zipf_exponent", set.zipf_exponent, 0, kMaxZipfExponent);
  table.ReadDistribution("round_trip_ms", set.round_trip_ms);
  return set;
}

// `name` is "request" or "response".
Burst ReadBurst(const TableReader& table, const std::string& name) {
  Burst burst;
  table.ReadNumber(name + "_packet_count", burst.packet_count, 0, kMaxBurstPacketCount);
  const std::string size_key = name + "_size_bytes";
  if (burst.packet_count > 0) table.Require(size_key);
  std::vector<int> sizes = {kMinPacketBytes, kMinPacketBytes};
  table.ReadArray(size_key, sizes, config::MakeNumberParser(kMinPacketBytes, kMaxPacketBytes));
  const bool is_range = sizes.size() == 2 && sizes[0] <= sizes[1];
  table.CheckCondition(is_range, size_key, "expected [minimum, maximum]");
  if (is_range) std::tie(burst.min_size_bytes, burst.max_size_bytes) = std::tie(sizes[0], sizes[1]);
  return burst;
}

void ReadCloseWeights(const TableReader& table, FlowClass& flow_class) {
  const std::string key = "close_weights";
  auto& weights = flow_class.close_weights;
  if (table.HasTable(key)) weights = {};
  for (size_t mode = 0; mode < weights.size(); ++mode) {
    table.GetTable(key).ReadNumber(std::string(kCloseModeNames[mode]), weights[mode], 0,
                                   Distribution::kMaxValue);
  }
  table.CheckCondition(!(flow_class.is_udp && table.HasTable(key)), key, "applies only to TCP");
}

FlowClass ReadFlowClass(const TableReader& table, const Workload& workload) {
  constexpr std::array<std::string_view, 2> kProtocolNames = {"tcp", "udp"};
  constexpr std::array<std::string_view, 2> kSideNames = {"vm", "server"};
  FlowClass flow_class;
  table.ReadValue(table.Require("name"), flow_class.name);
  table.ReadChoice(table.Require("protocol"), flow_class.is_udp, kProtocolNames);
  table.ReadReference("tenant_group", flow_class.tenant_group, workload.tenant_groups);
  table.ReadReference("destination_set", flow_class.destination_set, workload.destination_sets);
  table.ReadNumber(table.Require("arrival_rate_per_s"), flow_class.arrival_rate_per_s, 0,
                   TableReader::kMaxRate);
  table.GetTable("lifetime_s").Require("distribution");
  table.ReadDistribution("lifetime_s", flow_class.lifetime_s);
  table.ReadValue("prefill", flow_class.is_prefilled);
  table.ReadChoice("initiator", flow_class.initiator, kSideNames);
  table.ReadDuration("exchange_interval_s", flow_class.exchange_interval);
  flow_class.request = ReadBurst(table, "request");
  flow_class.response = ReadBurst(table, "response");
  ReadCloseWeights(table, flow_class);
  table.ReadFraction("unanswered_fraction", flow_class.unanswered_fraction);
  table.ReadFraction("tuple_reuse_fraction", flow_class.tuple_reuse_fraction);
  table.ReadValue("half_close", flow_class.is_half_closed);
  table.CheckCondition(!(flow_class.is_udp && flow_class.is_half_closed), "half_close",
                       "applies only to TCP");
  return flow_class;
}

void ReadExpectedValues(const TableReader& table, MetricValues& expected) {
  for (int index = ToNumber(kFirstExpectedMetric); index < ToNumber(Metric::kCount); ++index) {
    const auto metric = static_cast<Metric>(index);
    std::optional<double> value;
    table.ReadValue(std::string(GetName(metric)), value, config::MakeNumberParser(0.0));
    if (value) expected[metric] = *value;
  }
}

void ReadCostWindow(const TableReader& table, Workload& workload) {
  const std::string key = "cost_window_s";
  std::vector<double> times;
  table.ReadArray(key, times, config::MakeNumberParser(0.0, ToSeconds(workload.phases.measure)));
  if (!table.HasKey(key)) return;
  if (times.size() == 1) times.insert(times.begin(), 0);
  const bool is_interval = times.size() == 2 && times[1] - times[0] >= 1;
  table.CheckCondition(is_interval, key, "expected [start, end], at least 1 s apart");
  if (is_interval) workload.cost_window = {FromSeconds(times[0]), FromSeconds(times[1])};
}

void ReadScaleFactors(const TableReader& table, ScaleFactors& factors) {
  table.ReadNumber("shard_factor", factors.shard, 1, kMaxScaleFactor);
  table.ReadNumber("host_factor", factors.host, 1, kMaxScaleFactor);
  table.ReadNumber("load_factor", factors.load, 1, kMaxScaleFactor);
  table.ReadNumber("address_factor", factors.address, 1 / kMaxScaleFactor, kMaxScaleFactor);
}

void ReadBounds(const TableReader& table, Tier tier, std::vector<Bound>& bounds) {
  for (int index = 0; index < ToNumber(Metric::kCount); ++index) {
    for (const bool is_maximum : {true, false}) {
      Bound bound{.metric = static_cast<Metric>(index), .is_maximum = is_maximum, .tier = tier};
      table.ReadValue(bound.GetKey(), bound.limit, config::MakeNumberParser(0.0));
      if (table.HasKey(bound.GetKey())) bounds.push_back(bound);
    }
  }
}

Workload ReadWorkload(const TableReader& root) {
  Workload workload{.seeds = {1}};
  int schema_version = 0;
  root.ReadNumber(root.Require("schema_version"), schema_version, kSchemaVersion, kSchemaVersion);
  root.ReadValue(root.Require("name"), workload.name);
  root.ReadValue("description", workload.description);
  root.ReadArray("seeds", workload.seeds, config::MakeNumberParser<uint64_t>());
  root.CheckCondition(!workload.seeds.empty(), "seeds", "expected at least one seed");
  ReadPhases(root.GetTable("phases"), workload.phases);
  ReadTopology(root.GetTable("topology"), workload.topology);
  ReadTimeouts(root.GetTable("timeouts"), workload.timeouts);
  ReadProbes(root.GetTable("probes"), workload.probes);
  for (const TableReader& table : root.ListTables("tenant_groups")) {
    workload.tenant_groups.push_back(ReadTenantGroup(table));
  }
  for (const TableReader& table : root.ListTables("destination_sets")) {
    workload.destination_sets.push_back(ReadDestinationSet(table));
  }
  for (const TableReader& table : root.ListTables("flow_classes")) {
    workload.flow_classes.push_back(ReadFlowClass(table, workload));
  }
  for (const TableReader& table : root.ListTables("events")) {
    workload.events.push_back(ReadEvent(table, workload));
  }
  ReadExpectedValues(root.GetTable("expected"), workload.expected);
  ReadCostWindow(root.GetTable("measurement"), workload);
  ReadScaleFactors(root.GetTable("full_size"), workload.full_size);
  for (const Tier tier : {Tier::kBrief, Tier::kStrict, Tier::kTarget}) {
    ReadBounds(root.GetTable("pass").GetTable(std::string(kTierNames[ToNumber(tier)])), tier,
               workload.bounds);
  }
  return workload;
}

template <typename Entry>
absl::Status ValidateUniqueNames(std::string_view table, const std::vector<Entry>& entries) {
  std::set<std::string> names;
  for (const Entry& entry : entries) {
    if (!names.insert(entry.name).second) {
      return MakeInvalidArgument("{}: the name '{:.64}' occurs twice", table, entry.name);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateFlowClass(const FlowClass& flow_class, const Phases& phases) {
  const auto& weights = flow_class.close_weights;
  std::string_view problem;
  if (flow_class.is_prefilled && phases.prefill == 0s) {
    problem = "prefill needs a positive phases.prefill_s";
  } else if (flow_class.request.packet_count == 0 && flow_class.response.packet_count > 0) {
    problem = "a response needs a positive request_packet_count";
  } else if (std::accumulate(weights.begin(), weights.end(), 0.0) == 0) {
    problem = "close_weights needs a positive weight";
  } else {
    return absl::OkStatus();
  }
  return MakeInvalidArgument("flow class '{:.64}': {}", flow_class.name, problem);
}

absl::Status ValidateWorkload(const Workload& workload) {
  if (workload.phases.measure < 1s || workload.phases.audit < 1s) {
    return MakeInvalidArgument("phases.measure_s and phases.audit_s must be at least 1");
  }
  RETURN_IF_ERROR(ValidateUniqueNames("tenant_groups", workload.tenant_groups));
  RETURN_IF_ERROR(ValidateUniqueNames("destination_sets", workload.destination_sets));
  RETURN_IF_ERROR(ValidateUniqueNames("flow_classes", workload.flow_classes));
  int64_t vm_count = 0;
  for (const TenantGroup& group : workload.tenant_groups) {
    if (group.vm_count < group.tenant_count) {
      return MakeInvalidArgument("tenant group '{:.64}': vm_count {} is below tenant_count {}",
                                 group.name, group.vm_count, group.tenant_count);
    }
    vm_count += group.vm_count;
  }
  if (vm_count > workload.topology.vm_count) {
    return MakeInvalidArgument("the tenant groups have {} VMs, but topology.vm_count is {}",
                               vm_count, workload.topology.vm_count);
  }
  for (const FlowClass& flow_class : workload.flow_classes) {
    RETURN_IF_ERROR(ValidateFlowClass(flow_class, workload.phases));
  }
  return ValidateEvents(workload);
}

}  // namespace

absl::StatusOr<Workload> LoadWorkload(const config::Source& source) {
  ASSIGN_OR_RETURN(config::TomlReader reader, config::TomlReader::Load(source));
  Workload workload = ReadWorkload(TableReader(reader, ""));
  absl::Status status = reader.Finish();
  if (status.ok()) status = ValidateWorkload(workload);
  if (status.ok()) return workload;
  return MakeInvalidArgument("{}: {}", source.path.string(),
                             static_cast<std::string>(status.message()));
}

}  // namespace shardnat::load
