#include "wire/link_set.h"

#include <gmock/gmock.h>

#include <optional>

#include "wire/testing/test_peer.h"

namespace shardnat::wire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Transmission = TestNetwork::Transmission;

constexpr PeerId kShard = MakePeerId(ShardId{1}, 0);
constexpr PeerId kRouter = MakePeerId(RouterId{0}, 0);
constexpr Endpoint kShardEndpoint = GetTestEndpoint(kShard);
constexpr Endpoint kRouterEndpoint = GetTestEndpoint(kRouter);

void SendText(Link& link, const std::string& body) {
  link.SendMessage(FrameType::kReplication, AsBytes(body));
}

class LinkSetTest : public ::testing::Test {
 protected:
  LinkSetTest() {
    StartRouter({kTestKey});
    StartShard(1);
    network_.RunFor(1s);
  }

  void StartRouter(const KeyRing& keys) {
    router_.emplace(network_, LinkSet::Config{kRouter, 0, keys});
  }
  void StartShard(Incarnation incarnation) {
    shard_.emplace(network_, LinkSet::Config{kShard, incarnation, {kTestKey}});
    shard_->Connect(kRouter);
  }
  Link& GetLinkToShard() { return *router_->links.FindLink(kShard); }
  Link& GetLinkToRouter() { return *shard_->links.FindLink(kRouter); }
  LinkStatus GetShardLinkStatus() { return shard_->links.GetStatus().links.at(0); }

  void PauseFor(const std::vector<Endpoint>& cores, Duration duration) {
    for (const Endpoint core : cores) network_.SetPaused(core, true);
    network_.RunFor(duration);
    for (const Endpoint core : cores) network_.SetPaused(core, false);
  }
  void DropEveryFifthToShard() {
    network_.SetFilter([count = 0](Transmission& sent) mutable {
      return sent.destination != kShardEndpoint || ++count % 5 != 0;
    });
  }
  void StartCapture() {
    network_.SetFilter([&](Transmission& sent) {
      captured_.push_back(sent);
      return true;
    });
  }

  TestNetwork network_;
  std::optional<TestPeer> router_;
  std::optional<TestPeer> shard_;
  std::vector<Transmission> captured_;
};

TEST_F(LinkSetTest, SendsMixedSizesInOrderAsOneTrain) {
  std::vector<std::string> bodies;
  for (size_t index = 0; index < 40; ++index) {
    bodies.emplace_back(index % 3 == 0 ? GetMaxBodySize(1500) : 60 + index, 'a' + index);
    SendText(GetLinkToShard(), bodies.back());
  }
  const size_t train_count = network_.GetTrainCount();
  router_->links.Flush(network_.GetTime());
  EXPECT_EQ(network_.GetTrainCount(), train_count + 1);
  network_.RunFor(1ms);
  EXPECT_EQ(shard_->received_bodies, bodies);
}

TEST_F(LinkSetTest, EarlierIncarnationGetsTheLinkOnlyWhileTheLaterOneIsSilent) {
  StartShard(3);
  network_.RunFor(1s);
  const int down_count = router_->down_count;
  Endpoint other_endpoint = kShardEndpoint;
  ++other_endpoint.address.value;
  TestPeer earlier_process(network_, LinkSet::Config{kShard, 2, {kTestKey}}, other_endpoint);
  earlier_process.Connect(kRouter);
  network_.RunFor(1s);
  EXPECT_EQ(router_->down_count, down_count);
  EXPECT_EQ(GetLinkToShard().GetPeerIncarnation(), 3);

  // A restart after a step of the clock can lower the incarnation.
  shard_.reset();
  network_.RunFor(1s);
  EXPECT_TRUE(GetLinkToShard().IsUp());
  EXPECT_EQ(GetLinkToShard().GetPeerIncarnation(), 2);
}

TEST_F(LinkSetTest, PaddingRevealsNoEarlierFrame) {
  for (int index = 0; index < 100; ++index) SendText(GetLinkToShard(), std::string(1300, 'S'));
  network_.RunFor(1ms);
  StartCapture();
  for (int index = 0; index < 100; ++index) SendText(GetLinkToShard(), std::string(800, 'x'));
  network_.RunFor(1ms);
  EXPECT_EQ(shard_->received_bodies.size(), 200);
  for (const Transmission& sent : captured_) {
    EXPECT_EQ(AsStringView(sent.bytes).find("SSSSSS"), std::string_view::npos);
  }
}

TEST_F(LinkSetTest, DropsOversizeFrame) {
  SendText(GetLinkToShard(), std::string(GetMaxBodySize(1500) + 1, 'x'));
  network_.RunFor(1ms);
  EXPECT_THAT(shard_->received_bodies, IsEmpty());
  EXPECT_EQ(router_->GetDropCount("oversize_frame"), 1);
}

