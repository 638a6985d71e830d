// Known issues of tenants' limits and shares. Each test has a control and an expected
// failure, and so fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "packet/fragmenter.h"
#include "quota/ledger_ring.h"
#include "sim/scenarios/lease_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr TenantId kTenant{1};
constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr std::array kSlices{SliceId{0}, SliceId{1}, SliceId{2}, SliceId{3}};

SliceId GetLedgerSlice() { return quota::LedgerRing(kSlices).FindLedgerSlice(kTenant); }

// With the default buddies, the replicas of these two slices are disjoint.
SliceId GetOppositeSlice(SliceId slice) { return kSlices.at((ToNumber(slice) + 2) % 4); }

// Returns how many of `flow_count` new flows reach their server within 2 s.
int CountAdmittedFlows(Scenario& sim, SliceId home, int flow_count) {
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), Protocol::kUdp}, home);
  for (int index = 0; index < flow_count; ++index) {
    sim.traffic().OpenFlow(spec);
    sim.RunFor(100us);
  }
  sim.RunFor(2s);
  const auto end = sim.traffic().flows().end();
  return static_cast<int>(std::count_if(end - flow_count, end, std::mem_fn(&Flow::is_established)));
}

// The cap is 1, and the tenant's first flow spans a takeover.
bool IsSecondFlowAdmitted(bool is_owner_unaware) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.tcp_established = 1h;
  LeaseScenario sim(options);
  sim.administrator().SetTenantSettings(kTenant, {.session_cap = 1});
  sim.RunFor(500ms);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  if (is_owner_unaware) {
    sim.DeposeUnawareOwner();
  } else {
    sim.cluster().CrashNode(kShardA);
  }
  sim.RunFor(200ms);
  sim.ExpectOutboundTraffic(flow, 4s);
  const Flow& second = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kTcp, /*host=*/1));
  sim.ExpectOutboundTraffic(flow, 400ms);
  return second.public_endpoint.has_value();
}

