#include "nat/flow_reporter.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "nat/saved_tables.h"
#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

using enum FlowEvent::Kind;
using ::testing::ElementsAre;

// Its calendar is `offset` ahead of the monotonic clock.
class RecordingSink : public FlowEventSink {
 public:
  explicit RecordingSink(Duration offset) : offset_(offset) {}

  int64_t ToUnixMilliseconds(Time time) const override {
    return (time.time_since_epoch() + offset_) / 1ms;
  }
  void ReportFlowEvent(Time /*now*/, const FlowEvent& event) override {
    kinds.push_back(event.kind);
    events.push_back(event);
  }
  bool IsExporting() const override { return true; }
  void ExportFlowEvent(Time /*now*/, const FlowEvent& event) override {
    exported_kinds.push_back(event.kind);
  }
  void ReportCoverage(Time /*now*/, const Coverage& /*coverage*/) override {}

  std::vector<FlowEvent::Kind> kinds;
  std::vector<FlowEvent> events;
  std::vector<FlowEvent::Kind> exported_kinds;

 private:
  Duration offset_;
};

// Both replicas have one session, which is 5 s old.
class FlowReporterTest : public ::testing::Test {
 protected:
  static constexpr Settings kSettings{.last_port = 1039};

  FlowReporterTest() {
    owner_.StartOwning(now_);
    session_ = owner_.logger().Create(now_, MakeExampleFlow(1), VmId{1}).session;
    CommitLastRecord();
    now_ += 5s;
  }

  void ApplyLastRecord() {
    ASSERT_TRUE(buddy_.applier().ApplyRecord(now_, owner_.unsent_records.back(), ++position_).ok());
  }
  void CommitLastRecord() {
    ApplyLastRecord();
    owner_.CommitLog(now_);
    buddy_.applier().CommitAppliedRecords(position_);
  }
  void KeepPortForFormerReplica() { owner_.table().lifetimes().SetStaleLease(now_, now_ + 20min); }
  void ExpectKinds(const std::vector<FlowEvent::Kind>& kinds) {
    EXPECT_EQ(owner_sink_.kinds, kinds);
    EXPECT_EQ(buddy_sink_.kinds, kinds);
  }
  void ExpectLastStamp(Time time, Duration age) {
    for (const RecordingSink* sink : {&owner_sink_, &buddy_sink_}) {
      const EndStamp stamp = sink->events.back().stamp.value();
      EXPECT_EQ(stamp.unix_milliseconds, owner_sink_.ToUnixMilliseconds(time));
      EXPECT_EQ(stamp.age, ToTickCount(age));
    }
  }

  Time now_ = Time() + 1h;
  uint64_t position_ = 0;
  RecordingSink owner_sink_{24h * 365 * 57};
  RecordingSink buddy_sink_{24h * 365 * 57 + 1s};
  TestReplica owner_{kSettings, 32, now_, &owner_sink_};
  TestReplica buddy_{kSettings, 32, now_, &buddy_sink_};
  Session* session_ = nullptr;
};

TEST_F(FlowReporterTest, DeleteIsLoggedAtItsCommitWithTheOwnersTime) {
  const Time end_time = now_;
  owner_.logger().Delete(now_, *session_);
  now_ += 3s;
  ApplyLastRecord();
  buddy_.applier().CommitAppliedRecords(position_ - 1);
  ExpectKinds({kCreated});
  owner_.CommitLog(now_ += 3s);
  buddy_.applier().CommitAppliedRecords(position_);
  ExpectKinds({kCreated, kDeleted});
  ExpectLastStamp(end_time, 5s);
}

TEST_F(FlowReporterTest, AppliedDeleteIsLoggedAfterATakeover) {
  owner_.logger().Delete(now_, *session_);
  ApplyLastRecord();
  buddy_.StartOwning(now_, Inheritance::kRecent);
  EXPECT_THAT(buddy_sink_.kinds, ElementsAre(kCreated, kDeleted));
}

TEST_F(FlowReporterTest, OnlyATakeoverExportsTheBuddysLastEvents) {
  owner_.logger().Create(now_, MakeExampleFlow(2), VmId{1});
  CommitLastRecord();
  owner_.logger().Delete(now_, *session_);
  ApplyLastRecord();
  buddy_.StartOwning(now_ += 1min, Inheritance::kRecent);
  FlowReporter handoff_reporter = buddy_.table().flow_reporter();
  handoff_reporter.StartOwning(/*is_takeover=*/false);
  EXPECT_THAT(buddy_sink_.exported_kinds, ElementsAre());
  buddy_.table().flow_reporter().StartOwning(/*is_takeover=*/true);
  EXPECT_THAT(buddy_sink_.exported_kinds, ElementsAre(kCreated, kDeleted));
}

