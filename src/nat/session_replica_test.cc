#include "nat/session_replica.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

using packet::FlowKey;
using packet::Protocol;
using packet::tcp::kAck;
using packet::tcp::kSyn;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Settings kSettings{.last_port = 1039};
constexpr Duration kLease = 10s;
constexpr Duration kExpirySlack = 3 * kTickDuration;

class SessionReplicaTest : public ::testing::Test {
 protected:
  SessionReplicaTest() { owner_->StartOwning(now_); }

  void ReplicateLog() {
    owner_->SendRecords(now_, *buddy_);
    owner_->CommitLog(now_);
  }
  // Polls in each tick of the last second, and skips the time before it.
  void AdvanceTime(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; ReplicateLog()) {
      now_ = std::clamp<Time>(now_ + kTickDuration, end - 1s, end);
      owner_->RunTimers(now_);
      buddy_->RunTimers(now_);
    }
  }
  FlowKey OpenFlow(Protocol protocol = Protocol::kTcp, uint16_t remote_port = 443,
                   uint32_t tenant = 1) {
    FlowKey flow =
        MakeExampleFlow(++flow_count_, tenant, {packet::kExampleServer.address, remote_port});
    flow.protocol = protocol;
    owner_->logger().Create(now_, flow, VmId{1});
    ReplicateLog();
    TrackPacket(flow, Direction::kOutbound);
    return flow;
  }
  void TrackPacket(const FlowKey& flow, Direction direction) {
    const auto bytes = packet::BuildPacket({.protocol = flow.protocol});
    owner_->tracker().TrackPacket(now_, *FindSession(flow), packet::ParsePacket(bytes), direction);
  }
  Session* FindSession(const FlowKey& flow) { return owner_->table().FindByFlow(flow); }
  // Discards the owner and its unsent records, promotes the buddy and adds a new buddy.
  void CrashOwner(Inheritance inheritance = Inheritance::kRecent, Duration lease = 0s) {
    owner_ = std::exchange(buddy_, std::make_unique<TestReplica>(kSettings, 32, now_));
    owner_->StartOwning(now_, inheritance, lease);
    owner_->SendSnapshot(now_, *buddy_);
  }
  void HandOff() {
    owner_->logger().LogCheckpoints(now_);
    ReplicateLog();
    owner_->StopOwning();
    std::swap(owner_, buddy_);
    owner_->StartOwning(now_, Inheritance::kComplete, kLease);
  }
  void ExpectExpiryAfter(const FlowKey& flow, Duration timeout) {
    AdvanceTime(timeout);
    EXPECT_NE(FindSession(flow), nullptr) << ToString(flow);
    AdvanceTime(kExpirySlack);
    EXPECT_EQ(FindSession(flow), nullptr) << ToString(flow);
    EXPECT_EQ(buddy_->table().FindByFlow(flow), nullptr) << ToString(flow);
  }

  Time now_ = Time() + 99ms;
  uint32_t flow_count_ = 0;
  std::unique_ptr<TestReplica> owner_ = std::make_unique<TestReplica>(kSettings);
  std::unique_ptr<TestReplica> buddy_ = std::make_unique<TestReplica>(kSettings);
};

TEST_F(SessionReplicaTest, CreateAndDeleteTakeEffectAtCommit) {
  Session& session = *owner_->logger().Create(now_, MakeExampleFlow(1), VmId{5}).session;
  owner_->logger().HandleCommit(now_, 0);
  EXPECT_EQ(GetStateName(session), "pending");
  ReplicateLog();
  EXPECT_EQ(GetStateName(session), "active");
  EXPECT_EQ(owner_->confirmed_count, 1);
  EXPECT_EQ(buddy_->table().FindByPublicEndpoint(session.GetPublicEndpoint())->vm, VmId{5});

  owner_->logger().Delete(now_, session);
  owner_->RunTimers(now_ += 1h);
  EXPECT_EQ(owner_->table().ports().GetTenantUsage(TenantId{1}), (TenantUsage{.bound_count = 1}));
  ReplicateLog();
  for (const TestReplica* replica : {owner_.get(), buddy_.get()}) {
    EXPECT_EQ(replica->removed_count, 1);
    EXPECT_EQ(replica->table().ports().GetTenantUsage(TenantId{1}),
              (TenantUsage{.quarantined_count = 1}));
  }
}