TEST(OpenLimitIssuesTest, FlowThatOnlyAFormerOwnerServesCountsAgainstTheCap) {
  ASSERT_FALSE(IsSecondFlowAdmitted(/*is_owner_unaware=*/false));
  const bool is_admitted = IsSecondFlowAdmitted(/*is_owner_unaware=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_admitted), "is_admitted");
}

// Returns whether a reply still reaches the VM 5 s after its session's deletion.
bool DoesDeletedSessionForward(bool is_partitioned) {
  Options options = MakeLongLeaseOptions();
  options.shard.slice.nat.timeouts.udp = 1h;
  LeaseScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  if (is_partitioned) sim.DeposeUnawareOwner();
  const Node owner = sim.GetOwner(kSlice);
  sim.cluster().GetWorker(owner).QueueInput([&](Time now) {
    auto& slice = sim.cluster().GetCore<shard::ShardWorker>(owner).GetSlices().at(kSlice)->slice();
    EXPECT_EQ(slice.DeleteSessions(now, {kTenant}, 0).deleted_count, 1);
  });
  sim.traffic().AbandonFlow(flow);
  sim.RunFor(5s);
  sim.network().DropMessages({.from = {kUpstream}, .to = {Node::Router(1)}});
  sim.RunFor(1s);
  return sim.ProbeFlow(flow, Side::kServer);
}

TEST(OpenLimitIssuesTest, DeletedSessionForwardsNothingInAPartition) {
  ASSERT_FALSE(DoesDeletedSessionForward(/*is_partitioned=*/false));
  const bool is_forwarded = DoesDeletedSessionForward(/*is_partitioned=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_forwarded), "is_forwarded");
}

// The tenant exceeds its rate on one slice, and then for 20 s on every slice but its ledger's.
// Returns the flows that were admitted in those 20 s.
int64_t CountAdmissionsAtARateOf100(bool loses_ledger) {
  Scenario sim;
  sim.administrator().SetTenantSettings(kTenant, {.new_flow_rate = 100});
  const auto open_flows = [&](const std::vector<SliceId>& homes, Duration duration) {
    for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(5ms)) {
      for (const SliceId home : homes) {
        sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(), Protocol::kUdp}, home));
      }
    }
    return std::ranges::count_if(sim.traffic().flows(), &Flow::is_established);
  };
  std::vector<SliceId> homes(kSlices.begin(), kSlices.end());
  std::erase(homes, GetLedgerSlice());
  sim.RunFor(1s);
  const int64_t initial_count = open_flows({GetOppositeSlice(GetLedgerSlice())}, 3s);
  if (loses_ledger) {
    sim.CutLinks({kAllShards}, {kStore});
    sim.cluster().CrashNode(sim.GetOwner(GetLedgerSlice()));
  }
  return open_flows(homes, 20s) - initial_count;
}

TEST(OpenLimitIssuesTest, RateHoldsWhileItsLedgerIsSilent) {
  constexpr int kMaxCount = 2100;  // With the burst of one second.
  ASSERT_LE(CountAdmissionsAtARateOf100(/*loses_ledger=*/false), kMaxCount);
  const int64_t admitted_count = CountAdmissionsAtARateOf100(/*loses_ledger=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(admitted_count, kMaxCount), "admitted_count");
}

int CountAdmissionsWithoutTheLedgerAndTheStore(bool has_cap) {
  Scenario sim;
  if (has_cap) sim.administrator().SetTenantSettings(kTenant, {.session_cap = 2000});
  sim.RunFor(2s);
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(sim.GetOwner(GetLedgerSlice()));
  sim.RunFor(1s);
  return CountAdmittedFlows(sim, GetOppositeSlice(GetLedgerSlice()), 500);
}

TEST(OpenLimitIssuesTest, HealthySliceAdmitsACappedTenantWhileAShardAndTheStoreAreDown) {
  ASSERT_EQ(CountAdmissionsWithoutTheLedgerAndTheStore(/*has_cap=*/false), 500);
  const int admitted_count = CountAdmissionsWithoutTheLedgerAndTheStore(/*has_cap=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(admitted_count, 500), "admitted_count");
}

// A VM of tenant 1 aborts many connections, whose probes are due just before a closed connection of
// tenant 2 on host 0 must end. Returns how long that session lasts after its close.
Duration MeasureClosedSessionBesideAborts(int aborting_host) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kTcp, aborting_host);
  for (int index = 1; index <= 50'000; ++index) {
    sim.traffic().OpenFlow(spec);
    if (index % 10'000 == 0) ++spec.remote.port;
    if (index % 40 == 0) sim.RunFor(1ms);
  }
  const Flow& neighbor = sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(2)}, SliceId{2}));
  const Time close_time = sim.now();
  sim.traffic().CloseFlow(neighbor, Side::kVm);
  sim.RunFor(7400ms);
  for (size_t index = 0; index < neighbor.index; ++index) {
    sim.traffic().ResetFlow(sim.traffic().flows()[index], Side::kServer);
    if (index % 500 == 0) sim.RunFor(1ms);
  }
  const auto has_ended = [&] {
    return sim.cluster().ListSessions(kShardC, SliceId{2}, {.tenant = TenantId{2}}).empty();
  };
  EXPECT_TRUE(sim.RunUntil(has_ended, 10s, 50ms));
  return sim.now() - close_time;
}

TEST(OpenLimitIssuesTest, AbortsOfOneVmDelayNoCloseOfItsNeighbor) {
  constexpr double kMaxDurationMs = 10'400;
  ASSERT_LE(ToMilliseconds(MeasureClosedSessionBesideAborts(/*aborting_host=*/1)), kMaxDurationMs);
  const double duration_ms = ToMilliseconds(MeasureClosedSessionBesideAborts(/*aborting_host=*/0));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(duration_ms, kMaxDurationMs), "duration_ms");
}