// A known issue: see journal/bug-history-hides-missing-logs.md.
TEST_F(FlowReporterTest, NewBuddyLogsAnEndThatPrecedesItsSession) {
  RecordingSink sink(0s);
  TestReplica new_buddy(kSettings, 32, now_, &sink);
  owner_.logger().Delete(now_, *session_);
  ASSERT_TRUE(new_buddy.applier().ApplyRecord(now_, owner_.unsent_records.back()).ok());
  owner_.CommitLog(now_);
  ASSERT_THAT(owner_sink_.kinds, ElementsAre(kCreated, kDeleted));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(sink.kinds, ElementsAre(kDeleted)), "sink.kinds");
}

TEST_F(FlowReporterTest, RevokedDeleteEndsTheSessionButReleasesNoPort) {
  const Time end_time = now_;
  owner_.logger().Delete(now_, *session_);
  ApplyLastRecord();
  owner_.logger().RevokeUncommittedDeletes(now_ += 1s);
  CommitLastRecord();
  ExpectKinds({kCreated, kActive, kEnded});
  ExpectLastStamp(end_time, 5s);
}

TEST_F(FlowReporterTest, EndAndReleaseOfAKeptPortAreLoggedApart) {
  KeepPortForFormerReplica();
  owner_.logger().EndSession(now_, *session_, EndReason::kDeleted);
  ExpectKinds({kCreated});
  CommitLastRecord();
  ExpectKinds({kCreated, kEnded});
  ExpectLastStamp(now_, 5s);
  EXPECT_EQ(buddy_sink_.events.back().end_reason, EndReason::kDeleted);

  owner_.logger().Delete(now_ += 20min, *session_);
  CommitLastRecord();
  ExpectKinds({kCreated, kEnded, kReleased});
}

TEST_F(FlowReporterTest, NextConnectionOnAKeptPortIsAnotherSession) {
  KeepPortForFormerReplica();
  owner_.logger().EndSession(now_, *session_);
  CommitLastRecord();
  owner_.logger().ReviveSession(now_ += 10s, *session_, {});
  CommitLastRecord();
  owner_.logger().EndSession(now_ += 2s, *session_);
  CommitLastRecord();
  ExpectKinds({kCreated, kEnded, kActive, kEnded});
  ExpectLastStamp(now_, 2s);
}

TEST_F(FlowReporterTest, SnapshotHasTheStartOfTheNextConnection) {
  KeepPortForFormerReplica();
  owner_.logger().EndSession(now_, *session_);
  owner_.logger().ReviveSession(now_ += 10s, *session_, {});
  owner_.CommitLog(now_);
  owner_.unsent_records.clear();
  RecordingSink sink(0s);
  TestReplica successor(kSettings, 32, now_ += 1s, &sink);
  owner_.SendSnapshot(now_, successor);
  successor.StartOwning(now_);
  successor.logger().Delete(now_ += 2s, *successor.table().FindByFlow(MakeExampleFlow(1)));
  successor.CommitLog(now_);
  EXPECT_EQ(sink.events.back().stamp.value().age, ToTickCount(3s));
}

TEST_F(FlowReporterTest, RestartKeepsTheStartOfTheNextConnection) {
  const auto get_age_after_restart = [&] {
    RecordingSink sink(0s);
    TestReplica next(kSettings, 32, now_, &sink);
    EXPECT_TRUE(next.Restore(now_, {.sessions = {session_}}).ok());
    next.StartOwning(now_);
    next.logger().Delete(now_, *next.table().FindByFlow(MakeExampleFlow(1)));
    next.CommitLog(now_);
    return sink.events.back().stamp.value().age;
  };
  ASSERT_EQ(get_age_after_restart(), ToTickCount(5s));
  KeepPortForFormerReplica();
  owner_.logger().EndSession(now_, *session_);
  owner_.logger().ReviveSession(now_ += 10s, *session_, {});
  owner_.CommitLog(now_);
  now_ += 3s;
  EXPECT_EQ(get_age_after_restart(), ToTickCount(3s));
  // Release 0.7.0 has saved the end of a host's outage there.
  const Tick tick = owner_.table().clock().ToTick(now_);
  session_->revival_delay = tick;
  session_->deferred_end = tick >> 28;
  EXPECT_EQ(get_age_after_restart(), ToTickCount(18s));
}

