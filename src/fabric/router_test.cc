// Runs a router against shards that have the real fast path and control link, and no sessions.

#include "fabric/router.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fastpath/native_fast_path.h"
#include "fastpath/shard_writer.h"
#include "packet/testing/packet_builder.h"
#include "tunnel/host_probe_key.h"
#include "tunnel/keys.h"
#include "wire/route_announcer.h"
#include "wire/testing/test_peer.h"

namespace shardnat::fabric {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::SizeIs;
using tunnel::HopHeader;
using tunnel::Type;
using wire::RouteRole;

constexpr RouterId kRouter{7};
constexpr Endpoint kRouterEndpoint = wire::GetTestEndpoint(wire::MakePeerId(kRouter, 0));
constexpr Endpoint kHostEndpoint{Ipv4Address::FromOctets(192, 168, 2, 1), 7000};
constexpr SliceId kSlice{3};
constexpr Ipv4Prefix kPrefix{Ipv4Address::FromOctets(198, 18, 0, 4), 30};

struct Arrival {
  HopHeader hop;
  tunnel::Buffer body;
  Time time;

  bool IsCopy() const { return (hop.flags & HopHeader::kCopyFlag) != 0; }
};

class TestShard : public wire::TestPeer {
 public:
  TestShard(wire::TestNetwork& network, uint16_t id, Incarnation incarnation = 1)
      : TestPeer(network, {wire::MakePeerId(ShardId{id}, 0), incarnation, {wire::kTestKey}}),
        endpoint(wire::GetTestEndpoint(links.GetSelf())),
        announcer(links, std::vector<wire::RouterAddress>{{kRouter, kRouterEndpoint}}),
        sender_(network.GetSender(endpoint)) {
    SetKeys({wire::kTestKey});
    fastpath::ReportWorkerProgress(tables_, 0, kNever, kNever);
  }

  void SetKeys(const wire::KeyRing& keys) {
    links.SetKeys(keys);
    fastpath::SetClusterKeys(tables_, *tunnel::DeriveClusterKeys(keys));
  }
  void Announce(RouteRole role, Epoch epoch = 1, uint32_t generation = 0) {
    announcer.Announce(
        {kSlice, kPrefix, epoch, role, generation, /*is_confirmed=*/true, /*lease=*/10s});
  }
  // The kernel reports the stop after `heartbeat_timeout`, and the worker does nothing more.
  void StopWorker(Time now, Duration heartbeat_timeout) {
    is_worker_running_ = false;
    fastpath::ReportWorkerProgress(tables_, 0, now, now + heartbeat_timeout);
  }
  void SetHeartbeat(bool has_heartbeat) {
    const Time time = has_heartbeat ? kNever : Time();  // As before the first poll of a worker.
    fastpath::ReportWorkerProgress(tables_, 0, time, time);
  }

  void Receive(Time now, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      const fastpath::Counter outcome = fast_path_.ProcessDatagram(now, datagram.bytes).outcome;
      if (outcome == fastpath::Counter::kProbeAnswered) {
        const DatagramTrain echo{datagram.source, datagram.socket, sizeof(tunnel::Probe),
                                 datagram.bytes};
        sender_.Send({&echo, 1});
      } else if (outcome == fastpath::Counter::kPassedToKernel) {
        if (is_worker_running_) TestPeer::Receive(now, {&datagram, 1});
      } else if (Type{datagram.bytes[offsetof(HopHeader, type)]} != Type::kProbe &&
                 (is_worker_running_ || outcome != fastpath::Counter::kPassedToWorker)) {
        arrivals.push_back({*tunnel::ReadHeader<HopHeader>(datagram.bytes),
                            {datagram.bytes.begin() + sizeof(HopHeader), datagram.bytes.end()},
                            now});
      }
    }
  }
  Time Poll(Time now, InputState input_state) override {
    return is_worker_running_ ? TestPeer::Poll(now, input_state) : kNever;
  }
  void OnLinkChange(Time /*now*/, wire::Link& link) override { announcer.HandleLinkChange(link); }