TEST_F(SessionReplicaTest, ReplyMustMatchProtocolAndRemoteEndpoint) {
  const FlowKey flow = OpenFlow();
  const Endpoint endpoint = FindSession(flow)->GetPublicEndpoint();
  const auto find_session = [&](const packet::PacketSpec& spec) {
    return owner_->table().FindByReply(packet::ParsePacket(BuildPacket(spec)));
  };
  EXPECT_EQ(find_session({Protocol::kTcp, flow.remote, endpoint}), FindSession(flow));
  EXPECT_EQ(find_session({Protocol::kUdp, flow.remote, endpoint}), nullptr);
  EXPECT_EQ(find_session({Protocol::kTcp, {flow.remote.address, 1}, endpoint}), nullptr);
  EXPECT_EQ(find_session({Protocol::kTcp, flow.remote, {endpoint.address, 1}}), nullptr);
  EXPECT_EQ(find_session({Protocol::kTcp, flow.remote, {{1}, endpoint.port}}), nullptr);
}

TEST_F(SessionReplicaTest, EachProtocolHasItsTimeout) {
  for (const auto& [protocol, port, timeout] :
       {std::tuple(Protocol::kTcp, 443, 8400s), std::tuple(Protocol::kUdp, 443, 300s),
        std::tuple(Protocol::kUdp, 53, 300s), std::tuple(Protocol::kIcmp, 0, 60s)}) {
    ExpectExpiryAfter(OpenFlow(protocol, port), timeout);
    const FlowKey answered_flow = OpenFlow(protocol, port);
    AdvanceTime(30s);
    TrackPacket(answered_flow, Direction::kInbound);
    ExpectExpiryAfter(answered_flow, timeout);
  }
}

TEST_F(SessionReplicaTest, ExpiryWaitsForAReportThatFollowsTheCommitOfItsAnnouncement) {
  const FlowKey flow = OpenFlow(Protocol::kUdp);
  for (const Duration step : {300s, 1s, 1s}) owner_->RunTimers(now_ += step);
  EXPECT_EQ(FindSession(flow)->status, SessionStatus::kLive);
  owner_->is_buddy_reporting = false;
  for (int count = 0; count < 2; ++count) AdvanceTime(1s);
  EXPECT_TRUE(buddy_->table().FindByFlow(flow)->is_expiring);
  owner_->is_buddy_reporting = true;
  AdvanceTime(kTickDuration);
  EXPECT_EQ(FindSession(flow), nullptr);
}

TEST_F(SessionReplicaTest, PacketOrHostOutageCancelsAnAnnouncedExpiry) {
  const FlowKey flow = OpenFlow(Protocol::kUdp);
  AdvanceTime(300s);
  ASSERT_TRUE(FindSession(flow)->is_expiring);
  TrackPacket(flow, Direction::kInbound);
  EXPECT_FALSE(FindSession(flow)->is_expiring);
  AdvanceTime(300s);
  owner_->table().lifetimes().RecordHostOutage(*FindSession(flow), 1h);
  ExpectExpiryAfter(flow, kSettings.outage_extension);
}

TEST_F(SessionReplicaTest, BuddyLearnsOfACancelledExpiryAtOnce) {
  const FlowKey flow = OpenFlow(Protocol::kUdp);
  AdvanceTime(300s);
  ASSERT_EQ(buddy_->table().FindByFlow(flow)->mode, SessionMode::kPassToWorker);
  TrackPacket(flow, Direction::kInbound);
  ReplicateLog();
  EXPECT_EQ(buddy_->table().FindByFlow(flow)->mode, SessionMode::kTranslate);
}