// Tenants 2 to 4 and the quiet tenant 1 each have a flow that stays on a draining shard, so its
// packets need a lookup. The worker's rate is 100,000 packets/s.
int CountLossesOfAQuietTenant(int flooding_tenant_count) {
  constexpr int kFloodPacketsPerMs = 180;
  Scenario sim({.tenant_count = 4});
  for (int tenant = 1; tenant <= 4; ++tenant) {
    sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(tenant), Protocol::kUdp}, kSlice));
  }
  AbortOnError(sim.administrator().DrainShard(kShardA));
  sim.network().DropMessages({.to = {kAllHosts}, .filter = [](const Message& message) {
                                return ContainsFrame(message.datagram, FrameType::kRedirect);
                              }});
  sim.RunFor(2s);
  const std::deque<Flow>& flows = sim.traffic().flows();
  for (int elapsed_ms = 0; elapsed_ms < 300; ++elapsed_ms) {
    for (int count = 0; count < kFloodPacketsPerMs; ++count) {
      sim.traffic().SendPacket(flows[1 + count % flooding_tenant_count], Side::kVm);
    }
    sim.traffic().SendPacket(flows[0], Side::kVm);
    sim.RunFor(1ms);
  }
  sim.RunFor(1s);
  EXPECT_GT(sim.cluster().GetCounter(kAllShards, "shard.dropped.worker_rate_limit"), 0);
  return flows[0].undelivered_count;
}

TEST(OpenLimitIssuesTest, ThreeFloodingTenantsLeaveLookupsForAQuietOne) {
  ASSERT_EQ(CountLossesOfAQuietTenant(/*flooding_tenant_count=*/1), 0);
  const int lost_count = CountLossesOfAQuietTenant(/*flooding_tenant_count=*/3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// Tenant 2's servers flood it with fragments. Returns how many of tenant 1's 200 fragmented replies
// are delivered.
int64_t CountFragmentedRepliesBesideAFlood(int flooding_server_count, uint64_t seed) {
  constexpr int kFloodRepliesPerMs = 90;
  Scenario sim({.seed = seed});
  std::vector<RawFlow> flows;
  FlowSpec spec{.protocol = Protocol::kUdp, .inside_port = 5000};
  for (uint32_t server = 0; std::ssize(flows) <= flooding_server_count; ++server) {
    spec.vm = sim.GetVm(flows.empty() ? 1 : 2);
    spec.remote.address = GetServerAddress(server);
    if (sim.GetHomeSlice(spec) == kSlice) flows.emplace_back(sim, spec, packet::PacketSpec());
  }
  uint16_t ip_id = 0;
  const auto send_reply = [&](RawFlow& flow) {
    const packet::PacketBuffer reply = flow.BuildPacket(
        Side::kServer,
        {.payload = std::string(100, 'x'), .ip_id = ++ip_id, .dont_fragment = false});
    ForEachFragment(packet::ParsePacket(reply), /*mtu=*/100, [&](Bytes fragment) {
      flow.SendPacket(Side::kServer, packet::PacketBuffer(fragment.begin(), fragment.end()));
    });
  };
  for (int elapsed_ms = 0; elapsed_ms < 200; ++elapsed_ms) {
    for (int count = 0; count < kFloodRepliesPerMs; ++count) {
      send_reply(flows[1 + count % flooding_server_count]);
    }
    send_reply(flows[0]);
    sim.RunFor(1ms);
  }
  return std::ranges::count_if(CollectRawPackets(sim), [&](const RawPacket& packet) {
    return packet.vm == sim.GetVm(1).id &&
           packet::ParsePacket(packet.bytes).GetFragmentOffset() == 0;
  });
}

TEST(OpenLimitIssuesTest, ThreeFloodingServersLeaveFragmentsForAnotherTenant) {
  // The seed decides which routers the servers share.
  int64_t reply_count = 200;
  for (uint64_t seed = 1; seed <= 8 && reply_count == 200; ++seed) {
    ASSERT_EQ(CountFragmentedRepliesBesideAFlood(/*flooding_server_count=*/1, seed), 200);
    reply_count = CountFragmentedRepliesBesideAFlood(/*flooding_server_count=*/3, seed);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply_count, 200), "reply_count");
}

}  // namespace
}  // namespace shardnat::sim
