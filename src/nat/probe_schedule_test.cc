#include "nat/probe_schedule.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

using ::testing::ElementsAre;

class ProbeScheduleTest : public ::testing::Test {
 protected:
  // Makes `owner_` take over `count` established connections.
  void TakeOverConnections(uint32_t count) {
    TestReplica failed_owner({}, kPrefixLength);
    failed_owner.StartOwning(now_);
    for (uint32_t index = 0; index < count; ++index) {
      const packet::FlowKey flow = MakeExampleFlow(index, /*tenant=*/1 + index % 8);
      Session* session = failed_owner.logger().Create(now_, flow, VmId{1}).session;
      ASSERT_NE(session, nullptr);
      failed_owner.CommitLog(now_);
      failed_owner.tracker().TrackPacket(now_, *session, packet::ParsePacket(ack_),
                                         Direction::kOutbound);
    }
    failed_owner.SendRecords(now_, owner_);
    owner_.StartOwning(now_ += 1s, Inheritance::kRecent, 10s);
  }

  // Returns the time of each probe from now. The host answers those from `first_ack_delay` on.
  std::vector<Duration> CollectProbes(Duration duration, Duration first_ack_delay) {
    std::vector<Duration> delays;
    for (const Time start = now_; now_ < start + duration;) {
      const Time poll_time = owner_.Poll(now_);
      const std::vector<SessionId> ids = std::exchange(owner_.keepalive_ids, {});
      for (const SessionId id : ids) {
        delays.push_back(now_ - start);
        if (delays.back() < first_ack_delay) continue;
        EXPECT_FALSE(owner_.tracker().TrackProbeAnswer(now_, *owner_.table().GetSession(id),
                                                       {.id = owner_.last_probe_id}));
      }
      owner_.CommitLog(now_);
      if (ids.empty()) now_ = poll_time;
    }
    return delays;
  }

  static constexpr uint8_t kPrefixLength = 30;

  const packet::PacketBuffer ack_ = packet::BuildPacket({.sequence = 1, .ack = 1});
  Time now_;
  TestReplica owner_{{}, kPrefixLength};
};

TEST_F(ProbeScheduleTest, BacksOffWhileUnansweredAndProbesOnceMoreAfterAnAnswer) {
  TakeOverConnections(1);
  std::vector<int64_t> seconds;
  for (const Duration delay : CollectProbes(1h, 100s)) seconds.push_back(delay / 1s);
  EXPECT_THAT(seconds, ElementsAre(5, 10, 20, 40, 70, 100, 230));
}

// A replaced buddy that has made no last report can still translate the close.
TEST_F(ProbeScheduleTest, StartsAgainIfUnseenPacketsBeganBetweenTheTwoProbes) {
  TakeOverConnections(1);
  ASSERT_EQ(CollectProbes(136s, 0s).size(), 2);
  owner_.expiry().RecordUnseenPackets(Time(135s));
  EXPECT_EQ(CollectProbes(1h, 0s).size(), 2);
}

TEST_F(ProbeScheduleTest, AnswerCountsOnlyForTheLastProbeAndIfNoSegmentHasCrossedThat) {
  TakeOverConnections(1);
  Session& session = *owner_.table().GetSession(1);
  const auto report_close = [&](uint32_t probe_id) {
    return owner_.tracker().TrackProbeAnswer(now_, session,
                                             {probe_id, {packet::ConnectionState::kClosed}});
  };
  ASSERT_EQ(CollectProbes(6s, 1h).size(), 1);
  const uint32_t first_probe_id = owner_.last_probe_id;
  owner_.tracker().TrackPacket(now_, session, packet::ParsePacket(ack_), Direction::kOutbound);
  EXPECT_FALSE(report_close(first_probe_id));
  ASSERT_EQ(CollectProbes(6s, 1h).size(), 1);
  EXPECT_FALSE(report_close(first_probe_id));
  owner_.tracker().TrackPacket(now_, session, packet::ParsePacket(ack_), Direction::kInbound);
  EXPECT_FALSE(report_close(owner_.last_probe_id));
  ASSERT_EQ(CollectProbes(6s, 1h).size(), 1);
  EXPECT_TRUE(report_close(owner_.last_probe_id));
}

TEST_F(ProbeScheduleTest, SpreadsTheProbesOfAShardsSessionsEvenly) {
  constexpr uint32_t kSessionCount = 190'000;
  constexpr size_t kMaxProbesPerMillisecond = 50;
  TakeOverConnections(kSessionCount);
  const std::vector<Duration> delays = CollectProbes(60s, 0s);
  ASSERT_EQ(delays.size(), kSessionCount);
  EXPECT_LT(delays.back(), 26s);
  for (size_t index = kMaxProbesPerMillisecond; index < delays.size(); ++index) {
    ASSERT_GE(delays[index] - delays[index - kMaxProbesPerMillisecond], 1ms);
  }
  for (size_t index = 1'000; index < delays.size(); ++index) {
    ASSERT_GE(delays[index] - delays[index - 1'000], 95ms);
  }
}

}  // namespace
}  // namespace shardnat::nat
