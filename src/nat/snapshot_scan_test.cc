#include "nat/snapshot_scan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

using packet::FlowKey;

constexpr Settings kScanSettings{.timeouts = {.tcp_established = 20s, .tcp_opening = 5s},
                                 .port_quarantine = 2s,
                                 .port_quarantine_same_remote = 9s,
                                 .last_port = 1031};
constexpr uint8_t kPrefixLength = 31;

// Runs random operations on an owner while a snapshot and the log fill a learner, then promotes the
// learner, and repeats. It checks each allocation against an exact history of the releases.
class SnapshotModel : public FlowEventSink {
 public:
  explicit SnapshotModel(uint64_t seed) : random_(seed) { owner_->StartOwning(now_); }

  void TransferOwnership() {
    for (int count = 0; count < 40; ++count) RunOperation();
    owner_->unsent_records.clear();
    std::unique_ptr<TestReplica> learner = MakeReplica();
    for (SnapshotScan scan(*owner_); !scan.IsFinished();) {
      while (random_.DrawBelow(3) != 0) RunOperation();
      owner_->AppendChunk(now_, scan, kMaxEncodedRecordSize + random_.DrawBelow(60));
      if (random_.DrawBelow(2) == 0) owner_->SendRecords(now_, *learner);
      learner->RunTimers(now_);
    }
    owner_->SendRecords(now_, *learner);
    owner_->CommitLog(now_);
    ASSERT_EQ(ListSessions(learner->table()), ListSessions(owner_->table()));
    owner_ = std::move(learner);
    owner_->StartOwning(now_, static_cast<Inheritance>(random_.DrawBelow(3)));
  }

  void ExpectEmptyAfterTimeouts() {
    for (int count = 0; count < 3; ++count) {
      owner_->RunTimers(now_ += 30s);
      owner_->CommitLog(now_);
    }
    const PortUsage usage = owner_->table().ports().GetUsage();
    EXPECT_EQ(usage.free_count - usage.restricted_count, usage.total_count);
    EXPECT_TRUE(owner_->table().ports().ListTenants().empty());
    EXPECT_GT(deleted_count_, usage.total_count);
  }

  int64_t ToUnixMilliseconds(Time time) const override { return time.time_since_epoch() / 1ms; }
  void ReportFlowEvent(Time /*now*/, const FlowEvent& event) override {
    deleted_count_ += event.is_owner && event.kind == FlowEvent::Kind::kDeleted;
  }
  void ReportCoverage(Time /*now*/, const Coverage& /*coverage*/) override {}

 private:
  using SessionMap = std::map<Endpoint, std::pair<FlowKey, int>>;

  static SessionMap ListSessions(const SessionTable& table) {
    SessionMap sessions;
    for (SessionId id = 0; id < table.GetIdLimit(); ++id) {
      const Session* session = table.GetSession(id);
      if (session == nullptr || session->status == SessionStatus::kDeleting) continue;
      EXPECT_EQ(table.FindByFlow(session->GetFlow()), session);
      EXPECT_EQ(table.FindByPublicEndpoint(session->GetPublicEndpoint()), session);
      sessions[session->GetPublicEndpoint()] = {session->GetFlow(),
                                                table.lifetimes().GetIdleTimeout(*session) / 1s};
    }
    return sessions;
  }

  std::unique_ptr<TestReplica> MakeReplica() {
    return std::make_unique<TestReplica>(kScanSettings, kPrefixLength, now_, this);
  }

  void RunOperation() {
    const uint64_t choice = random_.DrawBelow(40);
    if (choice < 22) {
      CreateOrChangeSession();
    } else if (choice < 28) {
      owner_->logger().HandleCommit(now_, random_.DrawBelow(2) == 0
                                              ? owner_->last_log_index
                                              : random_.DrawBelow(owner_->last_log_index + 1));
    } else {
      now_ += random_.DrawBelow(800) * 1ms;
      RecordBindings();
      owner_->RunTimers(now_);
    }
    RecordBindings();
  }

  void RecordBindings() {
    for (const auto& [endpoint, session] : ListSessions(owner_->table()))
      last_bound_times_[endpoint][session.first] = now_;
  }

  void CreateOrChangeSession() {
    const uint64_t number = random_.DrawBelow(36);
    const FlowKey flow =
        MakeExampleFlow(number, number % 2, {.port = static_cast<uint16_t>(number % 3)});
    if (Session* session = owner_->table().FindByFlow(flow)) {
      if (session->status != SessionStatus::kLive) return;
      if (random_.DrawBelow(2) == 0) return owner_->logger().Delete(now_, *session);
      return owner_->tracker().TrackPacket(
          now_, *session, packet::ParsePacket(packet::BuildPacket({})), Direction::kOutbound);
    }
    const Session* session = owner_->logger().Create(now_, flow, VmId{1}).session;
    if (session == nullptr) return;
    for (const auto& [other, time] : last_bound_times_[session->GetPublicEndpoint()]) {
      if (other == flow) continue;
      EXPECT_GE(now_ - time, other.remote == flow.remote ? kScanSettings.port_quarantine_same_remote
                                                         : kScanSettings.port_quarantine);
    }
  }

  Random random_;
  Time now_;
  std::unique_ptr<TestReplica> owner_ = MakeReplica();
  std::map<Endpoint, std::map<FlowKey, Time>> last_bound_times_;
  uint32_t deleted_count_ = 0;
};

TEST(SnapshotScanTest, ConcurrentSnapshotsPreserveSessionsAndQuarantines) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SnapshotModel model(seed);
    for (int count = 0; count < 20; ++count) model.TransferOwnership();
    model.ExpectEmptyAfterTimeouts();
  }
}

}  // namespace
}  // namespace shardnat::nat
