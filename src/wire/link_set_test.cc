#include "wire/link_set.h"

#include <gmock/gmock.h>

#include <optional>

#include "packet/testing/packet_builder.h"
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

// Sends a frame that is subject to replay and to the age limit. `body` has at least 5 bytes.
void SendText(Link& link, const std::string& body) {
  link.SendMessage(FrameType::kSliceMessage, AsBytes(body));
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

TEST_F(LinkSetTest, PaddingRevealsNoEarlierFrame) {
  for (int index = 0; index < 100; ++index) SendText(GetLinkToShard(), std::string(1400, 'S'));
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

TEST_F(LinkSetTest, HostKeyAuthenticatesOnlyThatHost) {
  const KeyRing keys = DeriveNodeKeys({kTestKey}, PeerKind::kHost, 7);
  for (const PeerId claimed :
       {MakePeerId(HostId{7}), MakePeerId(HostId{8}), MakePeerId(ShardId{7}, 0),
        MakePeerId(RouterId{7}, 0), PeerId{PeerKind::kUpstream, 7}}) {
    TestPeer peer(network_, {claimed, 0, keys});
    peer.Connect(kRouter);
    network_.RunFor(10ms);
    EXPECT_EQ(peer.links.GetStatus().links.at(0).state,
              claimed == MakePeerId(HostId{7}) ? LinkState::kUp : LinkState::kKeyMismatch);
  }
}

TEST_F(LinkSetTest, ReportsVersionMismatch) {
  network_.SetFilter([](Transmission& sent) {
    sent.bytes[0] = kProtocolVersion + 1;
    return true;
  });
  network_.RunFor(200ms);
  EXPECT_EQ(GetShardLinkStatus().state, LinkState::kVersionMismatch);
  EXPECT_EQ(GetShardLinkStatus().peer_version, kProtocolVersion + 1);
}

TEST_F(LinkSetTest, ReplaysOnlyUnacknowledgedFramesAfterTimeout) {
  SendText(GetLinkToShard(), "acknowledged");
  network_.RunFor(40ms);
  shard_.reset();
  SendText(GetLinkToShard(), "first");
  network_.RunFor(35ms);
  SendText(GetLinkToShard(), "second");
  EXPECT_TRUE(GetLinkToShard().IsUp());
  network_.RunFor(26ms);
  EXPECT_FALSE(GetLinkToShard().IsUp());
  EXPECT_THAT(router_->replayed_bodies, ElementsAre("first", "second"));
}

TEST_F(LinkSetTest, TimeInAStallDoesNotProveThatAPacketHasNoCopy) {
  network_.RunFor(3s);
  Time arrival_time = network_.GetTime();
  network_.RunFor(1100ms);
  EXPECT_EQ(shard_->links.GetCopyStatus({}, arrival_time), CopyStatus::kUnique);
  arrival_time = network_.GetTime();
  shard_->links.Receive(arrival_time + 1100ms, {});
  EXPECT_EQ(shard_->links.GetCopyStatus({}, arrival_time), CopyStatus::kMayHaveCopy);
}

TEST_F(LinkSetTest, SendsATrainWithAFirstPacketFirst) {
  constexpr PeerId kOtherShard = MakePeerId(ShardId{2}, 0);
  TestPeer other_shard(network_, LinkSet::Config{kOtherShard, 1, {kTestKey}});
  other_shard.Connect(kRouter);
  network_.RunFor(1s);
  Link& other_link = *router_->links.FindLink(kOtherShard);
  StartCapture();
  for (const uint8_t flags : {packet::tcp::kSyn, packet::tcp::kAck}) {
    captured_.clear();
    SendText(other_link, "first");
    SendText(GetLinkToShard(), "second");
    GetLinkToShard().PrioritizeIfFirstPacket(packet::BuildPacket({.tcp_flags = flags}));
    router_->links.Flush(network_.GetTime());
    EXPECT_EQ(captured_.at(0).destination == kShardEndpoint, flags == packet::tcp::kSyn);
  }
}

TEST_F(LinkSetTest, DoesNotAcknowledgeHeldFrame) {
  shard_->oldest_held_arrival = network_.GetTime();
  SendText(GetLinkToShard(), "retained");
  network_.RunFor(25ms);
  shard_.reset();
  network_.RunFor(100ms);
  EXPECT_THAT(router_->replayed_bodies, ElementsAre("retained"));
}

TEST_F(LinkSetTest, DoesNotAcknowledgeFrameThatWasOvertaken) {
  network_.SetFilter([](Transmission& sent) {
    if (AsStringView(sent.bytes).find("overtaken") != std::string_view::npos) sent.delay = 10ms;
    return true;
  });
  for (const char* body : {"overtaken", "early"}) {
    SendText(GetLinkToShard(), body);
    network_.RunFor(1ms);
  }
  SendText(GetLinkToRouter(), "carries the acknowledgment");
  network_.RunFor(1ms);
  shard_.reset();
  network_.RunFor(100ms);
  EXPECT_THAT(router_->replayed_bodies, ::testing::Contains("overtaken"));
}

TEST_F(LinkSetTest, FastRestartReplaysFramesAndExchangesStateAgain) {
  GetLinkToShard().PublishState(AsBytes("of router"));
  GetLinkToRouter().PublishState(AsBytes("of shard"));
  network_.RunFor(1ms);
  StartShard(2);
  SendText(GetLinkToShard(), "in flight");
  network_.RunFor(1ms);
  EXPECT_THAT(router_->replayed_bodies, ElementsAre("in flight"));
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

TEST_F(LinkSetTest, DiscardsFramesQueuedDuringLongStallOfEitherEnd) {
  for (const Endpoint stalled : {kShardEndpoint, kRouterEndpoint}) {
    SendText(GetLinkToShard(), "short stall");
    PauseFor({stalled}, 700ms);
    network_.RunFor(2s);
    SendText(GetLinkToShard(), "long stall");
    PauseFor({stalled}, 1600ms);
    network_.RunFor(2s);
  }
  EXPECT_THAT(shard_->received_bodies, ElementsAre("short stall", "short stall"));
  EXPECT_EQ(shard_->GetDropCount("stale_packet"), 2);
}

TEST_F(LinkSetTest, DeviceInputIsStaleFromLongStallUntilDrained) {
  PauseFor({kRouterEndpoint}, 800ms);
  EXPECT_FALSE(router_->links.IsDeviceInputStale(network_.GetTime()));
  PauseFor({kRouterEndpoint}, 1000ms);
  EXPECT_TRUE(router_->links.IsDeviceInputStale(network_.GetTime()));
  network_.RunFor(10us);
  EXPECT_FALSE(router_->links.IsDeviceInputStale(network_.GetTime()));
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
  EXPECT_TRUE(GetLinkToShard().IsPeerOverloaded());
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

TEST_F(LinkSetTest, ThrottlingDegradesButOnePauseDoesNot) {
  PauseFor({kShardEndpoint}, 800ms);
  for (int step = 0; step < 100; ++step) {
    network_.RunFor(20ms);
    ASSERT_FALSE(GetLinkToShard().IsDegraded());
  }
  for (int step = 0; step < 40; ++step) {
    PauseFor({kShardEndpoint}, 40ms);
    network_.RunFor(10ms);
  }
  EXPECT_TRUE(GetLinkToShard().IsDegraded());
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

TEST(ExpandCounterTest, CrossesTheWraparoundInBothDirections) {
  EXPECT_EQ(ExpandCounter(2, 0xffff'fffe), 0x1'0000'0002);
  EXPECT_EQ(ExpandCounter(0xff'fffe, 0x1'0000'0002), 0xffff'fffe);
}

}  // namespace
}  // namespace shardnat::wire
