#include "sim/scale/scale_run.h"

#include "sim/frames.h"
#include "sim/simulation.h"
#include "store/actions.h"

namespace shardnat::sim {
namespace {

constexpr Duration kPromisedStall = 3s;
constexpr Duration kProbeInterval = 10ms;
constexpr int kAttachmentsPerSecond = 100;

std::string GetRolePair(const Message& message) {
  constexpr std::array kRoleNames = {"shard", "router", "host"};
  const auto [first, second] = std::minmax(message.from.kind, message.to.kind);
  return fmt::format("{}_{}", kRoleNames.at(ToNumber(first)), kRoleNames.at(ToNumber(second)));
}

std::string_view GetFrameCategory(FrameType type) {
  switch (type) {
    case FrameType::kMapRequest:
    case FrameType::kMapChunk:
      return "map";
    case FrameType::kReplication:
      return "log";
    default:
      return HasPacket(type) ? "packets" : "control";
  }
}

// Without the padding that a random quarter of the probes of hosts have, and their echoes.
size_t GetUnpaddedSize(const Message& message, Bytes body) {
  if (GetRolePair(message) != "shard_host") return body.size();
  return body.rend() - std::find_if(body.rbegin(), body.rend(), std::identity());
}

void CountMessage(const Message& message, CounterMap& counters) {
  if (message.channel == Channel::kWatch) ++counters["store.watch_responses"];
  if (message.channel == Channel::kStoreRequest) {
    ++counters[message.transaction->writes.empty() ? "store.reads" : "store.writes"];
  }
  if (message.channel != Channel::kDatagram) return;
  const std::vector<Frame> frames = ParseFrames(message.datagram);
  if (frames.empty()) ++counters["heartbeats." + GetRolePair(message)];
  for (const Frame& frame : frames) {
    counters[fmt::format("bytes.{}.{}", GetFrameCategory(frame.type), GetRolePair(message))] +=
        GetUnpaddedSize(message, frame.body);
  }
}

// `run_phase` returns whether the phase has reached its goal.
CounterMap MeasurePhase(Simulation& simulation, std::string_view goal,
                        const std::function<bool()>& run_phase) {
  CounterMap counters;
  const auto count_message = [&](const Message& message) {
    CountMessage(message, counters);
    return false;
  };
  const Network::RuleId rule = simulation.network().ImpairMessages({.filter = count_message}, {});
  if (!run_phase()) simulation.ReportViolation(fmt::format("liveness: expected {}", goal));
  simulation.network().RemoveRule(rule);
  return counters;
}

// Counts the second of two seconds, so that as many announcements enter it as leave it.
CounterMap MeasureAttachments(Simulation& simulation) {
  const Options& options = simulation.cluster().options();
  const auto attach_vms = [&](int round) {
    for (int index = 0; index < kAttachmentsPerSecond; ++index) {
      simulation.cluster().AttachVm(static_cast<TenantId>(options.tenant_count + round),
                                    Ipv4Address::FromOctets(10, 0, 0, 2 + index),
                                    Node::Host(index % options.announcing_host_count));
      simulation.RunFor(Duration(1s) / kAttachmentsPerSecond);
    }
  };
  attach_vms(1);
  std::map<Node, uint64_t> counts;
  const auto count_message = [&](const Message& message) {
    ++counts[message.from];
    ++counts[message.to];
    return false;
  };
  const Network::RuleId rule = simulation.network().ImpairMessages({.filter = count_message}, {});
  attach_vms(2);
  simulation.network().RemoveRule(rule);
  CounterMap result;
  for (const auto& [role, kind, node_count] :
       {std::tuple("shard", kAllShards.kind, options.shard_count),
        {"router", kAllRouters.kind, options.router_count},
        {"host", kAllHosts.kind, options.host_count},
        {"store", kStore.kind, 1}}) {
    uint64_t& maximum = result[fmt::format("{}.max", role)];
    for (const auto& [node, count] : counts) {
      if (node.kind != kind) continue;
      result[role] += count;
      maximum = std::max(maximum, count);
    }
    result[role] /= node_count;
  }
  return result;
}

bool HasEveryHostTheMap(Simulation& simulation) {
  for (int index = 0; index < simulation.cluster().options().host_count; ++index) {
    const auto& host = simulation.cluster().GetCore<host::HostAgent>(Node::Host(index));
    if (host.GetStatus().map_version != simulation.store().state()->map->version()) return false;
  }
  return true;
}

// Probes every flow in both directions until the cluster is healthy.
bool LoseFailureDomain(Simulation& simulation, ScaleResult& result) {
  const Time start = simulation.now();
  for (int index = 0; index < simulation.cluster().options().shards_per_failure_domain; ++index) {
    simulation.cluster().CrashNode(Node::Shard(index));
  }
  while (!simulation.cluster().IsHealthy() && simulation.now() < start + kPromisedStall) {
    for (const Flow& flow : simulation.traffic().flows()) {
      simulation.traffic().SendPacket(flow, Side::kServer);
      simulation.traffic().SendPacket(flow, Side::kVm);
    }
    simulation.RunFor(kProbeInterval);
  }
  result.recovery_time = simulation.now() - start;
  simulation.RunFor(kProbeInterval);  // Replayed packets may still be in transit.
  result.affected_flow_count = simulation.traffic().flows().size();
  for (const SentPacket& packet : simulation.traffic().packets()) {
    if (packet.delivery_time == kNever) {
      ++result.lost_packet_count;
    } else {
      result.max_packet_delay =
          std::max(result.max_packet_delay, packet.delivery_time - packet.send_time);
    }
  }
  return simulation.cluster().IsHealthy() && result.lost_packet_count == 0;
}

}  // namespace

ScaleResult RunAtScale(const ScaleOptions& options) {
  Simulation simulation(
      {.shard_count = options.shard_count,
       .router_count = options.router_count,
       .host_count = options.host_count,
       .tenant_count = options.vms_per_host,
       .slices_per_shard = store::kDefaultSliceCount,
       .shards_per_failure_domain = options.shards_per_failure_domain,
       .bucket_count = placement::kDefaultBucketCount,
       .announcing_host_count = std::min(options.host_count, kAttachmentsPerSecond)});
  // Routers probe a new shard at the full rate until it reports its progress.
  simulation.RunFor(1200ms);
  // A host sends 2,560 announcements a second.
  simulation.RunFor(options.vms_per_host * options.shard_count * store::kDefaultSliceCount * 400us);

  ScaleResult result;
  result.idle_second = MeasurePhase(simulation, "a healthy cluster", [&] {
    simulation.RunFor(1s);
    return simulation.cluster().IsHealthy();
  });
  result.attachment_second = MeasureAttachments(simulation);
  result.host_restart = MeasurePhase(simulation, "a ready host", [&] {
    simulation.cluster().CrashNode(Node::Host(0));
    simulation.cluster().StartNode(Node::Host(0));
    return simulation.WaitUntilHealthy();
  });
  result.drain = MeasurePhase(simulation, "every host to get the new map", [&] {
    AbortOnError(simulation.administrator().DrainShard(Node::Shard(options.shard_count / 2)));
    simulation.RunFor(2s);
    return HasEveryHostTheMap(simulation);
  });

  const store::ClusterStatePointer state = simulation.store().state();
  for (const auto& [id, record] : state->slices) {
    if (ToNumber(record.native_shard) >= options.shards_per_failure_domain) continue;
    const Vm vm = simulation.GetVm(1, ToNumber(id) % options.host_count);
    // Only data after a connection's first is replayed.
    const Flow& flow = simulation.ConnectFlow(simulation.PlaceOnSlice({vm}, id));
    for (const Side side : {Side::kVm, Side::kServer})
      SHARDNAT_CHECK(simulation.ProbeFlow(flow, side));
  }
  result.domain_loss = MeasurePhase(simulation, "a lossless recovery",
                                    [&] { return LoseFailureDomain(simulation, result); });
  result.violations = simulation.violations();
  return result;
}

}  // namespace shardnat::sim