  const Endpoint endpoint;
  wire::RouteAnnouncer announcer;
  // What the fast path or the worker has finished.
  std::vector<Arrival> arrivals;

 private:
  DatagramSender& sender_;
  Random random_{1};
  nat::Arena arena_;
  const fastpath::TableSet tables_ = fastpath::TableSet::Allocate(
      {.session_capacity = 16, .vm_capacity = 16, .slice_capacity = 16}, random_, arena_);
  fastpath::NativeFastPath fast_path_{tables_, 0};
  bool is_worker_running_ = true;
};

class RouterTest : public testing::Test, private PacketSink {
 protected:
  RouterTest() {
    StartRouter();
    owner_->Announce(RouteRole::kOwner);
    buddy_->Announce(RouteRole::kBackup);
    network_.RunFor(1s);
  }

  void StartRouter() {
    router_.emplace(settings_, TableSet::Allocate(settings_, arena_), Random(++start_count_),
                    network_.GetSender(kRouterEndpoint), network_, static_cast<PacketSink*>(this));
    network_.SetCore(kRouterEndpoint, &*router_);
  }

  // The body is a serial number. The shards' fast path leaves a kSliceMessage to the worker, and
  // finishes a kOutbound itself.
  void SendDatagram(HopHeader hop = {.slice = kSlice}) {
    tunnel::Buffer datagram(sizeof(hop) + sizeof(uint32_t));
    StoreUnaligned(datagram.data(), hop);
    StoreUnaligned<uint32_t>(&datagram[sizeof(hop)], send_times_.size());
    send_times_.push_back(network_.GetTime());
    InjectDatagram(datagram);
  }
  void InjectDatagram(const tunnel::Buffer& datagram, Endpoint source = kHostEndpoint) {
    network_.InjectDatagram(
        {source, GetWorkerEndpoint(kRouterEndpoint, 0, SocketIndex::kSecondary), datagram});
  }
  void SendFor(Duration duration, HopHeader hop = {.slice = kSlice}) {
    for (const Time end = network_.GetTime() + duration; network_.GetTime() < end;) {
      SendDatagram(hop);
      network_.RunFor(100us);
    }
  }
  packet::PacketBuffer SendReply(packet::PacketSpec spec, Ipv4Address address = kPrefix.base) {
    spec.source = {Ipv4Address::FromOctets(203, 0, 113, 9), 443};
    spec.destination = {address, 5000};
    const packet::PacketBuffer packet = packet::BuildPacket(spec);
    const Bytes bytes = packet;
    router_->ReceivePlainPackets(network_.GetTime(), network_.GetTime(), {&bytes, 1});
    network_.RunFor(1ms);
    return packet;
  }

  void Isolate(const TestShard& shard) {
    network_.CutOneWay(kRouterEndpoint, shard.endpoint);
    network_.CutOneWay(shard.endpoint, kRouterEndpoint);
  }

  // Expects that each datagram has arrived, with at most one copy. Returns the duplicates.
  int ExpectNoLoss(Duration max_delay) {
    network_.RunFor(1ms);
    std::vector<int> counts(send_times_.size());
    std::vector<int> copy_counts(send_times_.size());
    std::vector<Duration> delays(send_times_.size(), Duration::max());
    for (const TestShard* shard : {&*owner_, &*buddy_}) {
      for (const Arrival& arrival : shard->arrivals) {
        const auto number = LoadUnaligned<uint32_t>(arrival.body.data());
        ++counts.at(number);
        copy_counts[number] += arrival.IsCopy();
        const Duration delay = arrival.time - send_times_[number];
        delays[number] = std::min(delays[number], delay);
        // Only the two transmissions are not part of the age.
        EXPECT_NEAR(arrival.hop.age_us, (delay - 100us) / 1us, 3);
      }
    }
    EXPECT_EQ(std::ranges::count(counts, 0), 0);
    EXPECT_LE(std::ranges::max(copy_counts), 1);
    EXPECT_LE(ToMilliseconds(std::ranges::max(delays)), ToMilliseconds(max_delay));
    return std::ranges::count(counts, 2);
  }

