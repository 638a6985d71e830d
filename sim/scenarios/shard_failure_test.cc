// The failure of a shard fails no connect, and loses no packet but the SYNs that were on their way
// to it.

#include "sim/scenarios/scenario.h"
#include "tunnel/format.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice{0};
constexpr Duration kSendInterval = 1ms;
constexpr Duration kMaxStall = 10ms;
constexpr Duration kMaxConnectDelay = 500ms;

enum class Failure : uint8_t { kMachineLoss, kProcessCrash, kProcessPause };
constexpr std::array kFailures = {Failure::kMachineLoss, Failure::kProcessCrash,
                                  Failure::kProcessPause};

class ShardFailureTest : public testing::TestWithParam<Failure> {
 protected:
  explicit ShardFailureTest(const Options& options = {}) : sim_(options) {
    for (int host = 0; host < 2; ++host) {
      for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
        FlowSpec spec{sim_.GetVm(1, host), protocol, {GetServerAddress(100 * flows_.size()), 443}};
        flows_.push_back(&sim_.ConnectFlow(sim_.PlaceOnSlice(spec, kSlice)));
      }
    }
    sim_.RunFor(1s);  // A shard reports no progress in its first `max_packet_age`.
    SendTraffic(20ms, /*opens_flows=*/false);
  }

  void FailShard(Node shard) {
    switch (GetParam()) {
      case Failure::kMachineLoss:
        return sim_.cluster().CrashNode(shard);
      case Failure::kProcessCrash:
        return sim_.cluster().KillProcess(shard);
      case Failure::kProcessPause:
        return sim_.cluster().PauseNode(shard);
    }
  }
  void RestoreShard(Node shard) {
    sim_.cluster().ResumeNode(shard);
    sim_.cluster().StartNode(shard);
  }

  void DelayAnnouncements(Node shard) {
    const auto is_of_link = [](const Message& message) {
      return !tunnel::IsTunnelDatagram(message.datagram);
    };
    sim_.network().ImpairMessages({.from = {shard}, .to = {kAllRouters}, .filter = is_of_link},
                                  {.delay = 20ms});
  }

  // Nothing is ever retransmitted.
  void SendTraffic(Duration duration, bool opens_flows, Duration interval = kSendInterval) {
    for (const Time end = sim_.now() + duration; sim_.now() < end; sim_.RunFor(interval)) {
      for (const Flow* flow : flows_) {
        for (const Side side : {Side::kVm, Side::kServer}) sim_.traffic().SendPacket(*flow, side);
      }
      if (opens_flows) sim_.traffic().OpenFlow(sim_.PlaceOnSlice({sim_.GetVm()}, kSlice));
    }
  }

  void ExpectNoLoss() {
    sim_.RunFor(kMaxConnectDelay);
    // The fast path of a paused process answers probes for the heartbeat timeout.
    const Duration detection_delay =
        GetParam() == Failure::kProcessPause
            ? sim_.cluster().options().shard.link.shard_heartbeat.GetTimeout()
            : 0s;
    const int lost_syn_count = sim_.traffic().CountPacketsLostAtFailures();
    EXPECT_LE(lost_syn_count, (detection_delay + kMaxStall) / kSendInterval);
    RecordProperty("lost_syn_count", lost_syn_count);
    sim_.traffic().RetransmitLostSyns();
    sim_.RunFor(kMaxConnectDelay);
    Duration stall{};
    Duration connect_delay{};
    int lost_count = 0;
    for (const SentPacket& packet : sim_.traffic().packets()) {
      if (packet.IsLostAtFailure() && packet.flow->index >= flows_.size()) continue;
      if (packet.delivery_time == kNever) {
        if (++lost_count > 1) continue;
        ADD_FAILURE() << "packet " << packet.id << ", sent at " << FormatTime(packet.send_time)
                      << ", is the first that was lost";
        continue;
      }
      Duration& longest = packet.flow->index < flows_.size() ? stall : connect_delay;
      longest = std::max(longest, packet.delivery_time - packet.send_time);
    }
    EXPECT_EQ(lost_count, 0);
    EXPECT_LE(stall, kMaxStall) << FormatDuration(stall);
    EXPECT_LE(connect_delay, kMaxConnectDelay) << FormatDuration(connect_delay);
    EXPECT_TRUE(std::ranges::all_of(sim_.traffic().flows(), &Flow::is_established));
    // The original and one copy.
    EXPECT_LE(sim_.cluster().transit_checker().GetMaxDepartureCount(), 2);
    RecordProperty("stall", FormatDuration(stall));
    RecordProperty("connect_delay", FormatDuration(connect_delay));
  }

  Scenario sim_;
  std::vector<const Flow*> flows_;
};

