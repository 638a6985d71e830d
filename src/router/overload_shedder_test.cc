#include "router/overload_shedder.h"

#include <gtest/gtest.h>

#include "router/testing/test_fabric.h"

namespace shardnat::router {
namespace {

namespace tcp = packet::tcp;

struct Sender {
  uint32_t tenant = 0;
  uint64_t vm = 0;
  uint8_t tcp_flags = tcp::kAck;
  int packets_per_ms = 1;
  double drop_fraction = 0;  // In the last SendPackets().
};

class OverloadShedderTest : public ::testing::Test {
 protected:
  OverloadShedderTest() { shedder_.SetQueueLong(true); }

  void SendPackets(Duration duration, InputState input_state) {
    std::vector<double> drop_counts(senders_.size());
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      for (size_t index = 0; index < senders_.size(); ++index) {
        const Sender& sender = senders_[index];
        const packet::PacketBuffer packet = packet::BuildPacket(
            {.source = kTestInside, .destination = kTestServer, .tcp_flags = sender.tcp_flags});
        for (int count = 0; count < sender.packets_per_ms; ++count) {
          if (shedder_.CheckOutbound({VmId{sender.vm}, TenantId{sender.tenant}}, packet)) {
            ++drop_counts[index];
          }
        }
      }
      shedder_.RecordPoll(now_, input_state);
    }
    for (size_t index = 0; index < senders_.size(); ++index) {
      const int64_t packet_count = senders_[index].packets_per_ms * (duration / 1ms);
      senders_[index].drop_fraction = drop_counts[index] / static_cast<double>(packet_count);
    }
  }
  uint32_t GetLimit(size_t index) {
    return shedder_.GetVmLimits().GetLimit(VmId{senders_[index].vm});
  }