  std::optional<ShardId> GetNextHop() const { return router_->GetStatus().routes.at(0).next_hop; }
  uint64_t GetCounter(const std::string& name) const {
    return router_->GetStatus().counters.at(name);
  }
  uint64_t GetDropCount(const std::string& name) const {
    return router_->GetStatus().drops.at(name);
  }

  Settings settings_{.id = kRouter, .cluster_keys = {wire::kTestKey}};
  wire::TestNetwork network_;
  nat::Arena arena_;
  std::optional<Router> router_;
  std::optional<TestShard> owner_{std::in_place, network_, 0};
  std::optional<TestShard> buddy_{std::in_place, network_, 1};
  std::vector<Time> send_times_;
  std::vector<packet::PacketBuffer> uplink_packets_;

 private:
  void WritePacket(Bytes packet) override {
    uplink_packets_.emplace_back(packet.begin(), packet.end());
  }

  uint64_t start_count_ = 0;
};

TEST_F(RouterTest, HealthyOwnerGetsEachDatagramOnce) {
  SendFor(100ms);
  SendFor(100ms, {.type = Type::kSliceMessage, .slice = kSlice});
  network_.RunFor(50ms);
  EXPECT_EQ(ExpectNoLoss(200us), 0);
  EXPECT_THAT(buddy_->arrivals, IsEmpty());
}

TEST_F(RouterTest, UplinkIsDegradedByLossAndNotByJitter) {
  const auto repeat_answer_counts = [this](std::initializer_list<int> answer_counts) {
    for (int repetition = 0; repetition < 50; ++repetition) {
      for (const int answer_count : answer_counts) {
        network_.RunFor(Router::kUplinkProbeInterval);
        router_->RecordUplinkProbe(network_.GetTime(), answer_count);
      }
    }
    return router_->GetRoutedPrefixes().at(0).is_healthy;
  };
  EXPECT_TRUE(repeat_answer_counts({1, 0, 2, 1, 2, 0, 0, 1, 0, 1, 2, 2}));
  EXPECT_FALSE(repeat_answer_counts({1, 0, 2, 1, 0, 1, 1}));
}

TEST_F(RouterTest, IdleRouterProbesTenTimesASecond) {
  SendFor(10ms);
  network_.RunFor(100ms);
  const uint64_t probe_count = GetCounter("probes_sent");
  network_.RunFor(1s);
  EXPECT_EQ(GetCounter("probes_sent") - probe_count, 20);
}

TEST_F(RouterTest, LossOfTheOwnersMachineLosesNothing) {
  SendFor(20ms);
  Isolate(*owner_);
  SendFor(20ms);
  EXPECT_EQ(GetNextHop(), ShardId{1});
  SendFor(700ms);
  EXPECT_LE(ExpectNoLoss(9ms), 20);
  EXPECT_THAT(router_->GetNextHops(), SizeIs(1));
}

TEST_F(RouterTest, SingleDatagramForALostOwnerIsReplayed) {
  network_.RunFor(30ms);
  Isolate(*owner_);
  SendDatagram();
  network_.RunFor(20ms);
  ExpectNoLoss(9ms);
}

TEST_F(RouterTest, BriefOutageIsRepairedWithoutAFlip) {
  SendFor(20ms);
  Isolate(*owner_);
  SendFor(2ms);
  network_.HealCuts();
  SendFor(20ms);
  ExpectNoLoss(9ms);
  EXPECT_EQ(GetCounter("next_hop_failures"), 0);
}

TEST_F(RouterTest, RouteReturnsSoonAfterAFalseAlarm) {
  const uint64_t change_count = GetCounter("route_changes");
  Isolate(*owner_);
  SendFor(15ms);
  EXPECT_EQ(GetNextHop(), ShardId{1});
  network_.HealCuts();
  network_.RunFor(120ms);
  EXPECT_EQ(GetNextHop(), ShardId{0});
  EXPECT_EQ(GetCounter("route_changes"), change_count + 2);
}

