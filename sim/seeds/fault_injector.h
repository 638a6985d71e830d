#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "sim/seeds/seed_plan.h"
#include "sim/simulation.h"

namespace shardnat::sim {

// For how long a fault may drop packets if it is the only fault.
enum class Outage : uint8_t {
  kNone,
  kBrief,  // While the cluster reacts to the fault's start or end.
  kThroughout,
};

struct Fault {
  std::function<void()> undo;
  Outage established_flows = Outage::kThroughout;
  Outage new_flows = Outage::kThroughout;
  std::optional<Node> crashed_shard;
  Duration detection_delay{};  // Of periodic probes. It precedes a brief outage's reaction.
};

// Injects random faults. Each seed uses a random subset of the kinds, which reaches rare
// combinations sooner than an even mix does.
class FaultInjector {
 public:
  FaultInjector(Simulation& simulation, const SeedPlan& plan);

  // Returns nothing if the drawn fault is impossible in the cluster's current state.
  std::optional<Fault> InjectFault();

  // The owners and buddies of the records with a partial buddy, twice each, and the replicas that
  // those buddies have replaced.
  std::vector<Node> ListShardsOfPartialRecords() const;

 private:
  struct Injection {
    const char* name;
    std::optional<Fault> (FaultInjector::*inject)();
  };

  std::optional<Fault> CrashNode();
  std::optional<Fault> CrashBothReplicas();
  std::optional<Fault> RestartProcesses();
  std::optional<Fault> PauseNode();
  std::optional<Fault> PauseShardsRepeatedly();
  std::optional<Fault> IsolateShard();
  std::optional<Fault> CutLink();
  std::optional<Fault> CutOutputPath();
  std::optional<Fault> DegradeNode();
  std::optional<Fault> DisturbStore();
  std::optional<Fault> RestoreStore();
  std::optional<Fault> ReplaceFailedStore();
  std::optional<Fault> SplitCluster();
  std::optional<Fault> DeposeUnawareOwner();
  std::optional<Fault> HoldFrames();

  // The loss of the process alone or, except for a host, of the machine.
  void StopNode(Node node);
  Fault StopAndIsolateHost(Node host);
  Fault CrashHost(Node host);
  Fault DescribeNodeFailure(Node node, std::function<void()> undo) const;
  std::function<void()> MakeRuleRemoval(Network::RuleId rule);
  Selector DrawDirection(std::vector<Node> first, std::vector<Node> second);
  Node DrawShard();
  Node DrawRouter();
  Node DrawNode();

  Simulation& simulation_;
  Cluster& cluster_;
  Network& network_;
  const SeedPlan& plan_;
  Random random_;
  std::vector<Injection> injections_;
  std::vector<store::MemoryStore> backups_;
};

}  // namespace shardnat::sim
