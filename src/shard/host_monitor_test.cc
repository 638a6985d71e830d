#include "shard/host_monitor.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/mix_bits.h"

namespace shardnat::shard {
namespace {

using Relay = std::optional<ShardId>;

constexpr int kShardCount = 256;
constexpr Duration kStep = 10ms;

tunnel::AttachmentId MakeAttachment(uint32_t host, uint64_t vm_index = 0) {
  return {.vm = VmId{uint64_t{host} * 100 + vm_index}, .host_address = {host}, .host_port = 7000};
}

// The monitor of shard 0.
class HostMonitorTest : public testing::Test, private HostMonitor::Handler {
 protected:
  void AddHosts(uint32_t count) {
    for (uint32_t host = 0; host < count; ++host) monitor_.AddHost(now_, MakeAttachment(host));
  }
  // Delivers to each of `attachments` in every step.
  void RunFor(Duration duration, const std::vector<tunnel::AttachmentId>& attachments = {}) {
    for (const Time end = now_ + duration; now_ < end; now_ += kStep) {
      for (const auto& attachment : attachments) monitor_.RecordDelivery(now_, attachment);
      monitor_.Poll(now_);
      for (const auto& [host, relay] : std::exchange(echoes_, {})) {
        monitor_.HandleEcho(now_, host, relay);
      }
    }
  }
  Relay GetRelay(uint32_t host) { return monitor_.RecordDelivery(now_, MakeAttachment(host)); }

  Time now_{1000s};
  std::function<bool(uint32_t host, VmId vm, Relay relay)> is_answered_ = [](auto...) {
    return true;
  };
  bool are_vms_attached_ = true;
  int probe_count_ = 0;
  HostMonitor monitor_{ShardId{0}, *this};

 private:
  bool SendProbe(Time /*now*/, Endpoint host, VmId vm, Relay relay) override {
    if (!are_vms_attached_) return false;
    ++probe_count_;
    if (is_answered_(host.address.value, vm, relay)) echoes_.emplace_back(host, relay);
    return true;
  }
  Relay FindNextRelay(ShardId previous) const override {
    return static_cast<ShardId>(ToNumber(previous) % (kShardCount - 1) + 1);
  }
  void HandleRelayChange(Endpoint /*host*/, Relay /*relay*/) override {}

