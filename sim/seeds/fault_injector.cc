#include "sim/seeds/fault_injector.h"

#include <array>
#include <set>

#include "sim/draw.h"
#include "sim/frames.h"
#include "sim/repeated_pauses.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

constexpr int kMaxKindCount = 8;
constexpr Duration kRepairTimeout = 3s;
constexpr Duration kUplinkDetectionDelay = 500ms;
constexpr Duration kIdleHostProbeInterval = 1s;
constexpr Duration kLinkRecoveryTime = 1s;

}  // namespace

FaultInjector::FaultInjector(Simulation& simulation, const SeedPlan& plan)
    : simulation_(simulation),
      cluster_(simulation.cluster()),
      network_(simulation.network()),
      plan_(plan),
      random_(simulation.random().Fork()),
      backups_(1) {
  const Injection crash{"crash", &FaultInjector::CrashNode};
  const Injection pause{"pause", &FaultInjector::PauseNode};
  const Injection store_fault{"store_fault", &FaultInjector::DisturbStore};
  std::vector<Injection> candidates = {crash,
                                       crash,
                                       pause,
                                       pause,
                                       {"isolation", &FaultInjector::IsolateShard},
                                       {"cut", &FaultInjector::CutLink},
                                       {"degradation", &FaultInjector::DegradeNode},
                                       store_fault,
                                       {"store_restore", &FaultInjector::RestoreStore},
                                       {"output_cut", &FaultInjector::CutOutputPath}};
  if (!plan.has_single_faults) {
    candidates.insert(candidates.end(),
                      {{"split", &FaultInjector::SplitCluster},
                       {"deposition", &FaultInjector::DeposeUnawareOwner},
                       {"held_frames", &FaultInjector::HoldFrames},
                       store_fault,
                       {"store_replacement", &FaultInjector::ReplaceFailedStore},
                       {"repeated_pauses", &FaultInjector::PauseShardsRepeatedly}});
  }
  for (int count = DrawInteger(random_, 2, kMaxKindCount); count > 0; --count) {
    injections_.push_back(DrawElement(random_, candidates));
  }
  if (plan.has_restarts) {
    injections_.insert(injections_.end(), 2, {"restart", &FaultInjector::RestartProcesses});
  }
  if (plan.allows_double_loss) {
    injections_.push_back({"double_crash", &FaultInjector::CrashBothReplicas});
  }
  if (plan.has_slow_snapshots) injections_.push_back(DrawElement(random_, {crash, pause}));
}

std::optional<Fault> FaultInjector::InjectFault() {
  backups_.push_back(simulation_.store().TakeBackup());
  const bool has_partial_buddy = !ListShardsOfPartialRecords().empty();
  const Injection injection = DrawElement(random_, injections_);
  std::optional<Fault> fault = (this->*injection.inject)();
  if (fault && has_partial_buddy) {
    ++simulation_.counters()[fmt::format("partial_buddies.faults.{}", injection.name)];
  }
  return fault;
}

std::vector<Node> FaultInjector::ListShardsOfPartialRecords() const {
  std::vector<Node> shards;
  for (const auto& [id, record] : simulation_.store().state()->slices) {
    if (!record.is_buddy_partial || record.removed) continue;
    shards.insert(shards.end(), 2, Node::Shard(record.owner.shard));
    shards.insert(shards.end(), 2, Node::Shard(record.buddy->shard));
    if (record.former_replicas.empty()) continue;
    shards.push_back(Node::Shard(record.former_replicas.back().replica.shard));
  }
  return shards;
}

std::optional<Fault> FaultInjector::CrashNode() {
  const Node node = DrawNode();
  if (!cluster_.IsRunning(node)) return std::nullopt;
  if (DrawBool(random_, 0.5)) {  // Crash after processing input and before sending the output.
    cluster_.PauseNode(node, PausePoint::kBeforeSend);
    simulation_.RunFor(1ms);
  }
  if (!plan_.allows_double_loss && simulation_.replica_checker().HoldsLastReplica(node)) {
    cluster_.ResumeNode(node);
    return std::nullopt;
  }
  if (node.kind == Node::Kind::kHost && DrawBool(random_, 0.5)) {
    return plan_.loses_hosts ? CrashHost(node) : StopAndIsolateHost(node);
  }
  StopNode(node);
  Fault fault = DescribeNodeFailure(node, [this, node] { cluster_.StartNode(node); });
  if (node.kind == Node::Kind::kShard) fault.crashed_shard = node;
  return fault;
}