TEST_F(RouterTest, WhatDiesWithTheWorkerIsReplayed) {
  SendFor(10ms);
  owner_->StopWorker(network_.GetTime(), /*heartbeat_timeout=*/30ms);
  for (int count = 0; count < 50; ++count) {
    SendDatagram({.type = Type::kSliceMessage, .slice = kSlice});
    SendFor(1ms);
  }
  // Only the datagrams that share a class with one for the worker are duplicated.
  EXPECT_LE(ExpectNoLoss(40ms), 20);
}

TEST_F(RouterTest, RemovalOfASliceEndsTheRoutesOfItsStoppedReplicas) {
  TestShard witness(network_, 2);
  for (TestShard* shard : {&*owner_, &*buddy_, &witness}) shard->announcer.SetMap(1, {kSlice});
  network_.RunFor(100ms);
  for (TestShard* shard : {&*owner_, &*buddy_}) shard->StopWorker(network_.GetTime(), 0s);
  witness.announcer.SetMap(2, {kSlice, SliceId{700}});
  network_.RunFor(2s);
  EXPECT_EQ(GetNextHop(), ShardId{0});
  witness.announcer.SetMap(3, {SliceId{700}});
  network_.RunFor(20ms);
  EXPECT_EQ(GetNextHop(), std::nullopt);
}

TEST_F(RouterTest, NewIncarnationIsANewPath) {
  buddy_->announcer.Withdraw(kSlice);
  owner_->StopWorker(network_.GetTime(), /*heartbeat_timeout=*/1s);
  SendFor(5ms, {.type = Type::kSliceMessage, .slice = kSlice});
  owner_.emplace(network_, 0, /*incarnation=*/2);
  owner_->SetHeartbeat(false);
  network_.RunFor(10ms);
  owner_->SetHeartbeat(true);
  owner_->Announce(RouteRole::kOwner, 2);
  network_.RunFor(200ms);
  EXPECT_EQ(ExpectNoLoss(200ms), 0);
  EXPECT_THAT(router_->GetNextHops(), SizeIs(2));
}

