#pragma once

#include <gtest/gtest.h>

#include "sim/frames.h"
#include "sim/simulation.h"

namespace shardnat::sim {

// A Simulation in a test. The destructor checks the replica invariants once more and fails the test
// for each violation. Set SHARDNAT_SIM_TRACE to 1, 2 or 3 for a trace at that TraceLevel.
class Scenario : public Simulation {
 public:
  explicit Scenario(const Options& options = {});
  ~Scenario();

  // As the store records them now. GetBuddy() requires that there is one.
  Node GetOwner(SliceId slice) const { return Node::Shard(GetSlice(slice).owner.shard); }
  Node GetBuddy(SliceId slice) const { return Node::Shard(GetSlice(slice).buddy.value().shard); }

  // Each returns a rule for Network::RemoveRule().
  Network::RuleId CutLinks(std::vector<Node> first, std::vector<Node> second);  // Both ways.
  // Unlike CutLinks(shards, {kStore}), also drops what `shards` relay through other shards.
  Network::RuleId IsolateFromStore(std::vector<Node> shards);
  Network::RuleId HoldWatch(Node shard);
  // Also the relayed ones. Requests that change nothing, such as lease renewals, still pass.
  Network::RuleId HoldStoreWrites(Node shard);
  // As an etcd whose quota is full, which also refuses a write whose condition is false.
  Network::RuleId RefuseStoreWrites(Node shard);
  // Holds whole datagrams, with whatever else they bundle.
  Network::RuleId HoldFrames(Node from, Node to, FrameType type);
};

}  // namespace shardnat::sim