TEST_F(FlowReporterTest, RestartLogsOnlyAnEndThatAwaitedItsCommit) {
  const auto list_events_after_restart = [&] {
    RecordingSink sink(0s);
    TestReplica next(kSettings, 32, now_, &sink);
    EXPECT_TRUE(next.Restore(now_, {.sessions = {session_}}).ok());
    next.StartOwning(now_);
    EXPECT_THAT(sink.kinds, ElementsAre(kActive));
    next.CommitLog(now_);
    return sink.events;
  };
  KeepPortForFormerReplica();
  owner_.logger().EndSession(now_, *session_, EndReason::kIdleTimeout);
  now_ += 3s;
  const std::vector<FlowEvent> events = list_events_after_restart();
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[1].kind, kEnded);
  EXPECT_EQ(events[1].end_reason, EndReason::kIdleTimeout);
  EXPECT_EQ(events[1].age, 5s);
  owner_.CommitLog(now_);
  EXPECT_EQ(list_events_after_restart().size(), 1);
}

// A known issue: see journal/bug-killed-shard-loses-log-records.md.
TEST_F(FlowReporterTest, RestartedBuddyLogsADeleteThatAwaitedItsCommit) {
  owner_.logger().Delete(now_, *session_);
  ApplyLastRecord();
  ASSERT_EQ(buddy_.table().GetSessionCount(), 0);
  const QuarantineQueue& queue = buddy_.table().ports().GetQuarantineQueue();
  TestReplica next(kSettings, 32, now_, &buddy_sink_);
  ASSERT_TRUE(next.Restore(now_, {.releases = {queue.GetEntry(queue.GetBegin()).release}}).ok());
  next.StartOwning(now_, Inheritance::kRecent);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(buddy_sink_.kinds, ElementsAre(kCreated, kDeleted)), "kinds");
}

TEST_F(FlowReporterTest, SnapshotsReceiverLogsTheStartOfTheNextConnection) {
  const auto get_age_after_snapshot = [&] {
    owner_.unsent_records.clear();
    RecordingSink sink(0s);
    TestReplica receiver(kSettings, 32, now_, &sink);
    owner_.SendSnapshot(now_, receiver);
    EXPECT_THAT(sink.kinds, ElementsAre(kActive));
    return sink.events.at(0).age;
  };
  ASSERT_EQ(get_age_after_snapshot(), 5s);
  KeepPortForFormerReplica();
  owner_.logger().EndSession(now_, *session_);
  owner_.logger().ReviveSession(now_ += 10s, *session_, {});
  owner_.CommitLog(now_);
  now_ += 3s;
  EXPECT_EQ(get_age_after_snapshot(), 3s);
}

TEST_F(FlowReporterTest, ChunksOfEverySizeHaveTheStartsOfTheirSessions) {
  KeepPortForFormerReplica();
  std::map<Endpoint, Duration> expected_ages = {{session_->GetPublicEndpoint(), 15s}};
  std::vector<Session*> sessions;
  for (uint16_t number = 2; number < 14; ++number) {
    sessions.push_back(owner_.logger().Create(now_, MakeExampleFlow(number), VmId{1}).session);
    expected_ages[sessions.back()->GetPublicEndpoint()] = 10s;
  }
  owner_.CommitLog(now_);
  for (int index = 0; index < 10; ++index) {
    if (now_ += 1s; index % 4 == 3) continue;
    owner_.logger().EndSession(now_, *sessions[index]);
    owner_.logger().ReviveSession(now_, *sessions[index], {});
    expected_ages[sessions[index]->GetPublicEndpoint()] = (9 - index) * 1s;
  }
  owner_.CommitLog(now_);
  for (size_t size = SnapshotScan::kMinChunkSize; size < 800; size += 13) {
    RecordingSink sink(0s);
    TestReplica receiver(kSettings, 32, now_, &sink);
    for (SnapshotScan scan(owner_); !scan.IsFinished();) {
      owner_.AppendChunk(now_, scan, size);
      ASSERT_TRUE(receiver.applier().ApplyRecord(now_, owner_.unsent_records.back()).ok());
    }
    std::map<Endpoint, Duration> ages;
    for (const FlowEvent& event : sink.events) ages[event.public_endpoint] = event.age;
    EXPECT_TRUE(ages == expected_ages) << size;
  }
}

TEST_F(FlowReporterTest, RepeatedSessionHasTheStartOfTheNextConnection) {
  KeepPortForFormerReplica();
  owner_.logger().EndSession(now_, *session_);
  owner_.logger().ReviveSession(now_ += 10s, *session_, {});
  owner_.logger().RepeatUncommittedSessions(now_ += 1s);
  RecordingSink sink(0s);
  TestReplica partial_buddy(kSettings, 32, now_, &sink);
  ASSERT_TRUE(partial_buddy.applier().ApplyRecord(now_, owner_.unsent_records.back()).ok());
  EXPECT_EQ(sink.events.at(0).age, 1s);
}

}  // namespace
}  // namespace shardnat::nat
