#include "load/faults/status_sampler.h"

#include "base/status.h"

namespace shardnat::load {
namespace {

using nlohmann::json;

constexpr Duration kRequestTimeout = 500ms;
constexpr Duration kMapReadTimeout = 5s;
constexpr Micros kMapSampleInterval = 500ms;

absl::StatusOr<json> ReadReport(const RunContext& context, const std::string& node) {
  return context.deployment.GetOperator().CallNode(
      node, {.path = "/v1/status", .timeout = kRequestTimeout});
}

// Asks the router at `router_index` first, and sets that to the router that answered.
absl::StatusOr<json> ReadRouterReport(const RunContext& context, size_t& router_index) {
  const std::vector<wire::RouterAddress>& routers = context.deployment.GetFabric().routers;
  absl::StatusOr<json> report;
  for (size_t attempt = 0; attempt < routers.size(); ++attempt) {
    report = ReadReport(context, ToString(routers[router_index].id));
    if (report.ok()) break;
    router_index = (router_index + 1) % routers.size();
  }
  return report;
}

PlacementRecord CreatePlacementRecord(const placement::PlacementMap& map, Interval creation) {
  PlacementRecord record{creation};
  for (const SliceId home : map.contents().homes)
    record.homes.push_back(map.FindSlice(home)->prefix.base);
  return record;
}

bool WaitForNextSample(const RunClock& clock) {
  return clock.WaitUntil((std::max(clock.ReadTime(), -kSampleInterval) / kSampleInterval + 1) *
                         kSampleInterval);
}

// Sums the increase of a process's counters over its restarts.
class CounterAccumulator {
 public:
  // The first sample is the baseline, unless it follows a restart.
  void AddSample(const CounterMap& counters, bool has_restarted) {
    if (has_restarted) previous_.emplace();
    if (!previous_) previous_ = counters;
    uint64_t max_increase = 0;
    fastest_counter_.clear();
    for (const auto& [name, count] : counters) {
      uint64_t& previous_count = (*previous_)[name];
      const uint64_t increase = count - std::min(count, previous_count);
      increases_[name] += increase;
      if (increase > max_increase) fastest_counter_ = name;
      max_increase = std::max(max_increase, increase);
      previous_count = count;
    }
  }

  const CounterMap& GetIncreases() const { return increases_; }
  // The name with the greatest increase in the last sample; empty if none has increased.
  const std::string& GetFastestCounter() const { return fastest_counter_; }
  uint64_t GetTotalIncrease() const {
    uint64_t total = 0;
    for (const auto& [name, count] : increases_) total += count;
    return total;
  }

