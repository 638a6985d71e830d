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

  // The VM of a new connection sends a FIN and a RST, so its close waits for an answer.
  Session& AbortAfterFin(TestReplica& replica, uint32_t flow_number) {
    using packet::tcp::kAck, packet::tcp::kFin, packet::tcp::kRst;
    const packet::FlowKey flow = MakeExampleFlow(flow_number, /*tenant=*/1 + flow_number % 8);
    Session& session = *replica.logger().Create(now_, flow, VmId{1}).session;
    replica.CommitLog(now_);
    for (const packet::PacketSpec& spec :
         std::vector<packet::PacketSpec>{{.tcp_flags = kFin | kAck, .sequence = 1, .ack = 1},
                                         {.tcp_flags = kRst | kAck, .sequence = 2, .ack = 1}}) {
      replica.tracker().TrackPacket(now_, session, packet::ParsePacket(packet::BuildPacket(spec)),
                                    Direction::kOutbound);
    }
    EXPECT_TRUE(session.tcp_tracker.MayBeStaleClose(session.flow_state));
    return session;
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

TEST_F(ProbeScheduleTest, ClosesThatNeedAnAnswerEndOnTimeAtAHighRate) {
  constexpr int kStepCount = 3'000;
  constexpr int kClosesPerStep = 30;
  constexpr Duration kStepDuration = 10ms;
  constexpr int kLifetimeStepCount = (IdleTimeouts().tcp_closed + 300ms) / kStepDuration;
  owner_.StartOwning(now_);
  for (int step = 0; step < kStepCount; ++step) {
    for (int index = 0; index < kClosesPerStep; ++index) {
      AbortAfterFin(owner_, step * kClosesPerStep + index);
    }
    for (const Time end = now_ + kStepDuration; now_ < end; now_ += 1ms) {
      owner_.RunTimers(now_);
      for (const SessionId id : std::exchange(owner_.keepalive_ids, {})) {
        owner_.tracker().TrackProbeAnswer(
            now_, *owner_.table().GetSession(id),
            {owner_.last_probe_id, {packet::ConnectionState::kClosed}});
      }
      owner_.CommitLog(now_);
    }
    ASSERT_GE(owner_.removed_count, (step - kLifetimeStepCount) * kClosesPerStep);
  }
}

TEST_F(ProbeScheduleTest, SpreadsTheProbesOfInheritedClosesOverOneSecond) {
  constexpr uint32_t kSessionCount = 20'000;
  TestReplica failed_owner({}, kPrefixLength);
  failed_owner.StartOwning(now_);
  for (uint32_t index = 0; index < kSessionCount; ++index) AbortAfterFin(failed_owner, index);
  failed_owner.SendRecords(now_, owner_);
  owner_.StartOwning(now_ += 1s, Inheritance::kRecent, 10s);
  const std::vector<Duration> delays = CollectProbes(7s, 0s);
  ASSERT_EQ(delays.size(), kSessionCount);
  for (size_t index = 1'000; index < delays.size(); ++index) {
    ASSERT_GE(delays[index] - delays[index - 1'000], 40ms);
  }
}

TEST_F(ProbeScheduleTest, HandoffDoesNotDelayTheProbeOfAClose) {
  TestReplica previous_owner({}, kPrefixLength);
  previous_owner.StartOwning(now_);
  AbortAfterFin(previous_owner, 0);
  previous_owner.SendRecords(now_, owner_);
  owner_.StartOwning(now_ += 8s);
  EXPECT_THAT(CollectProbes(1s, 0s), ElementsAre(kTickDuration));
}

// The close was stale, and the VM has aborted the live connection just before the probe arrived.
TEST_F(ProbeScheduleTest, SessionOutlivesALateAnswerThatMayHaveOvertakenAReset) {
  owner_.StartOwning(now_);
  Session& session = AbortAfterFin(owner_, 0);
  while (now_ < Time(30s)) owner_.RunTimers(now_ += 10ms);
  owner_.tracker().TrackProbeAnswer(now_, session,
                                    {owner_.last_probe_id, {packet::ConnectionState::kClosed}});
  while (now_ < Time(31s)) owner_.RunTimers(now_ += 10ms);
  EXPECT_EQ(session.status, SessionStatus::kLive);
  while (now_ < Time(33s)) owner_.RunTimers(now_ += 10ms);
  EXPECT_EQ(session.status, SessionStatus::kDeleting);
}

}  // namespace
}  // namespace shardnat::nat