std::optional<Fault> FaultInjector::CrashBothReplicas() {
  const Node shard = DrawShard();
  const auto slices = store::GetNativeSlices(*simulation_.store().state(), shard.ToShardId());
  if (slices.empty() || !slices.front().buddy) return std::nullopt;
  const std::array replicas = {Node::Shard(slices.front().owner.shard),
                               Node::Shard(slices.front().buddy->shard)};
  for (const Node replica : replicas) StopNode(replica);
  return Fault{[this, replicas] {
    for (const Node replica : replicas) cluster_.StartNode(replica);
  }};
}

// Each process hangs at a random point before it ends.
std::optional<Fault> FaultInjector::RestartProcesses() {
  std::vector<Node> shards = {DrawShard()};
  if (!plan_.has_single_faults && DrawBool(random_, 0.5)) {
    const double probability = DrawElement(random_, {0.5, 1.0});
    shards.clear();
    for (int index = 0; index < cluster_.GetShardCount(); ++index) {
      if (DrawBool(random_, probability)) shards.push_back(Node::Shard(index));
    }
  }
  for (const Node shard : shards) {
    cluster_.PauseNode(
        shard, DrawElement(random_, {PausePoint::kBetweenIterations, PausePoint::kAfterClockRead,
                                     PausePoint::kBeforeSend}));
  }
  if (plan_.has_single_faults) {
    simulation_.RunFor(kMaxPauseDelay + DrawDuration(random_, 0ms, 70ms));
    cluster_.EndProcess(shards.front());
    simulation_.RunFor(20ms);  // No process starts faster.
  }
  const auto restart = [this, shards] {
    for (const Node shard : shards) cluster_.RestartProcess(shard);
  };
  if (plan_.has_single_faults || DrawBool(random_, 0.5))
    return Fault{restart, Outage::kNone, Outage::kBrief};
  simulation_.RunFor(DrawDuration(random_, 0ms, 20ms));  // Before a takeover.
  restart();
  return Fault{[] {}};
}

std::optional<Fault> FaultInjector::PauseNode() {
  const Node node = DrawNode();
  const PausePoint point = DrawElement(
      random_,
      {PausePoint::kBetweenIterations, PausePoint::kAfterClockRead, PausePoint::kBeforeSend});
  const bool pauses_one_worker = DrawBool(random_, 0.3);
  cluster_.PauseNode(node, point, pauses_one_worker ? std::optional(0) : std::nullopt);
  const auto undo = [this, node] { cluster_.ResumeNode(node); };
  return DescribeNodeFailure(node, undo);
}

// Each pause is detected, and each shard returns before its slices have settled elsewhere.
std::optional<Fault> FaultInjector::PauseShardsRepeatedly() {
  const Duration timeout = plan_.options.shard.link.shard_heartbeat.GetTimeout();
  return Fault{StartRepeatedPauses(simulation_, timeout, 2 * timeout,
                                   DrawDuration(random_, 1ms, timeout / 2))};
}

void FaultInjector::StopNode(Node node) {
  if (node.kind != Node::Kind::kHost && DrawBool(random_, 0.5)) return cluster_.CrashNode(node);
  ++simulation_.counters()["killed_processes"];
  cluster_.KillProcess(node);
}

// Each VM restarts with its host, or is restored from a saved state with its connections.
Fault FaultInjector::CrashHost(Node host) {
  ++simulation_.counters()["lost_hosts"];
  cluster_.CrashNode(host);
  for (int tenant = 1; tenant <= plan_.options.tenant_count; ++tenant) {
    simulation_.traffic().LoseHostEntries(simulation_.GetVm(tenant, host.index).id,
                                          /*restarts_vm=*/DrawBool(random_, 0.5));
  }
  return Fault{[this, host] { cluster_.StartNode(host); }};
}

// To the other nodes this equals the loss of the machine, but the host keeps its tables.
Fault FaultInjector::StopAndIsolateHost(Node host) {
  ++simulation_.counters()["isolated_hosts"];
  cluster_.KillProcess(host);
  const Network::RuleId cut = network_.DropMessages({.from = {host}, .both_ways = true});
  return Fault{[this, host, cut] {
    network_.RemoveRule(cut);
    cluster_.StartNode(host);
  }};
}

Fault FaultInjector::DescribeNodeFailure(Node node, std::function<void()> undo) const {
  // The routers' replay makes a shard's failure lossless for established flows.
  if (node.kind == Node::Kind::kShard) return {std::move(undo), Outage::kNone, Outage::kBrief};
  // A host's data path needs no agent.
  if (node.kind == Node::Kind::kHost) return {std::move(undo), Outage::kNone, Outage::kNone};
  if (node.kind == Node::Kind::kRouter && plan_.options.router_count > 1) {
    return {std::move(undo), Outage::kBrief, Outage::kBrief};
  }
  return {std::move(undo)};
}