TEST_F(LinkSetTest, RejectsEveryModifiedByte) {
  SendText(GetLinkToShard(), "original");
  network_.SetFilter([&](Transmission& sent) {
    for (size_t index = 0; index < sent.bytes.size(); ++index) {
      Transmission modified = sent;
      modified.bytes[index] ^= 1;
      network_.InjectDatagram(modified);
    }
    return false;
  });
  network_.RunFor(1ms);
  EXPECT_THAT(shard_->received_bodies, IsEmpty());
  EXPECT_GT(shard_->GetDropCount("authentication_failed"), 30);
}

TEST_F(LinkSetTest, ReplayedSessionHasNoEffectBeforeOrAfterRestart) {
  StartCapture();
  StartShard(2);
  network_.RunFor(10ms);
  SendText(GetLinkToRouter(), "single");
  network_.RunFor(10ms);
  network_.SetFilter(nullptr);
  router_->down_count = 0;

  for (const Transmission& sent : captured_) network_.InjectDatagram(sent);
  network_.RunFor(100ms);
  EXPECT_THAT(router_->received_bodies, ElementsAre("single"));
  EXPECT_GT(router_->GetDropCount("replayed_datagram"), 0);
  EXPECT_EQ(router_->down_count, 0);

  shard_.reset();
  StartRouter({kTestKey});
  for (const Transmission& sent : captured_) network_.InjectDatagram(sent);
  network_.RunFor(10ms);
  EXPECT_THAT(router_->received_bodies, IsEmpty());
  EXPECT_FALSE(GetLinkToShard().IsUp());
}

TEST_F(LinkSetTest, DatagramsOfAnEarlierIncarnationDoNotDisplaceTheCurrentOne) {
  StartCapture();
  StartShard(2);
  network_.RunFor(10ms);
  SendText(GetLinkToRouter(), "single");
  network_.RunFor(10ms);
  network_.SetFilter(nullptr);
  StartShard(3);
  network_.RunFor(1ms);
  router_->down_count = 0;

  for (const Transmission& sent : captured_) network_.InjectDatagram(sent);
  network_.RunFor(3s);
  EXPECT_THAT(router_->received_bodies, ElementsAre("single"));
  EXPECT_EQ(GetLinkToShard().GetPeerIncarnation(), 3);
  EXPECT_EQ(router_->down_count, 0);
  EXPECT_EQ(GetShardLinkStatus().state, LinkState::kUp);
}

// The shard's clock was set back, so only the nonces tell which run is the current one.
TEST_F(LinkSetTest, DatagramsOfAnEarlierRunWithAHigherIncarnationDoNotDisplaceTheCurrentOne) {
  StartCapture();
  StartShard(3);
  network_.RunFor(10ms);
  network_.SetFilter(nullptr);
  StartShard(2);
  network_.RunFor(3s);
  ASSERT_EQ(GetLinkToShard().GetPeerIncarnation(), 2);
  router_->down_count = 0;

  for (const Transmission& sent : captured_) network_.InjectDatagram(sent);
  network_.RunFor(10ms);
  EXPECT_EQ(GetLinkToShard().GetPeerIncarnation(), 2);
  EXPECT_EQ(router_->down_count, 0);
}

TEST_F(LinkSetTest, RejectsReflectedDatagram) {
  SendText(GetLinkToShard(), "reflected");
  network_.SetFilter([](Transmission& sent) {
    std::swap(sent.source, sent.destination);
    return true;
  });
  network_.RunFor(1ms);
  EXPECT_THAT(router_->received_bodies, IsEmpty());
  EXPECT_GT(router_->GetDropCount("unexpected_peer"), 0);
}

TEST_F(LinkSetTest, HostKeyAuthenticatesNoLink) {
  TestPeer peer(network_,
                {MakePeerId(ShardId{7}, 0), 0, DeriveNodeKeys({kTestKey}, PeerKind::kHost, 7)});
  peer.Connect(kRouter);
  network_.RunFor(10ms);
  EXPECT_EQ(peer.links.GetStatus().links.at(0).state, LinkState::kKeyMismatch);
}

TEST_F(LinkSetTest, ReportsVersionMismatch) {
  network_.SetFilter([](Transmission& sent) {
    sent.bytes[0] = GetProtocolVersion() + 1;
    return true;
  });
  network_.RunFor(200ms);
  EXPECT_EQ(GetShardLinkStatus().state, LinkState::kVersionMismatch);
  EXPECT_EQ(GetShardLinkStatus().peer_version, GetProtocolVersion() + 1);
}

