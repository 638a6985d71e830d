// Counts the messages that once grew faster than the load.

#include <gtest/gtest.h>

#include "sim/draw.h"
#include "sim/frames.h"
#include "sim/simulation.h"
#include "tunnel/datagram.h"

namespace shardnat::sim {
namespace {

// Returns how many datagrams match `selector` while `run` runs.
int CountDatagrams(Simulation& simulation, Selector selector, const std::function<void()>& run) {
  int count = 0;
  selector.channel = Channel::kDatagram;
  selector.filter = [&count, filter = selector.filter](const Message& message) {
    count += filter(message);
    return false;
  };
  const Network::RuleId rule = simulation.network().ImpairMessages(selector, {});
  run();
  simulation.network().RemoveRule(rule);
  return count;
}

bool IsProbe(const Message& message) {
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(message.datagram);
  return hop && hop->type == tunnel::Type::kProbe;
}

class BusyShardsTest : public testing::Test {
 protected:
  static constexpr int kShardCount = 63;

  BusyShardsTest() {
    for (uint16_t slice = 0; slice < kShardCount; ++slice) {
      const Flow& flow = sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm()}, SliceId{slice}));
      for (const Side side : {Side::kVm, Side::kServer}) EXPECT_TRUE(sim_.ProbeFlow(flow, side));
    }
  }

  void SendReplies(Duration duration) {
    for (const Time end = sim_.now() + duration; sim_.now() < end; sim_.RunFor(500us)) {
      for (const Flow& flow : sim_.traffic().flows())
        sim_.traffic().SendPacket(flow, Side::kServer);
    }
  }
  // Returns the busier router's rate.
  int CountProbesPerSecond() {
    int count = 0;
    for (const int router : {0, 1}) {
      count =
          std::max(count, CountDatagrams(sim_, {.from = {Node::Router(router)}, .filter = IsProbe},
                                         [this] { SendReplies(100ms); }));
    }
    return 10 * count;
  }

  Simulation sim_{{.shard_count = kShardCount, .bucket_count = 1009}};
};