std::string NameParameters(const testing::TestParamInfo<Failure>& info) {
  constexpr std::array kNames = {"MachineLoss", "ProcessCrash", "ProcessPause"};
  return kNames.at(ToNumber(info.param));
}

INSTANTIATE_TEST_SUITE_P(Failures, ShardFailureTest, testing::ValuesIn(kFailures), NameParameters);

TEST_P(ShardFailureTest, FailureOfTheOwnerLosesNoPacketAndFailsNoConnect) {
  const Node owner = sim_.GetOwner(kSlice);
  SendTraffic(20ms, /*opens_flows=*/true);
  FailShard(owner);
  SendTraffic(500ms, /*opens_flows=*/true);
  EXPECT_NE(sim_.GetOwner(kSlice), owner);
  ExpectNoLoss();
}

TEST_P(ShardFailureTest, FailureOfTheBuddyLosesNoPacketAndFailsNoConnect) {
  const Node buddy = sim_.GetBuddy(kSlice);
  SendTraffic(20ms, /*opens_flows=*/true);
  FailShard(buddy);
  SendTraffic(500ms, /*opens_flows=*/true);
  EXPECT_NE(sim_.GetBuddy(kSlice), buddy);
  ExpectNoLoss();
}

TEST_P(ShardFailureTest, ReturnOfTheOwnerAndTheFailbackLoseNoPacket) {
  const Node owner = sim_.GetOwner(kSlice);
  FailShard(owner);
  SendTraffic(300ms, /*opens_flows=*/true);
  RestoreShard(owner);
  SendTraffic(7s, /*opens_flows=*/true, 5ms);
  EXPECT_EQ(sim_.GetOwner(kSlice), owner);
  ExpectNoLoss();
}

TEST_P(ShardFailureTest, RestartThatTheRoutersNoticeLateFailsNoConnect) {
  const Node owner = sim_.GetOwner(kSlice);
  sim_.cluster().PauseNode(owner);
  SendTraffic(3ms, /*opens_flows=*/true);
  DelayAnnouncements(owner);
  FailShard(owner);
  RestoreShard(owner);
  ExpectNoLoss();
}

TEST_P(ShardFailureTest, TakeoverThatTheRoutersNoticeLateFailsNoConnect) {
  DelayAnnouncements(sim_.GetBuddy(kSlice));
  FailShard(sim_.GetOwner(kSlice));
  SendTraffic(200ms, /*opens_flows=*/true);
  ExpectNoLoss();
}

TEST_P(ShardFailureTest, FailureOfTheOwnerDuringAnElectionOfEtcdLosesNoPacket) {
  const Node owner = sim_.GetOwner(kSlice);
  const Network::RuleId election = sim_.CutLinks({kAllShards}, {kStore});
  FailShard(owner);
  SendTraffic(1s, /*opens_flows=*/false);
  sim_.network().RemoveRule(election);
  SendTraffic(1s, /*opens_flows=*/false);
  EXPECT_NE(sim_.GetOwner(kSlice), owner);
  SendTraffic(20ms, /*opens_flows=*/true);
  ExpectNoLoss();
}

class ShortLeaseFailureTest : public ShardFailureTest {
 protected:
  ShortLeaseFailureTest() : ShardFailureTest(MakeShortLeaseOptions()) {}
};

INSTANTIATE_TEST_SUITE_P(Failures, ShortLeaseFailureTest, testing::ValuesIn(kFailures),
                         NameParameters);

TEST_P(ShortLeaseFailureTest, EstablishedFlowsOutliveTheOwnerForTheLeaseWhileEtcdIsDown) {
  const Node owner = sim_.GetOwner(kSlice);
  sim_.CutLinks({kAllShards}, {kStore});
  SendTraffic(1s, /*opens_flows=*/false, 5ms);
  FailShard(owner);
  // The owner and the buddy each give up a twentieth for clock drift. The owner's confirmation, the
  // buddy's request and the last grant can each be one keepalive interval old.
  const replication::Settings& settings = sim_.cluster().options().shard.replication;
  SendTraffic(settings.lease * 9 / 10 - 3 * settings.keepalive_interval, /*opens_flows=*/false,
              5ms);
  EXPECT_EQ(sim_.GetOwner(kSlice), owner);
  ExpectNoLoss();
  sim_.RunFor(1s);
  for (const Side side : {Side::kVm, Side::kServer}) {
    EXPECT_FALSE(sim_.ProbeFlow(*flows_.front(), side)) << "after the end of the lease";
  }
  sim_.network().RemoveAllRules();
  ASSERT_TRUE(sim_.WaitUntilHealthy());
  for (const Flow* flow : flows_) EXPECT_TRUE(sim_.AuditFlow(*flow));
}

}  // namespace
}  // namespace shardnat::sim
