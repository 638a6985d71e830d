#pragma once

#include <functional>

#include "replication/messages.h"
#include "sim/scenarios/scenario.h"

namespace shardnat::sim {

inline constexpr Node kShardA = Node::Shard(0);
inline constexpr Node kShardB = Node::Shard(1);
inline constexpr Node kShardC = Node::Shard(2);
inline constexpr Node kShardD = Node::Shard(3);

// A scenario about one slice, which starts with owner A and buddy B.
class OwnershipScenario : public Scenario {
 public:
  static constexpr SliceId kSlice{0};

  // Returns once the grace periods of the start have passed.
  explicit OwnershipScenario(const Options& options = {});

  // A flow from a VM of tenant 1 whose home is the slice.
  FlowSpec MakeFlowSpec(packet::Protocol protocol = packet::Protocol::kTcp, int host = 0) const;
  // Opens `count` TCP flows at 50,000 a second and expects all to be established.
  void ConnectFlows(int count);
  // Expects one packet each way, server first, to arrive on every flow that a server has seen and
  // that is not closed.
  void AuditAllFlows();
  // The longest time in transit of the packets from `first_packet` on; Duration::max() if one is
  // lost, except for up to `max_stranded_count` with SentPacket::IsLostAtFailure().
  Duration GetMaxPacketDelay(size_t first_packet, int64_t max_stranded_count = 0);

  // Applies a swap to the store, as if an earlier request had been delayed.
  void ApplySwap();
  [[nodiscard]] bool WaitForRole(Node shard, replication::Role role, Duration timeout = 3s);
  [[nodiscard]] bool WaitForMatch(Network::RuleId rule, Duration timeout = 3s);
};

// Selects the datagrams from `from` to `to` that carry a message for which `is_selected` is true.
Selector SelectReplicationMessages(
    Node from, Node to, const std::function<bool(const replication::Message&)>& is_selected);
// Selects the datagrams from `from` to `to` that carry a stream item of `kind`.
Selector SelectStreamItems(Node from, Node to, replication::ItemKind kind);

}  // namespace shardnat::sim