TEST_F(BusyShardsTest, RouterSendsAtMostSixteenThousandProbesASecond) {
  const int rate = CountProbesPerSecond();
  EXPECT_GT(rate, 4'000);
  EXPECT_LT(rate, 17'000);
}

TEST_F(BusyShardsTest, LateEchoesDoNotRaiseTheRateMuch) {
  sim_.network().ImpairMessages({.from = {Node::Shard(0)}, .to = {kAllRouters}}, {.jitter = 4ms});
  EXPECT_LT(CountProbesPerSecond(), 19'000);
}

TEST_F(BusyShardsTest, LossOfAShardStallsItsFlowsForTenMillisecondsAtMost) {
  for (const int shard : {3, 20, 41, 58}) {
    SendReplies(21ms);
    sim_.cluster().CrashNode(Node::Shard(shard));
  }
  SendReplies(20ms);
  sim_.RunFor(10ms);
  Duration max_delay{};
  for (const SentPacket& packet : sim_.traffic().packets()) {
    ASSERT_NE(packet.delivery_time, kNever);
    max_delay = std::max(max_delay, packet.delivery_time - packet.send_time);
  }
  EXPECT_LE(max_delay, 10ms) << ToMilliseconds(max_delay);
}

// Echoes then take 8 to 20 ms, so half of them are later than the mean by more than a probe
// interval.
TEST(HostProbeTest, JitterDoesNotMakeAHostProbeEveryRouterContinuously) {
  Simulation simulation({.router_count = 16, .host_count = 1});
  const Flow& flow = simulation.ConnectFlow({simulation.GetVm()});
  simulation.network().ImpairMessages({.from = {kAllHosts}, .to = {kAllRouters}, .both_ways = true},
                                      {.delay = 4ms, .jitter = 6ms});
  const auto count_probes_per_second = [&](bool sends_packets) {
    constexpr int kSecondCount = 5;
    return CountDatagrams(simulation, {.from = {kAllHosts}, .filter = IsProbe},
                          [&] {
                            for (int step = 0; step < kSecondCount * 200; ++step) {
                              if (sends_packets) simulation.traffic().SendPacket(flow, Side::kVm);
                              simulation.RunFor(5ms);
                            }
                          }) /
           kSecondCount;
  };
  count_probes_per_second(/*sends_packets=*/true);
  // Without jitter, these are 32 and 70.
  EXPECT_LT(count_probes_per_second(/*sends_packets=*/false), 64);
  EXPECT_LT(count_probes_per_second(/*sends_packets=*/true), 140);
}

// The queue to each router takes a new length of up to 300 ms in each second, as in a congestion.
TEST(HostProbeTest, CongestionDoesNotMakeAHostProbeEveryRouterContinuously) {
  constexpr int kRouterCount = 24;
  constexpr int kSecondCount = 10;
  Options options{.router_count = kRouterCount, .host_count = 1};
  options.shard.link.health_period = 4s;
  Simulation simulation(options);
  const Flow& flow = simulation.ConnectFlow({simulation.GetVm()});
  const auto run_second = [&] {
    for (int router = 0; router < kRouterCount; ++router) {
      simulation.network().ImpairMessages(
          {.from = {Node::Router(router)}, .to = {kAllHosts}},
          {.delay = DrawDuration(simulation.random(), 20ms, 300ms)});
    }
    for (int step = 0; step < 200; ++step) {
      simulation.traffic().SendPacket(flow, Side::kVm);
      simulation.RunFor(5ms);
    }
  };
  int probe_count = 0;
  for (int second = 0; second < kSecondCount; ++second) {
    probe_count += CountDatagrams(simulation, {.from = {kAllHosts}, .filter = IsProbe}, run_second);
    simulation.network().RemoveAllRules();
  }
  EXPECT_LT(probe_count / kSecondCount, 350);
}

TEST(HostProbeTest, HostFindsTheLastRouterAfterTheLossOfAllOthers) {
  Simulation simulation({.router_count = 6, .host_count = 1});
  const Flow& flow = simulation.ConnectFlow({simulation.GetVm()});
  for (int survivor = 0; survivor < 6; ++survivor) {
    for (int router = 0; router < 6; ++router) {
      if (router != survivor)
        simulation.network().DropMessages({{kAllHosts}, {Node::Router(router)}});
    }
    for (int count = 0; count < 24; ++count) {
      simulation.traffic().SendPacket(flow, Side::kVm);
      simulation.RunFor(5ms);
    }
    EXPECT_TRUE(simulation.ProbeFlow(flow, Side::kVm, 5ms)) << survivor;
    simulation.network().RemoveAllRules();
    simulation.RunFor(10s);
  }
}

TEST(RouterShareTest, TwoSlowRoutesOfManyDoNotMoveTheHostsToOneRouter) {
  Simulation simulation({.shard_count = 17, .bucket_count = 1009});
  const Flow& flow =
      simulation.ConnectFlow(simulation.PlaceOnSlice({simulation.GetVm()}, SliceId{0}));
  simulation.network().ImpairMessages(
      {.from = {Node::Router(0)}, .to = {Node::Shard(0), Node::Shard(1)}}, {.delay = 55ms});
  simulation.RunFor(3s);
  const auto has_packet = [](const Message& message) {
    return ContainsFrame(message.datagram, FrameType::kOutbound);
  };
  EXPECT_EQ(CountDatagrams(simulation,
                           {.from = {Node::Host(0)}, .to = {Node::Router(0)}, .filter = has_packet},
                           [&] { EXPECT_TRUE(simulation.ProbeFlow(flow, Side::kVm, 5ms)); }),
            1);
}

TEST(RouterShareTest, OnlyFastRouterOfManyGetsABoundedShareOfTheHosts) {
  constexpr int kRouterCount = 16;
  constexpr int kHostCount = 64;
  Simulation simulation({.router_count = kRouterCount, .host_count = kHostCount});
  for (int host = 0; host < kHostCount; ++host) simulation.ConnectFlow({simulation.GetVm(1, host)});
  for (int router = 1; router < kRouterCount; ++router) {
    simulation.network().ImpairMessages({.from = {Node::Router(router)}, .to = {kAllHosts}},
                                        {.delay = 60ms});
  }
  simulation.RunFor(4s);
  const auto has_packet = [](const Message& message) {
    return ContainsFrame(message.datagram, FrameType::kOutbound);
  };
  const int host_count = CountDatagrams(
      simulation, {.from = {kAllHosts}, .to = {Node::Router(0)}, .filter = has_packet}, [&] {
        for (const Flow& flow : simulation.traffic().flows())
          simulation.traffic().SendPacket(flow, Side::kVm);
        simulation.RunFor(5ms);
      });
  EXPECT_GT(host_count, kHostCount / kRouterCount);
  EXPECT_LE(host_count, 5 * kHostCount / kRouterCount);
}

TEST(AnnouncementTest, AddedShardGetsNoAnnouncementOfTheVmsThatWereAttached) {
  Simulation simulation({.host_count = 10, .tenant_count = 10});
  simulation.RunFor(1s);
  const auto is_announcement = [](const Message& message) {
    const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(message.datagram);
    return header && header->hop.type == tunnel::Type::kHostMessage &&
           header->stamp.message_type == tunnel::MessageType::kAnnouncement;
  };
  const Selector selector{.from = {kAllHosts}, .filter = is_announcement};
  EXPECT_EQ(CountDatagrams(simulation, selector,
                           [&] {
                             simulation.administrator().AddShards();
                             simulation.RunFor(5s);
                           }),
            0);
  EXPECT_EQ(CountDatagrams(simulation, selector,
                           [&] {
                             simulation.cluster().MoveVm(simulation.GetVm(), Node::Host(1));
                             simulation.RunFor(1s);
                           }),
            5);
}

bool IsReferralMessage(const Message& message) {
  return std::ranges::any_of(ParseFrames(message.datagram), [](const Frame& frame) {
    return frame.type == FrameType::kSliceMessage &&
           LoadUnaligned<tunnel::TopicHeader>(frame.body.data()).topic == tunnel::Topic::kReferral;
  });
}

TEST(PortQueryTest, SliceWithoutPortsQueriesFewSlicesAndStillFindsPorts) {
  constexpr int kPortCount = 16;
  Options options{.shard_count = 16, .slices_per_shard = 8, .bucket_count = 1009};
  SetPortCount(options, kPortCount);
  Simulation simulation(options);
  const FlowSpec spec = simulation.PlaceOnSlice({simulation.GetVm()}, SliceId{0});
  const auto connect_flows = [&](int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(simulation.ConnectFlow(spec).is_established) << index;
      simulation.RunFor(2ms);
    }
  };
  connect_flows(kPortCount + 1);
  // Four rounds, and a list of the one referral.
  const int query_count =
      CountDatagrams(simulation, {.from = {Node::Shard(0)}, .filter = IsReferralMessage},
                     [&] { simulation.RunFor(1s); });
  EXPECT_GT(query_count, 0);
  EXPECT_LT(query_count, 5 * 32);
  connect_flows(100 * kPortCount * 3 / 4);
  EXPECT_TRUE(simulation.violations().empty());
}

}  // namespace
}  // namespace shardnat::sim