std::optional<Fault> FaultInjector::IsolateShard() {
  const Node shard = DrawShard();
  const auto cut_from = [&](std::vector<Node> peers) {
    return MakeRuleRemoval(network_.DropMessages(DrawDirection({shard}, std::move(peers))));
  };
  switch (random_.DrawBelow(4)) {
    case 0:
      return Fault{cut_from({kAllShards}), Outage::kNone, Outage::kThroughout};
    case 1:
      return Fault{cut_from({kAllRouters}), Outage::kBrief, Outage::kBrief};
    case 2:
      return Fault{cut_from({kAllRouters, kAllShards}), Outage::kBrief, Outage::kBrief};
    default:
      return Fault{cut_from({kAllRouters, kAllShards, kStore}), Outage::kBrief, Outage::kBrief};
  }
}

std::optional<Fault> FaultInjector::CutLink() {
  const Node first = DrawNode();
  const bool joins_shards = first.kind == Node::Kind::kShard && DrawBool(random_, 0.5);
  const Node second = joins_shards ? DrawShard() : DrawRouter();
  if (first == second) return std::nullopt;
  auto undo = MakeRuleRemoval(network_.DropMessages(DrawDirection({first}, {second})));
  return DescribeNodeFailure(second, std::move(undo));
}

std::optional<Fault> FaultInjector::CutOutputPath() {
  const Node peer = DrawElement(random_, {kUpstream, kAllHosts, Node::Host(0)});
  return Fault{
      .undo = MakeRuleRemoval(network_.DropMessages(DrawDirection({DrawShard()}, {peer}))),
      .established_flows = Outage::kBrief,
      .new_flows = Outage::kBrief,
      .detection_delay = peer == kUpstream ? kUplinkDetectionDelay : kIdleHostProbeInterval};
}

std::optional<Fault> FaultInjector::DegradeNode() {
  const Impairment impairment{.loss_probability = DrawElement(random_, {0.0, 0.02, 0.2, 0.5}),
                              .duplication_probability = DrawElement(random_, {0.0, 0.3}),
                              .delay = DrawElement<Duration>(random_, {0s, 0s, 5ms, 60ms}),
                              .jitter = DrawElement<Duration>(random_, {0s, 2ms, 30ms, 200ms})};
  return Fault{
      MakeRuleRemoval(network_.ImpairMessages(DrawDirection({DrawNode()}, {}), impairment))};
}

std::optional<Fault> FaultInjector::DisturbStore() {
  Selector selector{.from = {DrawBool(random_, 0.7) ? DrawShard() : kAllShards},
                    .to = {kStore},
                    .both_ways = true,
                    .channel = DrawElement<std::optional<Channel>>(
                        random_, {std::nullopt, Channel::kStoreRequest, Channel::kStoreResponse,
                                  Channel::kWatch})};
  if (DrawBool(random_, 0.2)) selector = {.from = {kStore}, .to = selector.from};
  Network::RuleId rule{};
  switch (random_.DrawBelow(3)) {
    case 0:
      rule = network_.DropMessages(selector);
      break;
    case 1:
      rule = network_.HoldMessages(selector);
      break;
    default:
      rule = network_.ImpairMessages(
          selector, {.loss_probability = 0.2, .jitter = 2 * plan_.options.store_timeout});
  }
  return Fault{MakeRuleRemoval(rule), Outage::kNone, Outage::kNone};
}

// The assumption of docs/guarantees.md: some shard has seen the store's last state, and reaches the
// restored store before the shards that have not.
std::optional<Fault> FaultInjector::RestoreStore() {
  if (simulation_.administrator().IsAddingShards()) return std::nullopt;
  StoreService& store = simulation_.store();
  std::set<Node> outdated_nodes;
  for (const Node node : cluster_.GetNodes()) {
    if (!store.IsInSync(node) || !cluster_.IsResponsive(node)) outdated_nodes.insert(node);
  }
  const Node witness = DrawShard();
  if (outdated_nodes.contains(witness) || network_.HasRuleBetween(witness, kStore)) {
    return std::nullopt;
  }

  const auto is_outdated_request = [&](const Message& message) {
    return outdated_nodes.contains(message.from) &&
           (message.channel == Channel::kStoreRequest ||
            ContainsFrame(message.datagram, FrameType::kStoreRelay));
  };
  const Network::RuleId rule = network_.DropMessages({.filter = is_outdated_request});
  store.RestoreBackup(DrawElement(random_, backups_));
  if (!simulation_.RunUntil([&] { return store.IsInSync(witness); }, kRepairTimeout)) {
    simulation_.ReportViolation("liveness: expected the repair of the restored store");
  }
  network_.RemoveRule(rule);
  return Fault{[] {}, Outage::kNone, Outage::kNone};
}