TEST_F(LinkSetTest, SilentPeerIsDownAfterTheTimeout) {
  shard_.reset();
  network_.RunFor(35ms);
  EXPECT_TRUE(GetLinkToShard().IsUp());
  network_.RunFor(26ms);
  EXPECT_FALSE(GetLinkToShard().IsUp());
}

TEST_F(LinkSetTest, TimesOfThePeerExcludeQueueingAndLostDatagrams) {
  const Time cut_time = network_.GetTime();
  network_.CutOneWay(kRouterEndpoint, kShardEndpoint);
  network_.SetPaused(kRouterEndpoint, true);
  network_.RunFor(30ms);
  shard_.reset();
  PauseFor({kRouterEndpoint}, 500ms);
  network_.RunFor(1ms);
  EXPECT_GE(GetLinkToShard().GetPeerActivityTime(), cut_time + 14ms);
  EXPECT_LE(GetLinkToShard().GetPeerActivityTime(), cut_time + 30ms);
  EXPECT_GE(GetLinkToShard().GetAcknowledgedTime(), cut_time - 15ms);
  EXPECT_LE(GetLinkToShard().GetAcknowledgedTime(), cut_time);
}

TEST_F(LinkSetTest, FastRestartShowsAsDownAndExchangesStateAgain) {
  GetLinkToShard().PublishState(AsBytes("of router"));
  GetLinkToRouter().PublishState(AsBytes("of shard"));
  network_.RunFor(1ms);
  StartShard(2);
  network_.RunFor(1ms);
  EXPECT_EQ(router_->down_count, 1);
  EXPECT_EQ(GetLinkToShard().GetPeerIncarnation(), 2);
  EXPECT_TRUE(GetLinkToShard().GetPeerState().empty());
  EXPECT_EQ(AsStringView(GetLinkToRouter().GetPeerState()), "of router");
}

TEST_F(LinkSetTest, OneWayCutIsDownAtBothEndsAndHealsWithinOneInterval) {
  network_.CutOneWay(kShardEndpoint, kRouterEndpoint);
  network_.RunFor(61ms);
  EXPECT_FALSE(GetLinkToShard().IsUp());
  EXPECT_EQ(GetShardLinkStatus().state, LinkState::kOneWay);
  network_.RunFor(5s);
  network_.HealCuts();
  network_.RunFor(16ms);
  EXPECT_EQ(GetShardLinkStatus().state, LinkState::kUp);
  SendText(GetLinkToShard(), "fresh");
  network_.RunFor(1ms);
  EXPECT_THAT(shard_->received_bodies, ElementsAre("fresh"));
}

TEST_F(LinkSetTest, ReconnectsAfterTheAcceptedLinkHasExpired) {
  GetLinkToRouter().PublishState(AsBytes("state"));
  PauseFor({kShardEndpoint}, 70s);
  ASSERT_EQ(router_->links.FindLink(kShard), nullptr);
  network_.RunFor(100ms);
  EXPECT_EQ(AsStringView(GetLinkToShard().GetPeerState()), "state");
}

TEST_F(LinkSetTest, StallOfBothEndsIsNoFailure) {
  for (Duration stall = 5ms; stall < 3s; stall += stall / 4) {
    PauseFor({kShardEndpoint, kRouterEndpoint}, stall);
    network_.RunFor(100ms);
  }
  EXPECT_EQ(router_->down_count + shard_->down_count, 0);
}

TEST_F(LinkSetTest, LatePeerHasALongerTimeoutUntilItIsOnTimeAgain) {
  for (const Duration gap : {35ms, 35ms, 80ms, 200ms}) {
    PauseFor({kShardEndpoint}, gap);
    network_.RunFor(1ms);
  }
  EXPECT_EQ(router_->down_count, 0);
  PauseFor({kShardEndpoint}, 250ms);
  EXPECT_EQ(router_->down_count, 1);

  network_.RunFor(1100ms);
  PauseFor({kShardEndpoint}, 35ms);  // Once is not enough.
  network_.RunFor(1ms);
  PauseFor({kShardEndpoint}, 65ms);
  EXPECT_EQ(router_->down_count, 2);
}

TEST_F(LinkSetTest, LossDegradesBothEndsUntilItStops) {
  DropEveryFifthToShard();
  network_.RunFor(2s);
  EXPECT_TRUE(GetLinkToShard().IsDegraded());
  EXPECT_TRUE(GetLinkToRouter().IsDegraded());
  network_.SetFilter(nullptr);
  network_.RunFor(3500ms);
  EXPECT_FALSE(GetLinkToShard().IsDegraded());
}

