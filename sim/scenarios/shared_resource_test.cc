// Tenants and VMs with excess demand for a shared resource must leave enough of it for the others.

#include <gtest/gtest-spi.h>

#include "packet/fragmenter.h"
#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice = OwnershipScenario::kSlice;

// A VM of tenant 1 aborts many connections, whose probes are due just before a closed connection of
// tenant 2 on host 0 must end. Returns how long that session lasts after its close.
Duration MeasureClosedSessionBesideAborts() {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kTcp, /*host=*/0);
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

TEST(SharedResourceTest, AbortsOfOneVmDelayNoCloseOfItsNeighbor) {
  EXPECT_LE(ToMilliseconds(MeasureClosedSessionBesideAborts()), 10'400);
}

// The flooding tenants and the quiet tenant 1 each have a flow that stays on a draining shard, so
// its packets need a lookup. The worker's rate is 100,000 packets/s.
int CountLossesOfAQuietTenant(int flooding_tenant_count) {
  constexpr int kFloodPacketsPerMs = 180;
  Scenario sim({.tenant_count = 1 + flooding_tenant_count});
  for (int tenant = 1; tenant <= 1 + flooding_tenant_count; ++tenant) {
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

TEST(SharedResourceTest, ThreeFloodingTenantsLeaveLookupsForAQuietOne) {
  EXPECT_EQ(CountLossesOfAQuietTenant(/*flooding_tenant_count=*/3), 0);
}

// Each is far below half of the worker's rate.
TEST(SharedResourceTest, TwentyFloodingTenantsLeaveLookupsForAQuietOne) {
  EXPECT_EQ(CountLossesOfAQuietTenant(/*flooding_tenant_count=*/20), 0);
}

// Tenant 2's servers flood it with fragments, and the first can be tenant 1's too. Returns how many
// of tenant 1's 200 fragmented replies are delivered.
int64_t CountFragmentedRepliesBesideAFlood(int flooding_server_count, uint64_t seed,
                                           bool shares_server = false) {
  constexpr int kFloodRepliesPerMs = 90;
  Scenario sim({.seed = seed});
  std::vector<RawFlow> flows;
  for (uint32_t server = 0; std::ssize(flows) <= flooding_server_count; ++server) {
    const auto make_spec = [&](int tenant) {
      return FlowSpec{.vm = sim.GetVm(tenant),
                      .protocol = Protocol::kUdp,
                      .remote = {GetServerAddress(server), 443},
                      .inside_port = 5000};
    };
    if (sim.GetHomeSlice(make_spec(1)) != kSlice || sim.GetHomeSlice(make_spec(2)) != kSlice)
      continue;
    const bool is_first = flows.empty();
    if (is_first) flows.emplace_back(sim, make_spec(1), packet::PacketSpec());
    if (!is_first || shares_server) flows.emplace_back(sim, make_spec(2), packet::PacketSpec());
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

TEST(SharedResourceTest, ThreeFloodingServersLeaveFragmentsForAnotherTenant) {
  // The seed decides which routers the servers share.
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    EXPECT_EQ(CountFragmentedRepliesBesideAFlood(/*flooding_server_count=*/3, seed), 200) << seed;
  }
}

// A known issue, so the test has an expected failure. A later fragment names no tenant.
TEST(SharedResourceTest, FloodFromTheSameServerLeavesFragmentsForAnotherTenant) {
  ASSERT_EQ(CountFragmentedRepliesBesideAFlood(/*flooding_server_count=*/1, /*seed=*/1), 200);
  const int64_t reply_count = CountFragmentedRepliesBesideAFlood(
      /*flooding_server_count=*/1, /*seed=*/1, /*shares_server=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply_count, 200), "reply_count");
}

}  // namespace
}  // namespace shardnat::sim