// The store fails during other faults, and the operator follows the procedure of
// docs/operations.md. Routers may forget every version, and the shards reach the new store in any
// order.
std::optional<Fault> FaultInjector::ReplaceFailedStore() {
  StoreService& store = simulation_.store();
  // The checkers expect the operator's last changes to stay in force.
  const Node witness = DrawShard();
  if (simulation_.administrator().IsAddingShards() || !store.IsInSync(witness)) return std::nullopt;

  const Selector store_traffic{{kAllShards}, {kStore}, /*both_ways=*/true};
  network_.DropMessages(store_traffic);
  simulation_.RunFor(
      DrawDuration(random_, 0s, 2 * plan_.options.shard.replication.GetConfirmationTimeout()));

  network_.RemoveAllRules();
  const Network::RuleId outage = network_.DropMessages(store_traffic);
  const bool restarts_routers = DrawBool(random_, 0.5);
  for (const Node node : cluster_.GetNodes()) {
    cluster_.ResumeNode(node);
    if (node.kind != Node::Kind::kRouter) continue;
    if (restarts_routers) cluster_.CrashNode(node);
    cluster_.StartNode(node);
  }
  simulation_.RunFor(kLinkRecoveryTime);

  store.RestoreBackup(DrawElement(random_, backups_));
  simulation_.replica_checker().StartStoreRepair();
  ++simulation_.counters()["store_replacements"];
  network_.RemoveRule(outage);
  for (int index = 0; index < cluster_.GetShardCount(); ++index) {
    const Selector shard_traffic{{Node::Shard(index)}, {kStore}, /*both_ways=*/true};
    simulation_.ScheduleAfter(DrawDuration(random_, 0s, kLinkRecoveryTime),
                              MakeRuleRemoval(network_.DropMessages(shard_traffic)));
  }
  simulation_.RunFor(2 * kLinkRecoveryTime);
  simulation_.replica_checker().FinishStoreRepair(*store.state());
  return Fault{[] {}};
}

std::optional<Fault> FaultInjector::SplitCluster() {
  // The nodes of the third side reach both of the others.
  std::array<std::vector<Node>, 3> sides;
  std::vector<Node> nodes = cluster_.GetNodes();
  nodes.push_back(kStore);
  for (const Node node : nodes) {
    sides.at(DrawBool(random_, kAllHosts.Includes(node) ? 0.7 : 0.1) ? 2 : random_.DrawBelow(2))
        .push_back(node);
  }
  if (sides[0].empty() || sides[1].empty()) return std::nullopt;
  return Fault{MakeRuleRemoval(network_.DropMessages(DrawDirection(sides[0], sides[1])))};
}

// A shard and a router lose the rest of the cluster, but still reach the hosts and the internet.
std::optional<Fault> FaultInjector::DeposeUnawareOwner() {
  const std::vector<Node> isolated = {DrawShard(), DrawRouter()};
  std::vector<Node> others = {kStore};
  for (const Node node : cluster_.GetNodes()) {
    if (!kAllHosts.Includes(node) && node != isolated[0] && node != isolated[1])
      others.push_back(node);
  }
  return Fault{MakeRuleRemoval(network_.DropMessages({isolated, others, /*both_ways=*/true}))};
}

// Heartbeats still pass, so no failure detector notices.
std::optional<Fault> FaultInjector::HoldFrames() {
  const FrameType type =
      DrawElement(random_, {FrameType::kLookup, FrameType::kOutbound, FrameType::kSliceMessage,
                            FrameType::kReplication, FrameType::kMapChunk, FrameType::kState});
  Selector selector = DrawDirection({DrawShard()}, {});
  selector.filter = [type](const Message& message) {
    return ContainsFrame(message.datagram, type);
  };
  return Fault{MakeRuleRemoval(network_.HoldMessages(selector))};
}

std::function<void()> FaultInjector::MakeRuleRemoval(Network::RuleId rule) {
  return [this, rule] { network_.RemoveRule(rule); };
}

Selector FaultInjector::DrawDirection(std::vector<Node> first, std::vector<Node> second) {
  if (DrawBool(random_, 0.5)) std::swap(first, second);
  return {.from = std::move(first), .to = std::move(second), .both_ways = DrawBool(random_, 0.6)};
}

Node FaultInjector::DrawShard() {
  if (plan_.has_slow_snapshots) {
    const std::vector<Node> shards = ListShardsOfPartialRecords();
    if (!shards.empty() && DrawBool(random_, 0.8)) return DrawElement(random_, shards);
  }
  return Node::Shard(DrawInteger(random_, 0, cluster_.GetShardCount() - 1));
}

Node FaultInjector::DrawRouter() {
  return Node::Router(DrawInteger(random_, 0, plan_.options.router_count - 1));
}

Node FaultInjector::DrawNode() {
  return DrawBool(random_, 0.5) ? DrawShard() : DrawElement(random_, cluster_.GetNodes());
}

}  // namespace shardnat::sim