TEST_F(SessionReplicaTest, IcmpErrorDoesNotRefreshTimer) {
  const FlowKey flow = OpenFlow(Protocol::kIcmp, 0);
  AdvanceTime(30s);
  owner_->tracker().TrackPacket(now_, *FindSession(flow), {.kind = packet::PacketKind::kIcmpError},
                                Direction::kInbound);
  ExpectExpiryAfter(flow, 30s);
}

TEST_F(SessionReplicaTest, TenantTimeoutAppliesToExistingSessions) {
  const FlowKey shortened = OpenFlow(Protocol::kUdp);
  const FlowKey lengthened = OpenFlow(Protocol::kUdp, 443, 2);
  AdvanceTime(1s);
  owner_->expiry().SetTimeoutPolicy(
      {.by_tenant = {{TenantId{1}, {.udp = 5s}}, {TenantId{2}, {.udp = 1005s}}}});
  ExpectExpiryAfter(shortened, 4s);
  ExpectExpiryAfter(lengthened, 1000s - kExpirySlack);
}

TEST_F(SessionReplicaTest, TakeoverRestartsTimersAfterTheLease) {
  const FlowKey idle = OpenFlow(Protocol::kUdp);
  AdvanceTime(290s);
  CrashOwner(Inheritance::kRecent, kLease);
  ExpectExpiryAfter(idle, kLease + 300s);
}

TEST_F(SessionReplicaTest, HandoffKeepsTheIdleTime) {
  const FlowKey flow = OpenFlow(Protocol::kUdp);
  AdvanceTime(100s);
  TrackPacket(flow, Direction::kOutbound);
  for (int count = 0; count < 5; ++count) {
    HandOff();
    AdvanceTime(50s);
  }
  ExpectExpiryAfter(flow, 50s);
}

TEST_F(SessionReplicaTest, HandoffKeepsAPacketFromTheTickOfTheCreate) {
  FlowKey flow = MakeExampleFlow(1, 1, {packet::kExampleServer.address, 443});
  flow.protocol = Protocol::kUdp;
  // On the buddy's clock, that tick starts 1 ms before the end of one.
  owner_->logger().Create(now_ + 1ms, flow, VmId{1});
  owner_->SendRecords(now_, *buddy_);
  now_ += 100ms;
  owner_->CommitLog(now_);
  TrackPacket(flow, Direction::kOutbound);
  HandOff();
  const Time end_time = now_ + 300s - 2ms;
  EXPECT_GE(
      owner_->table().clock().ToTime(owner_->table().lifetimes().GetExpiryTick(*FindSession(flow))),
      end_time);
}

TEST_F(SessionReplicaTest, HandoffKeepsTheExtensionByAnEarlierTakeover) {
  const FlowKey flow = OpenFlow(Protocol::kUdp);
  AdvanceTime(100s);
  CrashOwner(Inheritance::kRecent, kLease);
  HandOff();
  ExpectExpiryAfter(flow, kLease + 300s);
}

TEST_F(SessionReplicaTest, HandoffKeepsTheDeadlineOfASessionThatALostBuddyMadeOverdue) {
  const FlowKey flow = OpenFlow(Protocol::kUdp);
  AdvanceTime(200s);
  owner_->table().lifetimes().RecordUnseenPackets(now_);
  AdvanceTime(200s);
  HandOff();
  ExpectExpiryAfter(flow, kLease + 100s);
}

TEST_F(SessionReplicaTest, OnlyRenewalOrLaggingTakeoverExtendsAnOverdueSession) {
  const auto open_overdue_flow = [&] {
    const FlowKey flow = OpenFlow(Protocol::kUdp);
    AdvanceTime(200s);
    CrashOwner(Inheritance::kRecent, kLease);
    AdvanceTime(200s);
    return flow;
  };
  FlowKey flow = open_overdue_flow();
  CrashOwner(Inheritance::kRecent, kLease);
  ExpectExpiryAfter(flow, kLease + 100s);

  flow = open_overdue_flow();
  CrashOwner(Inheritance::kLagging, kLease);
  ExpectExpiryAfter(flow, kLease + 300s);

  flow = open_overdue_flow();
  owner_->tracker().StartRenewal(now_, *FindSession(flow));
  EXPECT_TRUE(NeedsRenewalFor(*FindSession(flow), {.kind = packet::PacketKind::kUdp}));
  AdvanceTime(1s);
  CrashOwner(Inheritance::kRecent, kLease);
  ExpectExpiryAfter(flow, kLease + 300s);
}