  std::vector<Sender> senders_;
  OverloadShedder shedder_;
  Time now_{1000s};
};

TEST_F(OverloadShedderTest, DropsNothingAfterAStallOrInBriefBacklogs) {
  senders_ = {{1, 1, tcp::kSyn, 100}};
  for (int round = 0; round < 5; ++round) {
    SendPackets(90ms, InputState::kBacklogged);
    now_ += 3s;
    SendPackets(90ms, InputState::kBacklogged);
    EXPECT_EQ(senders_[0].drop_fraction, 0);
    SendPackets(1ms, InputState::kDrained);
  }
}

TEST_F(OverloadShedderTest, WaitsOneSecondUnlessTheQueueIsLong) {
  senders_ = {{1, 1, tcp::kSyn, 50}, {1, 1, tcp::kAck, 256}};
  shedder_.SetQueueLong(false);
  SendPackets(990ms, InputState::kBacklogged);
  EXPECT_EQ(senders_[0].drop_fraction, 0);
  SendPackets(190ms, InputState::kBacklogged);
  EXPECT_GT(senders_[0].drop_fraction, 0.5);
  EXPECT_EQ(senders_[1].drop_fraction, 0);
}

TEST_F(OverloadShedderTest, IgnoresBacklogsThatPacketsHaveNotCaused) {
  senders_ = {{1, 1, tcp::kSyn, 100}};
  SendPackets(300ms, InputState::kBacklogged);
  ASSERT_TRUE(shedder_.IsActive());
  senders_[0].packets_per_ms = 3;
  for (int round = 0; round < 5; ++round) {
    SendPackets(1ms, InputState::kDrained);
    SendPackets(300ms, InputState::kBacklogged);
  }
  EXPECT_EQ(senders_[0].drop_fraction, 0);
}

TEST_F(OverloadShedderTest, FirstDropsOnlyTheSynsOfBusyTenants) {
  senders_ = {{1, 1, tcp::kSyn, 50}, {1, 1, tcp::kAck, 256}, {2, 2, tcp::kSyn, 1}};
  SendPackets(355ms, InputState::kBacklogged);
  SendPackets(40ms, InputState::kBacklogged);
  EXPECT_NEAR(senders_[0].drop_fraction, 47.0 / 50, 0.01);
  EXPECT_EQ(senders_[1].drop_fraction, 0);
  EXPECT_EQ(senders_[2].drop_fraction, 0);

  SendPackets(150ms, InputState::kDrained);
  EXPECT_GT(senders_[0].drop_fraction, 0.8);
  SendPackets(450ms, InputState::kDrained);
  SendPackets(310ms, InputState::kDrained);
  EXPECT_EQ(senders_[0].drop_fraction, 0);
  EXPECT_FALSE(shedder_.IsActive());
}

TEST_F(OverloadShedderTest, AdmitsSynsBesideBulkTransfersUnlessThoseIgnoreLoss) {
  senders_ = {{1, 1, tcp::kSyn, 5}};
  for (uint32_t tenant = 1; tenant <= 8; ++tenant) senders_.push_back({tenant, 9, tcp::kAck, 64});
  senders_.push_back({9, 10, tcp::kAck, 1});
  SendPackets(590ms, InputState::kBacklogged);
  EXPECT_EQ(senders_[0].drop_fraction, 0);
  SendPackets(300ms, InputState::kBacklogged);
  SendPackets(1s, InputState::kBacklogged);
  EXPECT_NEAR(senders_[0].drop_fraction, 0.9, 0.01);
  EXPECT_NEAR(senders_[2].drop_fraction, 1.0 / 65, 0.005);
  EXPECT_EQ(senders_.back().drop_fraction, 0);
  EXPECT_FALSE(shedder_.GetVmLimits().HasLimits());
}

TEST_F(OverloadShedderTest, DropsAndLimitsOnlyTheFloodingVm) {
  senders_ = {{1, 1, tcp::kAck, 300}, {1, 2, tcp::kAck, 10}, {2, 3, tcp::kAck, 50}};
  SendPackets(1s, InputState::kBacklogged);
  SendPackets(1s, InputState::kBacklogged);
  EXPECT_GT(senders_[0].drop_fraction, 0.95);
  EXPECT_EQ(GetLimit(0), 1'000);
  for (const size_t index : {1, 2}) {
    EXPECT_EQ(senders_[index].drop_fraction, 0);
    EXPECT_EQ(GetLimit(index), 0);
  }

  senders_[0].packets_per_ms = 2;
  SendPackets(1s, InputState::kDrained);
  EXPECT_NEAR(GetLimit(0), 2'400, 300);
  SendPackets(2s, InputState::kDrained);
  EXPECT_EQ(senders_[0].drop_fraction, 0);
  EXPECT_FALSE(shedder_.IsActive());
}

TEST_F(OverloadShedderTest, LimitsNoOtherTenantOrVmForAFlood) {
  senders_ = {{1, 1, tcp::kAck, 3'000}};
  for (uint32_t id = 2; id <= 1'000; ++id) {
    senders_.push_back({id, id, tcp::kAck, 1});
    senders_.push_back({1, 1'000 + id, tcp::kAck, 1});
  }
  SendPackets(700ms, InputState::kBacklogged);
  SendPackets(300ms, InputState::kBacklogged);
  EXPECT_GT(senders_[0].drop_fraction, 0.95);
  for (size_t index = 1; index < senders_.size(); ++index) {
    EXPECT_EQ(senders_[index].drop_fraction, 0) << "VM " << senders_[index].vm;
  }
}

TEST_F(OverloadShedderTest, DropsNoOtherTenantsSynsForASynFlood) {
  for (uint32_t tenant = 2; tenant <= 60; ++tenant) {
    shedder_ = {};
    shedder_.SetQueueLong(true);
    senders_ = {{1, 1, tcp::kAck, 256}, {1, 1, tcp::kSyn, 50}, {tenant, tenant, tcp::kSyn, 1}};
    SendPackets(355ms, InputState::kBacklogged);
    SendPackets(40ms, InputState::kBacklogged);
    EXPECT_GT(senders_[1].drop_fraction, 0.9);
    EXPECT_EQ(senders_[2].drop_fraction, 0) << "tenant " << tenant;
  }
}

class OverloadedFabricTest : public ::testing::Test, public TestFabric {
 protected:
  void SetRouterInputState(InputState state) {
    for (int router = 0; router < kRouterCount; ++router) {
      network.SetInputState(GetEndpoint(wire::PeerKind::kRouter, router), state);
      routers[router]->SetEdgeQueueLong(state != InputState::kDrained);
    }
  }
  // Sends 50,000 packets/s, and returns how many have reached the internet.
  size_t FloodFromVm(Duration duration) {
    const auto packet = packet::BuildPacket({.source = kTestInside, .destination = kTestServer});
    internet.packets.clear();
    for (; duration > 0s; duration -= 1ms) {
      hosts[0]->ReceiveFromVm(network.GetTime(), kTestVm, std::vector<Bytes>(50, packet));
      network.RunFor(1ms);
    }
    return internet.packets.size();
  }
};

TEST_F(OverloadedFabricTest, HostLimitsAFloodingVmUntilTheOverloadEnds) {
  SetRouterInputState(InputState::kPrimaryDrained);
  FloodFromVm(1500ms);
  const uint64_t drop_count = hosts[0]->GetStatus().drops.at("vm_rate_limited");
  FloodFromVm(100ms);
  EXPECT_NEAR(hosts[0]->GetStatus().drops.at("vm_rate_limited") - drop_count, 4'900, 20);
  EXPECT_EQ(hosts[0]->GetStatus().vms.at(0).state, host::AttachmentState::kAccepted);

  SetRouterInputState(InputState::kDrained);
  FloodFromVm(4500ms);
  EXPECT_EQ(FloodFromVm(100ms), 5'000);
}

TEST_F(OverloadedFabricTest, DropsOnlyTheFloodFromTheInternet) {
  constexpr Endpoint kOtherServer{Ipv4Address::FromOctets(203, 0, 113, 2), 443};
  SetRouterInputState(InputState::kPrimaryDrained);
  const auto packet = packet::BuildPacket({.source = kTestServer, .destination = kTestPublic});
  constexpr int kRoundCount = 2'000;
  for (int round = 0; round < kRoundCount; ++round) {
    upstream->ReceiveFromInternet(network.GetTime(), std::vector<Bytes>(25, packet));
    SendFromInternet({.source = {{kOtherServer.address.value + round % 50}, 443},
                      .destination = kTestPublic,
                      .payload = "reply"});
  }
  network.RunFor(10ms);
  EXPECT_GT(GetRouterDropCount("router_overload_flood"), 5'000);
  const auto is_reply = [](Bytes bytes) { return AsStringView(bytes).ends_with("reply"); };
  EXPECT_EQ(std::ranges::count_if(vm_devices[0].packets, is_reply), kRoundCount);
}

}  // namespace
}  // namespace shardnat::router