 private:
  std::optional<CounterMap> previous_;
  CounterMap increases_;
  std::string fastest_counter_;
};

int CountUnprotectedSlices(const json& report) {
  const json& slices = report.at("slices");
  return std::count_if(slices.begin(), slices.end(), [](const json& slice) {
    return slice.value("role", "") == "owner" && slice.value("protection", "") != "protected";
  });
}

uint64_t CountRetainedSessions(const json& report) {
  uint64_t count = 0;
  for (const json& slice : report.at("slices")) {
    if (slice.value("role", "") != "owner") continue;
    // A closed slice also retains ports that have no session.
    count += std::min(slice.value("retained_port_count", uint64_t{0}),
                      slice.value("session_count", uint64_t{0}));
  }
  return count;
}

uint64_t CountOwnedSessions(const json& report) {
  uint64_t count = 0;
  for (const json& slice : report.at("slices")) {
    if (slice.value("role", "") == "owner") count += slice.value("session_count", uint64_t{0});
  }
  return count;
}

std::map<Ipv4Address, SliceSample> ListOwnedSlices(const json& report, Micros time, int shard) {
  std::map<Ipv4Address, SliceSample> samples;
  for (const json& slice : report.at("slices")) {
    const auto prefix = ParseIpv4Prefix(slice.value("prefix", ""));
    if (slice.value("role", "") != "owner" || !prefix.ok()) continue;
    SliceSample& sample = samples[prefix->base];
    sample = {time, prefix->base, shard, kNoShard, ShortName(slice.value("protection", ""))};
    sample.has_referrals = slice.value("referral_count", 0) > 0;
    if (const json& name = slice.at("buddy"); name.is_string()) {
      if (const auto buddy = ParseShardId(name.get<std::string>()); buddy.ok())
        sample.buddy = ToNumber(*buddy);
    }
  }
  return samples;
}

// Adds a row to `record` for each slice whose state differs from that in `states`.
void RecordSliceChanges(const json& report, Micros time, int shard,
                        std::map<Ipv4Address, SliceSample>& states, RunRecord& record) {
  std::map<Ipv4Address, SliceSample> samples = ListOwnedSlices(report, time, shard);
  for (const auto& [slice, state] : states)
    samples.try_emplace(slice, SliceSample{time, slice, shard});
  for (const auto& [slice, sample] : samples) {
    const SliceSample previous = std::exchange(states[slice], sample);
    if (previous.buddy != sample.buddy || previous.protection != sample.protection ||
        previous.has_referrals != sample.has_referrals)
      record.slice_samples.push_back(sample);
  }
}

void TraceCounters(const RunContext& context, const json& report, json row) {
  for (const char* group : {"counters", "drops", "refused"}) {
    const json counters = report.value(group, json::object());
    for (const auto& [name, count] : counters.items()) {
      if (count != 0) row[group][name] = count;
    }
  }
  context.trace.WriteRow("counters", std::move(row));
}

// Traces a shard's counters in each second, and the state of its slices also when that changes.
class ShardTracer {
 public:
  void TraceReport(const RunContext& context, const json& report) {
    const Micros time = context.clock.ReadTime();
    json states = json::object();
    json row = {{"time_s", ToSeconds(time)}, {"node", report.at("id")}};
    for (const json& slice : report.at("slices")) {
      if (slice.at("role") != "owner") continue;
      states[slice.at("prefix")] = {slice.at("protection"), slice.at("buddy"), slice.at("learner")};
    }
    if (std::exchange(states_, states) != states) {
      json change = row;
      change["slices"] = std::move(states);
      context.trace.WriteRow("owned_slices", std::move(change));
    }
    if (std::exchange(second_, time / 1s) == time / 1s) return;
    for (const json& slice : report.at("slices")) {
      if (slice.at("role") != "owner") continue;
      row["sessions"][slice.at("prefix")] = {slice.at("session_count"),
                                             slice.at("pending_session_count")};
    }
    TraceCounters(context, report, std::move(row));
  }