TEST_F(SessionReplicaTest, OneCheckpointCoversThePacketsOfAnInterval) {
  const FlowKey flow = OpenFlow();
  TrackPacket(flow, Direction::kOutbound);
  AdvanceTime(100s);
  const uint64_t log_index = owner_->last_log_index;
  for (int count = 0; count < 4; ++count) {
    TrackPacket(flow, Direction::kOutbound);
    EXPECT_EQ(owner_->last_log_index, log_index);
    AdvanceTime(kCheckpointDelay / 4);
  }
  AdvanceTime(kCheckpointBatchInterval);
  EXPECT_EQ(owner_->last_log_index, log_index + 1);
  EXPECT_LT(buddy_->table().lifetimes().GetIdleDuration(now_, *buddy_->table().FindByFlow(flow)),
            1s);
}

TEST_F(SessionReplicaTest, UncommittedChangesBecomeUnconfirmedUntilCommitOrProof) {
  Session& deleted = *FindSession(OpenFlow());
  owner_->logger().Delete(now_, deleted);
  Session& created = *owner_->logger().Create(now_, MakeExampleFlow(9), VmId{1}).session;
  owner_->StopOwning();
  owner_->StartOwning(now_);
  const auto confirm_by_packet = [&](uint8_t flags) {
    return PacketTracker::ConfirmByPacket(
        created, packet::ParsePacket(packet::BuildPacket({.tcp_flags = flags})),
        Direction::kOutbound);
  };
  EXPECT_FALSE(confirm_by_packet(kSyn));
  EXPECT_TRUE(confirm_by_packet(kAck));
  EXPECT_EQ(created.status, SessionStatus::kLive);
  owner_->RunTimers(now_ += 3h);
  EXPECT_EQ(deleted.status, SessionStatus::kUnconfirmed);
  ReplicateLog();
  EXPECT_EQ(deleted.status, SessionStatus::kLive);
  AdvanceTime(1s);
  EXPECT_EQ(owner_->table().GetSessionCount(), 0);
}

TEST_F(SessionReplicaTest, QuarantineAfterResetSurvivesTakeover) {
  owner_->table().QuarantineAllPorts(now_);
  AdvanceTime(5s);
  owner_->SendSnapshot(now_, *buddy_);
  CrashOwner();
  AdvanceTime(60s);
  EXPECT_EQ(owner_->logger().CheckCreate(MakeExampleFlow(1), VmId{1}), PortRefusal::kExhausted);
  EXPECT_EQ(owner_->table().ports().GetUsage().quarantined_count, 16);
  AdvanceTime(kExpirySlack);
  EXPECT_EQ(owner_->logger().CheckCreate(MakeExampleFlow(1), VmId{1}), PortRefusal::kNone);
}