TEST_F(LinkSetTest, LossFromOverloadDoesNotDegrade) {
  network_.SetInputState(kShardEndpoint, InputState::kBacklogged);
  DropEveryFifthToShard();
  network_.RunFor(5s);
  EXPECT_FALSE(GetLinkToShard().IsDegraded());
}

TEST_F(LinkSetTest, DelayDegrades) {
  network_.SetFilter([](Transmission& sent) {
    sent.delay = 150ms;
    return true;
  });
  network_.RunFor(2s);
  EXPECT_TRUE(GetLinkToShard().IsDegraded());
}

TEST_F(LinkSetTest, OnlyASustainedOverloadExcusesDelay) {
  network_.SetInputState(kShardEndpoint, InputState::kBacklogged);
  network_.SetFilter([](Transmission& sent) {
    sent.delay = 150ms;
    return true;
  });
  network_.RunFor(2s);
  EXPECT_FALSE(GetLinkToShard().IsDegraded());
  for (int burst = 0; burst < 10; ++burst) {
    network_.SetInputState(kShardEndpoint, InputState::kDrained);
    network_.RunFor(260ms);
    network_.SetInputState(kShardEndpoint, InputState::kBacklogged);
    network_.RunFor(20ms);
  }
  EXPECT_TRUE(GetLinkToShard().IsDegraded());
}

TEST_F(LinkSetTest, NeitherThrottlingNorOnePauseDegrades) {
  PauseFor({kShardEndpoint}, 800ms);
  for (int step = 0; step < 100; ++step) {
    network_.RunFor(20ms);
    ASSERT_FALSE(GetLinkToShard().IsDegraded());
  }
  for (int step = 0; step < 40; ++step) {
    PauseFor({kShardEndpoint}, 40ms);
    network_.RunFor(10ms);
    ASSERT_FALSE(GetLinkToShard().IsDegraded());
  }
}

TEST_F(LinkSetTest, LargeStateArrivesDespiteLossAndReordering) {
  Random random(1);
  network_.SetFilter([&](Transmission& sent) {
    if (random.DrawBelow(10) == 0) sent.delay = 3ms;
    return random.DrawBelow(10) != 0;
  });
  std::vector<uint8_t> state(200'000);
  for (int version = 0; version < 3; ++version) {
    random.FillBytes(state);
    GetLinkToRouter().PublishState(state);
    network_.RunFor(20ms);
  }
  network_.RunFor(3s);
  EXPECT_TRUE(std::ranges::equal(GetLinkToShard().GetPeerState(), state));
}

TEST_F(LinkSetTest, RotatesKeysWithoutLossInEitherOrder) {
  size_t sent_count = 0;
  const auto set_keys = [&](TestPeer& peer, const KeyRing& keys) {
    peer.links.SetKeys(keys);
    for (int step = 0; step < 30'000; ++step, ++sent_count) {
      SendText(GetLinkToShard(), "payload");
      SendText(GetLinkToRouter(), "payload");
      network_.RunFor(80us);
    }
  };
  set_keys(*router_, {kTestKey, kOtherTestKey});
  set_keys(*shard_, {kOtherTestKey});
  set_keys(*shard_, {kOtherTestKey, kTestKey});
  set_keys(*router_, {kTestKey});
  EXPECT_EQ(shard_->received_bodies.size(), sent_count);
  EXPECT_EQ(router_->received_bodies.size(), sent_count);
  EXPECT_EQ(router_->down_count + shard_->down_count, 0);
}

TEST_F(LinkSetTest, RemovingTheOnlyCommonKeyClosesTheLink) {
  router_->links.SetKeys({kOtherTestKey});
  network_.RunFor(3s);
  EXPECT_FALSE(GetLinkToShard().IsUp());
  EXPECT_EQ(GetShardLinkStatus().state, LinkState::kKeyMismatch);
}

TEST_F(LinkSetTest, MutualLinkLastsWhileEitherEndRequestsIt) {
  constexpr PeerId kOtherShard = MakePeerId(ShardId{2}, 0);
  TestPeer other(network_, {kOtherShard, 1, {kTestKey}});
  const Link& link = other.Connect(kShard);
  shard_->Connect(kOtherShard);
  network_.RunFor(1ms);
  EXPECT_TRUE(link.IsUp());
  shard_->links.Disconnect(kOtherShard);
  network_.RunFor(5s);
  EXPECT_EQ(other.down_count, 0);
  other.links.Disconnect(kShard);
  network_.RunFor(5s);
  EXPECT_EQ(other.links.FindLink(kShard), nullptr);
  EXPECT_EQ(shard_->links.FindLink(kOtherShard), nullptr);
}

}  // namespace
}  // namespace shardnat::wire