  std::vector<std::pair<Endpoint, Relay>> echoes_;
};

TEST_F(HostMonitorTest, SlowWorkerProbesLessOften) {
  monitor_.SetWorkerSlowdown(4);
  RunFor(4050ms, {MakeAttachment(0)});
  EXPECT_EQ(probe_count_, 10);
}

TEST_F(HostMonitorTest, TwentyThousandIdleHostsGetFourProbesASecond) {
  AddHosts(20'000);
  RunFor(100s);
  EXPECT_NEAR(probe_count_, 400, 4);
}

TEST_F(HostMonitorTest, OneOfTwentyThousandHostsIsRelayedWithinOneSecond) {
  AddHosts(20'000);
  RunFor(5s, {MakeAttachment(19'000)});
  is_answered_ = [](uint32_t host, VmId, Relay relay) { return host != 19'000 || relay; };
  RunFor(1s, {MakeAttachment(19'000)});
  EXPECT_EQ(GetRelay(19'000), ShardId{1});
  RunFor(10s);
  EXPECT_FALSE(monitor_.AreMostHostsRelayed(now_));

  is_answered_ = [](auto...) { return true; };
  RunFor(1100ms);
  EXPECT_TRUE(monitor_.ListSilentHosts(now_).empty());
}

TEST_F(HostMonitorTest, TwentyThousandBusyHostsGetTenThousandProbesASecond) {
  std::vector<tunnel::AttachmentId> attachments;
  attachments.reserve(20'000);
  for (uint32_t host = 0; host < 20'000; ++host) attachments.push_back(MakeAttachment(host));
  RunFor(3s, attachments);
  probe_count_ = 0;
  RunFor(4s, attachments);
  EXPECT_NEAR(probe_count_, 40'000, 4'000);

  is_answered_ = [](uint32_t host, VmId, Relay relay) { return host != 19'000 || relay; };
  RunFor(2500ms, attachments);
  EXPECT_EQ(GetRelay(19'000), ShardId{1});
}

TEST_F(HostMonitorTest, FailedRelayIsReplaced) {
  is_answered_ = [](uint32_t, VmId, Relay relay) { return relay.has_value(); };
  RunFor(500ms, {MakeAttachment(0)});
  EXPECT_EQ(GetRelay(0), ShardId{1});
  is_answered_ = [](uint32_t, VmId, Relay relay) { return relay == ShardId{5}; };
  RunFor(600ms);
  EXPECT_EQ(GetRelay(0), ShardId{5});
}

TEST_F(HostMonitorTest, DirectEchoEndsRelayOfSaturatedWorker) {
  is_answered_ = [](uint32_t, VmId, Relay relay) { return relay.has_value(); };
  RunFor(500ms, {MakeAttachment(0)});
  monitor_.SetWorkerSaturated(true);
  is_answered_ = [](auto...) { return false; };
  RunFor(5s, {MakeAttachment(0)});
  EXPECT_EQ(GetRelay(0), ShardId{1});
  is_answered_ = [](auto...) { return true; };
  RunFor(200ms, {MakeAttachment(0)});
  EXPECT_EQ(GetRelay(0), std::nullopt);
}

TEST_F(HostMonitorTest, SaturatedWorkerFindsAndReplacesARelay) {
  monitor_.SetWorkerSaturated(true);
  is_answered_ = [](uint32_t, VmId, Relay relay) { return relay.has_value(); };
  RunFor(1500ms, {MakeAttachment(0)});
  const Relay failed_relay = GetRelay(0);
  ASSERT_NE(failed_relay, std::nullopt);
  is_answered_ = [&](uint32_t, VmId, Relay relay) { return relay && relay != failed_relay; };
  RunFor(1500ms, {MakeAttachment(0)});
  EXPECT_TRUE(is_answered_(0, {}, GetRelay(0)));
}

TEST_F(HostMonitorTest, RandomLossOfASaturatedWorkerStartsNoRelay) {
  monitor_.SetWorkerSaturated(true);
  is_answered_ = [&](auto...) { return MixBits(probe_count_) % 4 == 0; };
  for (int index = 0; index < 1000; ++index) {
    RunFor(100ms, {MakeAttachment(0)});
    ASSERT_EQ(GetRelay(0), std::nullopt);
  }
}

TEST_F(HostMonitorTest, EchoesThatSaturatedWorkerLosesKeepNoPathLossy) {
  int direct_count = 0;
  is_answered_ = [&](uint32_t, VmId, Relay relay) { return relay || ++direct_count % 2 == 0; };
  RunFor(2s, {MakeAttachment(0)});
  ASSERT_NE(GetRelay(0), std::nullopt);
  monitor_.SetWorkerSaturated(true);
  RunFor(7s, {MakeAttachment(0)});
  EXPECT_EQ(GetRelay(0), std::nullopt);
}

TEST_F(HostMonitorTest, PathThatHasRecoveredSinceItsLastLossStartsNoRelay) {
  int direct_count = 0;
  is_answered_ = [&](uint32_t, VmId, Relay relay) {
    if (!relay) ++direct_count;
    return relay || direct_count > 7 || direct_count % 2 == 0;
  };
  for (int index = 0; index < 20; ++index) {
    RunFor(100ms, {MakeAttachment(0)});
    ASSERT_EQ(GetRelay(0), std::nullopt);
  }
}

TEST_F(HostMonitorTest, RepeatedSaturationStartsNoRelay) {
  for (int index = 0; index < 20; ++index) {
    const bool is_saturated = index % 2 == 0;
    monitor_.SetWorkerSaturated(is_saturated);
    is_answered_ = [=](uint32_t, VmId, Relay relay) { return relay || !is_saturated; };
    RunFor(400ms, {MakeAttachment(0)});
    ASSERT_TRUE(monitor_.ListSilentHosts(now_).empty());
  }
}

TEST_F(HostMonitorTest, OnlyLiveHostsCountTowardsTheMajority) {
  AddHosts(4);
  is_answered_ = [](uint32_t host, VmId, Relay) { return host == 0; };
  RunFor(5s);
  EXPECT_EQ(monitor_.ListSilentHosts(now_).size(), 3);
  EXPECT_FALSE(monitor_.AreMostHostsRelayed(now_));

  is_answered_ = [](uint32_t host, VmId, Relay relay) { return host == 0 && relay; };
  RunFor(2500ms);
  EXPECT_TRUE(monitor_.AreMostHostsRelayed(now_));

  is_answered_ = [](uint32_t host, VmId, Relay relay) { return host == 1 || (host == 0 && relay); };
  RunFor(1100ms);
  EXPECT_FALSE(monitor_.AreMostHostsRelayed(now_));
}

TEST_F(HostMonitorTest, VmThatItsHostDoesNotKnowPreventsNoRelay) {
  for (const uint32_t host : {0, 1}) {
    const VmId unknown_vm = MakeAttachment(host, /*vm_index=*/host).vm;
    is_answered_ = [&](uint32_t, VmId vm, Relay relay) { return vm != unknown_vm && relay; };
    RunFor(700ms, {MakeAttachment(host, 0), MakeAttachment(host, 1)});
    EXPECT_NE(GetRelay(host), std::nullopt);
  }
}

TEST_F(HostMonitorTest, HostWithoutVmsIsForgotten) {
  is_answered_ = [](uint32_t, VmId, Relay relay) { return relay.has_value(); };
  RunFor(2s, {MakeAttachment(0)});
  ASSERT_TRUE(monitor_.AreMostHostsRelayed(now_));
  are_vms_attached_ = false;
  RunFor(1s);
  EXPECT_FALSE(monitor_.AreMostHostsRelayed(now_));
  are_vms_attached_ = true;
  probe_count_ = 0;
  RunFor(10s);
  EXPECT_EQ(probe_count_, 0);
}

}  // namespace
}  // namespace shardnat::shard