 private:
  json states_;
  int64_t second_ = -1;
};

}  // namespace

absl::StatusOr<std::vector<RouteRecord>> ReadRoutes(const RunContext& context,
                                                    size_t& router_index) {
  const absl::StatusOr<json> report = ReadRouterReport(context, router_index);
  RETURN_IF_ERROR(report.status());
  const Micros now = context.clock.ReadTime();
  std::vector<RouteRecord> routes;
  for (const json& route : report->at("routes")) {
    if (route.at("next_hop").is_null()) continue;
    ASSIGN_OR_RETURN(const Ipv4Prefix prefix,
                     ParseIpv4Prefix(route.at("prefix").get<std::string>()));
    ASSIGN_OR_RETURN(const ShardId shard, ParseShardId(route.at("next_hop").get<std::string>()));
    routes.push_back({now - FromSeconds(route.at("next_hop_age_s")), prefix, ToNumber(shard)});
  }
  return routes;
}

RunRecord SampleRoutes(const RunContext& context) {
  RunRecord record;
  std::map<Ipv4Prefix, RouteRecord> current_routes;
  size_t router_index = 0;
  do {
    for (RouteRecord route :
         ReadRoutes(context, router_index).value_or(std::vector<RouteRecord>())) {
      RouteRecord& current =
          current_routes.try_emplace(route.prefix, RouteRecord{-kNoTime}).first->second;
      if (route.shard == current.shard) continue;
      route.time =
          std::max(route.time, current.time);  // Another router may report an older change.
      record.routes.push_back(current = route);
    }
  } while (WaitForNextSample(context.clock));
  for (const wire::RouterAddress& router : context.deployment.GetFabric().routers) {
    const absl::StatusOr<json> report = ReadReport(context, ToString(router.id));
    if (report.ok()) record.AddGatewayCounters("router", report->at("drops"));
  }
  return record;
}

absl::StatusOr<placement::MapPointer> ReadPlacementMap(operations::OperatorClient& client) {
  ASSIGN_OR_RETURN(const store::ClusterStatePointer state, client.ReadState(kMapReadTimeout));
  if (!state->map) return absl::UnavailableError("the cluster has no placement map");
  return state->map;
}

RunRecord SamplePlacements(const RunContext& context, const placement::PlacementMap& initial_map) {
  RunRecord record;
  record.placements.push_back(CreatePlacementRecord(initial_map, {-kNoTime, -kNoTime}));
  MapVersion version = initial_map.version();
  Micros confirmation_time{};  // Until then, `version` was the newest.
  size_t router_index = context.deployment.GetFabric().routers.size() - 1;
  while (context.clock.WaitFor(kMapSampleInterval)) {
    const Micros time = context.clock.ReadTime();
    const absl::StatusOr<json> report = ReadRouterReport(context, router_index);
    if (!report.ok()) continue;
    if (report->at("map_version") > version) {
      const auto map = ReadPlacementMap(context.deployment.GetOperator());
      if (!map.ok()) continue;
      version = (*map)->version();
      record.placements.push_back(
          CreatePlacementRecord(**map, {confirmation_time, context.clock.ReadTime()}));
    }
    confirmation_time = time;
  }
  return record;
}

RunRecord CountRouteChanges(const RunContext& context) {
  struct Router {
    CounterAccumulator changes;
    json process_id;
  };
  std::map<RouterId, Router> routers;
  const Interval measure = context.workload.phases.GetMeasureInterval();
  for (Micros time = measure.begin; time <= measure.end && context.clock.WaitUntil(time);
       time += 1s) {
    for (const wire::RouterAddress& address : context.deployment.GetFabric().routers) {
      const absl::StatusOr<json> report = ReadReport(context, ToString(address.id));
      if (!report.ok()) continue;
      TraceCounters(context, *report,
                    {{"time_s", ToSeconds(context.clock.ReadTime())}, {"node", report->at("id")}});
      auto& [changes, process_id] = routers[address.id];
      const bool has_restarted = !process_id.is_null() && process_id != report->at("pid");
      process_id = report->at("pid");
      changes.AddSample({{"", report->at("counters").at("route_changes")}}, has_restarted);
    }
  }
  RunRecord record;
  uint64_t& maximum = record.gateway_counters[kRouteChangeCounter];
  for (const auto& [id, router] : routers) {
    maximum = std::max(maximum, router.changes.GetTotalIncrease());
  }
  return record;
}

RunRecord SampleShard(const RunContext& context, int shard) {
  RunRecord record;
  CounterAccumulator refusals;
  CounterAccumulator drops;
  CounterAccumulator owner_changes;
  json process_id;  // A process that restores its tables keeps the incarnation.
  ShardTracer tracer;
  std::map<Ipv4Address, SliceSample> slice_states;
  bool is_first_attempt = true;
  do {
    const absl::StatusOr<json> report = ReadReport(context, GetNodeName(Role::kShard, shard));
    const bool is_baseline = std::exchange(is_first_attempt, false);
    if (!report.ok()) continue;
    if (context.trace.IsOpen()) tracer.TraceReport(context, *report);
    const bool has_restarted = !is_baseline && process_id != report->at("pid");
    process_id = report->at("pid");
    refusals.AddSample(report->at("refused"), has_restarted);
    drops.AddSample(report->at("drops"), has_restarted);
    CounterMap changes;
    for (const char* name : kOwnerChangeCounters) changes[name] = report->at("counters").at(name);
    owner_changes.AddSample(changes, has_restarted);
    const Micros time = context.clock.ReadTime();
    RecordSliceChanges(*report, time, shard, slice_states, record);
    record.shard_samples.push_back({time, shard, CountUnprotectedSlices(*report),
                                    refusals.GetTotalIncrease(), CountOwnedSessions(*report),
                                    ShortName(refusals.GetFastestCounter()),
                                    CountRetainedSessions(*report)});
  } while (WaitForNextSample(context.clock));
  record.AddGatewayCounters("shard.refused", refusals.GetIncreases());
  record.AddGatewayCounters("shard", owner_changes.GetIncreases());
  record.AddGatewayCounters("shard", drops.GetIncreases());
  return record;
}

}  // namespace shardnat::load
