#pragma once

#include "packet/responses.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {

inline constexpr Duration kLongLease = 30s;
// For any session to expire, and its port to leave the quarantine, with a lease of 700 ms.
inline constexpr Duration kShortExpiryTime = 7s;

inline Options MakeLongLeaseOptions(int port_count = 100) {
  Options options{.has_single_homed_hosts = true};
  UseShortTimers(options);
  options.shard.replication.confirmation_timeout = options.shard.replication.lease;
  options.shard.replication.lease = kLongLease;
  options.shard.slice.nat.outage_extension = 0s;
  SetPortCount(options, port_count);
  return options;
}

class LeaseScenario : public OwnershipScenario {
 public:
  using OwnershipScenario::OwnershipScenario;

  // Host 0 then reaches only A, and host 1 only the next owner.
  Network::RuleId DeposeUnawareOwner() {
    const Network::RuleId cut =
        CutLinks({kShardA, Node::Router(0)}, {kShardB, kShardC, kShardD, Node::Router(1), kStore});
    EXPECT_TRUE(WaitUntilReplaced(kShardA));
    return cut;
  }
  [[nodiscard]] bool WaitUntilReplaced(Node shard) {
    return RunUntil(
        [&] {
          return GetOwner(kSlice) != shard && GetBuddy(kSlice) != shard &&
                 cluster().IsProtected(kSlice);
        },
        3s);
  }
  slice::SliceStatus GetOwnerStatus(SliceId slice = kSlice) {
    return cluster().FindSlice(GetOwner(slice), slice)->GetStatus();
  }
  void ExpectOutboundTraffic(const Flow& flow, Duration duration) {
    for (const Time end = now() + duration; now() < end; RunFor(200ms)) {
      ASSERT_TRUE(ProbeFlow(flow, Side::kVm));
    }
  }
  // Tells the owner that no host has the flow of its expired session, as a host that has lost its
  // table does, and as an owner of release 0.7.0 assumes. Returns whether the session is dormant.
  [[nodiscard]] bool MakeSessionDormant() {
    const Node owner = GetOwner(kSlice);
    const slice::SessionInfo session = cluster().ListSessions(owner, kSlice).at(0);
    cluster().GetWorker(owner).QueueInput([&](Time time) {
      packet::ResponseBuffer buffer;
      cluster().GetCore<shard::ShardWorker>(owner).GetSlices().at(kSlice)->slice().HandlePacket(
          time, packet::Direction::kOutbound,
          {.vm = session.vm,
           .tenant = session.flow.tenant,
           .slice = kSlice,
           .marks = {.is_previous_closed = true}},
          packet::BuildReachabilityMessage(packet::IcmpError::kReachabilityAnswer, session.flow,
                                           kSlice, buffer));
    });
    RunFor(1ms);
    return cluster().ListSessions(owner, kSlice).at(0).state == "dormant";
  }
  // Whether a new flow of host 1, whose home is `slice`, reaches its server.
  bool TryNewFlow(SliceId slice = kSlice) {
    const FlowSpec spec = PlaceOnSlice({GetVm(1, 1), packet::Protocol::kUdp}, slice);
    return ConnectFlow(spec).is_established;
  }
};

}  // namespace shardnat::sim