TEST_F(SessionReplicaTest, ReplicaRefusesInvalidRecords) {
  const FlowKey flow = OpenFlow();
  const Endpoint endpoint = FindSession(flow)->GetPublicEndpoint();
  const auto get_error = [&](const Record& record, size_t removed_size = 0) {
    packet::PacketBuffer bytes(kMaxEncodedRecordSize);
    bytes.resize(EncodeRecord(record, bytes) - removed_size);
    return buddy_->applier().ApplyRecord(now_, bytes).ToString();
  };
  EXPECT_THAT(get_error(CreateRecord{{1, endpoint, MakeExampleFlow(9)}}), HasSubstr("conflicts"));
  EXPECT_THAT(get_error(CreateRecord{}), HasSubstr("not a public endpoint"));
  EXPECT_THAT(get_error(CreateRecord{}, 1), HasSubstr("has 49 bytes, expected 50"));
  EXPECT_THAT(get_error(CreateRecord{{1, endpoint, flow, VmId{1}}}), HasSubstr("repeats"));
  EXPECT_THAT(get_error(DeleteRecord{1, endpoint}), HasSubstr("does not match"));
  EXPECT_THAT(get_error(CreateRecord{{2, endpoint, flow, VmId{1}}}), HasSubstr("conflicts"));
  EXPECT_THAT(get_error(CreateRecord{{kSessionIdLimit, endpoint}}), HasSubstr("has the id"));
  SnapshotStartRecord start = buddy_->table().DescribeSnapshotStart();
  start.session_count = UINT32_MAX;
  EXPECT_THAT(get_error(start), HasSubstr("session_capacity leaves room for"));
  EXPECT_THAT(get_error(SnapshotStartRecord{1, 2}), HasSubstr("port range 1-2"));
  EXPECT_THAT(buddy_->applier().ApplyRecord(now_, AsBytes("?")).ToString(), HasSubstr("type 63"));
  EXPECT_NE(buddy_->table().FindByFlow(flow), nullptr);
}

struct EventRecorder : FlowEventSink {
  int64_t ToUnixMilliseconds(Time time) const override { return time.time_since_epoch() / 1ms; }
  void ReportFlowEvent(Time /*now*/, const FlowEvent& event) override {
    kinds.push_back(event.kind);
    last_age = event.age;
  }
  void ReportCoverage(Time /*now*/, const Coverage& coverage) override {
    coverage_starts.push_back(coverage.synchronized_start);
  }

  std::vector<FlowEvent::Kind> kinds;
  Duration last_age{};
  std::vector<Time> coverage_starts;
};

TEST_F(SessionReplicaTest, BuddyReportsSnapshotLogAndHourlyEvents) {
  using Kind = FlowEvent::Kind;
  TrackPacket(OpenFlow(), Direction::kOutbound);
  AdvanceTime(100s);
  EventRecorder recorder;
  buddy_ = std::make_unique<TestReplica>(kSettings, 32, now_, &recorder);
  owner_->SendSnapshot(now_, *buddy_);
  const Time start = now_;
  for (int count = 0; count < 2; ++count) buddy_->table().ReportSynchronized(now_, now_);
  OpenFlow(Protocol::kUdp);
  AdvanceTime(kActiveReportInterval);
  buddy_->table().ReportSynchronized(now_, now_);
  EXPECT_THAT(recorder.kinds,
              ElementsAre(Kind::kActive, Kind::kCreated, Kind::kDeleted, Kind::kActive));
  EXPECT_EQ(recorder.last_age, kActiveReportInterval + 100s);
  EXPECT_THAT(recorder.coverage_starts, ElementsAre(start, start));
}

TEST_F(SessionReplicaTest, AppliedSessionIsPendingUntilItsCommitOrATakeover) {
  std::vector<FlowKey> flows;
  for (uint64_t position = 1; position <= 3; ++position) {
    flows.push_back(MakeExampleFlow(position));
    owner_->logger().Create(now_, flows.back(), VmId{1});
    ASSERT_TRUE(buddy_->applier().ApplyRecord(now_, owner_->unsent_records.back(), position).ok());
  }
  const auto get_status = [&](int index) {
    return buddy_->table().FindByFlow(flows[index])->status;
  };
  buddy_->applier().CommitAppliedRecords(1);
  EXPECT_EQ(get_status(0), SessionStatus::kLive);
  EXPECT_EQ(get_status(1), SessionStatus::kPending);

  owner_->CommitLog(now_);
  owner_->logger().Delete(now_, *FindSession(flows[1]));
  ASSERT_TRUE(buddy_->applier().ApplyRecord(now_, owner_->unsent_records.back(), 4).ok());
  EXPECT_EQ(buddy_->table().FindByFlow(flows[1]), nullptr);
  EXPECT_EQ(get_status(2), SessionStatus::kPending);
  buddy_->StartOwning(now_, Inheritance::kRecent);
  EXPECT_EQ(get_status(2), SessionStatus::kLive);
}

}  // namespace
}  // namespace shardnat::nat