TEST_F(RouterTest, CopyWaitsForAUsableNextHopUntilItIsTooOld) {
  TestShard witness(network_, 2);
  network_.RunFor(100ms);
  Isolate(*owner_);
  Isolate(*buddy_);
  SendDatagram();
  network_.RunFor(600ms);
  SendDatagram();
  network_.RunFor(400ms);
  EXPECT_EQ(GetDropCount("stale_packet"), 1);
  network_.HealCuts();
  network_.RunFor(400ms);
  ASSERT_EQ(owner_->arrivals.size() + buddy_->arrivals.size(), 1);
  const Arrival& arrival = (owner_->arrivals.empty() ? buddy_ : owner_)->arrivals.front();
  EXPECT_EQ(LoadUnaligned<uint32_t>(arrival.body.data()), 1);
  EXPECT_GE(arrival.hop.age_us, 400'000);
}

TEST_F(RouterTest, CopyIsNeverReplayed) {
  Isolate(*owner_);
  SendDatagram({.flags = HopHeader::kCopyFlag, .slice = kSlice});
  SendDatagram();
  network_.RunFor(1s);
  ASSERT_THAT(buddy_->arrivals, SizeIs(1));
  EXPECT_EQ(LoadUnaligned<uint32_t>(buddy_->arrivals[0].body.data()), 1);
  EXPECT_TRUE(buddy_->arrivals[0].IsCopy());
}

TEST_F(RouterTest, CopiesOfOnePacketAreBoundedOverAllItsHops) {
  Isolate(*owner_);
  for (const int count : {HopHeader::kMaxKeptCopyCount - 1, int{HopHeader::kMaxKeptCopyCount}}) {
    SendDatagram(
        {.flags = static_cast<uint8_t>(count * HopHeader::kKeptCopyUnit), .slice = kSlice});
  }
  network_.RunFor(20ms);
  SendDatagram();
  network_.RunFor(1ms);
  ASSERT_THAT(buddy_->arrivals, SizeIs(2));
  EXPECT_EQ(LoadUnaligned<uint32_t>(buddy_->arrivals[0].body.data()), 0);
  EXPECT_EQ(buddy_->arrivals[1].hop.GetKeptCopyCount(), 1);
}

TEST_F(RouterTest, ShardWithAStoppedWorkerLearnsThatItsPathIsUnhealthy) {
  EXPECT_EQ(buddy_->announcer.GetHealthyLinkCount(), 1);
  buddy_->SetHeartbeat(false);
  network_.RunFor(1s);
  EXPECT_EQ(buddy_->announcer.GetHealthyLinkCount(), 0);
  buddy_->SetHeartbeat(true);
  network_.RunFor(2s);
  EXPECT_EQ(buddy_->announcer.GetHealthyLinkCount(), 1);
}

TEST_F(RouterTest, ForwardsWhileAllReplicasSeemDead) {
  TestShard witness(network_, 2);
  owner_->SetHeartbeat(false);
  buddy_->SetHeartbeat(false);
  network_.RunFor(1s);
  SendFor(10ms);
  network_.RunFor(1ms);
  EXPECT_THAT(owner_->arrivals, SizeIs(send_times_.size()));
}

TEST_F(RouterTest, RoutesRankByVersionThenRole) {
  buddy_->Announce(RouteRole::kBackup, 1, /*generation=*/1);
  network_.RunFor(5ms);
  EXPECT_EQ(GetNextHop(), ShardId{1});
  owner_->Announce(RouteRole::kOwner, 1, /*generation=*/1);
  network_.RunFor(5ms);
  EXPECT_EQ(GetNextHop(), ShardId{0});
}

TEST_F(RouterTest, DeposedOwnerIsOnlyALastResort) {
  buddy_->Announce(RouteRole::kOwner, 2);
  network_.SetFilter([&, count = 0](wire::TestNetwork::Transmission& transmission) mutable {
    return transmission.source != buddy_->endpoint || ++count % 10 != 0;
  });
  network_.RunFor(5ms);
  SendFor(1s);
  EXPECT_TRUE(router_->GetStatus().is_impaired);
  EXPECT_THAT(owner_->arrivals, IsEmpty());
  Isolate(*buddy_);
  network_.RunFor(1s);
  EXPECT_EQ(GetNextHop(), ShardId{0});
  EXPECT_TRUE(router_->GetStatus().is_impaired);
  // etcd may have lost epoch 2.
  network_.RunFor(settings_.route_retention);
  EXPECT_FALSE(router_->GetStatus().is_impaired);
}

TEST_F(RouterTest, OwnStallBlamesNobody) {
  SendFor(10ms);
  network_.SetPaused(kRouterEndpoint, true);
  network_.RunFor(200ms);
  network_.SetPaused(kRouterEndpoint, false);
  for (int step = 0; step < 300; ++step) {
    SendFor(1ms);
  }
  ExpectNoLoss(1ms);
  EXPECT_EQ(GetCounter("next_hop_failures"), 0);
}

TEST_F(RouterTest, RestartedRouterHoldsDatagramsForSlicesThatItHasNotHeardOf) {
  TestShard other(network_, 2);
  other.announcer.Announce({SliceId{9}, {Ipv4Address::FromOctets(198, 18, 1, 0), 30}, 1});
  Isolate(*owner_);
  Isolate(*buddy_);
  StartRouter();
  SendFor(100ms);
  EXPECT_EQ(router_->GetRoutedPrefixes().size(), 1);
  EXPECT_FALSE(router_->GetStatus().is_ready);
  network_.HealCuts();
  network_.RunFor(300ms);
  EXPECT_THAT(other.arrivals, IsEmpty());
  ExpectNoLoss(400ms);
}

TEST_F(RouterTest, HostsDatagramForAnUnknownSliceGoesToARoutedSlice) {
  SendDatagram({.slice = tunnel::kAnySlice});
  SendDatagram({.slice = SliceId{99}});
  SendDatagram({.type = Type::kHostMessage, .slice = SliceId{99}});
  SendDatagram({.type = Type::kSliceMessage, .slice = SliceId{99}});
  network_.RunFor(1s);
  EXPECT_THAT(owner_->arrivals, SizeIs(3));
  for (const Arrival& arrival : owner_->arrivals) EXPECT_EQ(arrival.hop.slice, kSlice);
  EXPECT_EQ(GetDropCount("no_route"), 1);
}

TEST_F(RouterTest, HostsDatagramForARemovedSliceGoesToARoutedSlice) {
  owner_->announcer.Withdraw(kSlice);
  buddy_->announcer.Withdraw(kSlice);
  buddy_->announcer.Announce({SliceId{9}, {Ipv4Address::FromOctets(198, 18, 1, 0), 30}, 1});
  network_.RunFor(5ms);
  SendDatagram();
  network_.RunFor(5ms);
  ASSERT_THAT(buddy_->arrivals, SizeIs(1));
  EXPECT_EQ(buddy_->arrivals[0].hop.slice, SliceId{9});
}

TEST_F(RouterTest, HoldQueueIsBounded) {
  settings_.hold_queue_bytes = 1000;
  StartRouter();
  SendFor(10ms, {.type = Type::kSliceMessage, .slice = SliceId{99}});
  EXPECT_LE(GetCounter("frames_held"), 1000 / sizeof(HeldDatagram));
  EXPECT_EQ(GetCounter("frames_held") + GetDropCount("hold_queue_full"), send_times_.size());
}

TEST_F(RouterTest, ReplyIsWrappedForTheSliceOfItsPrefix) {
  const packet::PacketBuffer packet = SendReply({}, {kPrefix.base.value + 3});
  SendReply({}, {kPrefix.base.value + 4});
  SendReply({}, {kPrefix.base.value - 1});
  ASSERT_THAT(owner_->arrivals, SizeIs(1));
  EXPECT_EQ(owner_->arrivals[0].hop.type, Type::kInbound);
  EXPECT_EQ(owner_->arrivals[0].hop.slice, kSlice);
  EXPECT_EQ(owner_->arrivals[0].body, packet);
  EXPECT_EQ(GetDropCount("no_route"), 2);
}

TEST_F(RouterTest, NewSliceTakesOverPartOfARemovedSlicesPrefix) {
  owner_->announcer.Withdraw(kSlice);
  buddy_->announcer.Withdraw(kSlice);
  buddy_->announcer.Announce({SliceId{1}, {{kPrefix.base.value + 2}, 31}, 1});
  network_.RunFor(5ms);
  SendReply({}, {kPrefix.base.value + 3});
  ASSERT_THAT(buddy_->arrivals, SizeIs(1));
  EXPECT_EQ(buddy_->arrivals[0].hop.slice, SliceId{1});
}

TEST_F(RouterTest, OversizeReplyIsFragmentedOrRefused) {
  SendReply({.payload = std::string(1360, 'x')});
  EXPECT_THAT(owner_->arrivals, SizeIs(1));
  SendReply({.payload = std::string(1361, 'x'), .dont_fragment = false});
  EXPECT_THAT(owner_->arrivals, SizeIs(3));
  EXPECT_THAT(owner_->arrivals, Each(testing::Field(&Arrival::body, SizeIs(testing::Le(1400)))));
  SendReply({.payload = std::string(1361, 'x')});
  EXPECT_THAT(owner_->arrivals, SizeIs(3));
  ASSERT_THAT(uplink_packets_, SizeIs(1));
  EXPECT_EQ(Load16(&uplink_packets_[0][20]), 0x0304);
  EXPECT_EQ(Load16(&uplink_packets_[0][26]), 1400);
}

TEST_F(RouterTest, InvalidDatagramsAreDroppedAndCounted) {
  for (const Type type : {Type::kInbound, Type::kDelivery, Type::kShardMessage, Type{200}}) {
    SendDatagram({.type = type, .slice = kSlice});
  }
  SendDatagram({.version = 3, .slice = kSlice});
  InjectDatagram({0, HopHeader::kGeneveFlags});
  InjectDatagram({});
  SendDatagram({.slice = kSlice, .age_us = 900'001});
  SendDatagram({.type = Type::kEcho});
  network_.RunFor(5ms);
  EXPECT_THAT(owner_->arrivals, IsEmpty());
  EXPECT_EQ(GetDropCount("malformed_datagram"), 6);
  EXPECT_EQ(GetDropCount("unknown_router"), 1);
  EXPECT_EQ(GetDropCount("stale_packet"), 1);
  EXPECT_EQ(GetDropCount("authentication_failed"), 1);
}

TEST_F(RouterTest, AlteredEchoConfirmsNothing) {
  network_.SetFilter([&](wire::TestNetwork::Transmission& transmission) {
    if (transmission.source == owner_->endpoint && tunnel::IsTunnelDatagram(transmission.bytes)) {
      transmission.bytes.back() ^= 1;
    }
    return true;
  });
  SendFor(20ms);
  EXPECT_EQ(GetNextHop(), ShardId{1});
}

TEST_F(RouterTest, KeyRotationInAnyOrderFlipsNoRoute) {
  for (const wire::KeyRing& keys :
       {wire::KeyRing{wire::kTestKey, wire::kOtherTestKey}, wire::KeyRing{wire::kOtherTestKey}}) {
    owner_->SetKeys(keys);
    SendFor(50ms);
    router_->SetKeys(keys);
    SendFor(50ms);
    buddy_->SetKeys(keys);
    SendFor(50ms);
  }
  EXPECT_EQ(ExpectNoLoss(200us), 0);
  EXPECT_EQ(GetCounter("next_hop_failures"), 0);
}

// The peer has a shard of its own, and no route to kSlice.
class DetourTest : public RouterTest {
 protected:
  static constexpr RouterId kPeer{8};
  static constexpr Endpoint kPeerEndpoint = wire::GetTestEndpoint(wire::MakePeerId(kPeer, 0));
  static constexpr SliceId kPeerSlice{9};

  DetourTest() {
    settings_.routers = {{kRouter, kRouterEndpoint}, {kPeer, kPeerEndpoint}};
    router_->SetRouters(settings_.routers);
    settings_.id = kPeer;
    peer_.emplace(settings_, TableSet::Allocate(settings_, arena_), Random(9),
                  network_.GetSender(kPeerEndpoint), network_, nullptr);
    network_.SetCore(kPeerEndpoint, &*peer_);
    peer_shard_.announcer.SetRouters(std::span(settings_.routers).last(1));
    peer_shard_.announcer.Announce({kPeerSlice, {Ipv4Address::FromOctets(198, 18, 1, 0), 30}, 1});
    network_.RunFor(1s);
  }

  std::optional<Router> peer_;
  TestShard peer_shard_{network_, 2};
};

TEST_F(DetourTest, UnknownSliceIsLeftToAPeerUntilAReloadRemovesThat) {
  SendDatagram({.type = Type::kSliceMessage, .slice = kPeerSlice});
  network_.RunFor(10ms);
  EXPECT_THAT(peer_shard_.arrivals, SizeIs(1));
  router_->SetRouters(std::span(settings_.routers).first(1));
  network_.RunFor(1ms);
  SendDatagram({.type = Type::kSliceMessage, .slice = kPeerSlice});
  network_.RunFor(1s);
  EXPECT_THAT(peer_shard_.arrivals, SizeIs(1));
  EXPECT_EQ(GetDropCount("no_route"), 1);
}

TEST_F(DetourTest, PeerWithoutARouteDoesNotReturnTheDatagram) {
  SendDatagram({.type = Type::kSliceMessage, .slice = SliceId{99}});
  network_.RunFor(1s);
  EXPECT_EQ(GetCounter("frames_to_shards"), 1);
  EXPECT_EQ(peer_->GetStatus().drops.at("no_route"), 1);
}

TEST_F(DetourTest, StoppingPeerGetsNothing) {
  peer_->BeginShutdown();
  network_.RunFor(110ms);
  SendDatagram({.type = Type::kSliceMessage, .slice = kPeerSlice});
  network_.RunFor(10ms);
  EXPECT_EQ(GetCounter("frames_to_shards"), 0);
}

class HostProbeTest : public RouterTest {
 protected:
  static constexpr tunnel::PathIndex kPath{12};

  // Returns the authentic echo, if there is one.
  std::optional<tunnel::Probe> SendProbe(tunnel::Round round, tunnel::PathIndex path = kPath,
                                         const wire::Key& cluster_key = wire::kTestKey) {
    const tunnel::ClusterKey derived = tunnel::DeriveClusterKey(cluster_key);
    const tunnel::MacKey key = tunnel::DeriveHostProbeKey(derived.probe_key, kPath);
    std::optional<tunnel::Probe> echo;
    network_.SetFilter([&](const wire::TestNetwork::Transmission& transmission) {
      if (transmission.destination == kHostEndpoint) {
        echo = tunnel::ReadHeader<tunnel::Probe>(transmission.bytes);
        EXPECT_TRUE(echo && echo->type == Type::kEcho && tunnel::IsAuthentic(*echo, key));
      }
      return true;
    });
    tunnel::Buffer probe;
    tunnel::AppendProbe(path, round, derived.id, key, probe);
    InjectDatagram(probe);
    network_.RunFor(1ms);
    network_.SetFilter(nullptr);
    return echo;
  }
};

TEST_F(HostProbeTest, EchoCountsTheHostsDatagrams) {
  ASSERT_TRUE(SendProbe(50'000));
  SendFor(500us, {.slice = kSlice, .path = kPath, .round = 50'001});
  SendFor(200us, {.slice = kSlice, .path = kPath, .round = 50'002});
  SendFor(200us, {.slice = kSlice, .path = tunnel::PathIndex{13}, .round = 50'002});
  const std::optional<tunnel::Probe> echo = SendProbe(50'002);
  ASSERT_TRUE(echo);
  EXPECT_EQ(echo->rounds[0].datagram_count, 2);
  EXPECT_EQ(echo->rounds[1].datagram_count, 5);
}

TEST_F(HostProbeTest, HostCannotProbeForAnother) {
  EXPECT_FALSE(SendProbe(1, tunnel::PathIndex{13}));
  EXPECT_EQ(GetDropCount("authentication_failed"), 1);
}

TEST_F(HostProbeTest, FollowsAKeyRotation) {
  EXPECT_FALSE(SendProbe(1, kPath, wire::kOtherTestKey));
  router_->SetKeys({wire::kTestKey, wire::kOtherTestKey});
  EXPECT_TRUE(SendProbe(2, kPath, wire::kOtherTestKey));
  EXPECT_TRUE(SendProbe(3));
  router_->SetKeys({wire::kOtherTestKey});
  EXPECT_FALSE(SendProbe(4));
}

TEST_F(HostProbeTest, RouterThatIsCutOffOrShuttingDownReportsNoRoute) {
  Isolate(*owner_);
  Isolate(*buddy_);
  network_.RunFor(100ms);
  EXPECT_EQ(SendProbe(1).value().route_count, 0);
  network_.HealCuts();
  network_.RunFor(500ms);
  EXPECT_EQ(SendProbe(2).value().route_count, 1);
  router_->BeginShutdown();
  network_.RunFor(1ms);
  EXPECT_EQ(SendProbe(3).value().route_count, 0);
}

}  // namespace
}  // namespace shardnat::fabric
