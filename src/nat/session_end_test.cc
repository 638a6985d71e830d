// Ended sessions and connection numbers.

#include <gtest/gtest.h>

#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

class SessionEndTest : public testing::Test {
 protected:
  static constexpr Duration kLeaseDuration = 10s;
  static constexpr tunnel::ConnectionNumber kNumber = tunnel::ConnectionNumber::Make(7, 5);

  SessionEndTest() {
    flow_.protocol = packet::Protocol::kUdp;
    owner_->StartOwning(now_, Inheritance::kComplete, kLeaseDuration);
    owner_->logger().Create(now_, flow_, VmId{1});
    RunFor(1s);
  }

  void RunFor(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += kTickDuration) {
      owner_->RunTimers(now_);
      owner_->SendRecords(now_, *buddy_);
      owner_->CommitLog(now_);
    }
  }
  void CrashOwner() {
    owner_ = std::exchange(buddy_, std::make_unique<TestReplica>(Settings(), 32, now_));
    owner_->StartOwning(now_, Inheritance::kRecent, kLeaseDuration);
    owner_->SendSnapshot(now_, *buddy_);
  }
  void ReplaceBuddy() {
    owner_->table().lifetimes().SetStaleLease(now_, now_ + kLeaseDuration);
    owner_->logger().RevokeUncommittedDeletes(now_);
  }
  Session* FindSession() const { return owner_->table().FindByFlow(flow_); }
  TenantUsage GetUsage(const TestReplica& replica) const {
    return replica.table().ports().GetTenantUsage(flow_.tenant);
  }

  Time now_{100s};
  packet::FlowKey flow_ = MakeExampleFlow(1);
  std::unique_ptr<TestReplica> owner_ = std::make_unique<TestReplica>(Settings());
  std::unique_ptr<TestReplica> buddy_ = std::make_unique<TestReplica>(Settings());
};

TEST_F(SessionEndTest, SessionThatNoOtherReplicaMayTranslateIsDeletedAtOnce) {
  owner_->logger().EndSession(now_, *FindSession());
  RunFor(kTickDuration);
  EXPECT_EQ(GetUsage(*buddy_), (TenantUsage{.quarantined_count = 1}));
}

TEST_F(SessionEndTest, ReasonSurvivesTakeoversWhileThePortIsKept) {
  CrashOwner();
  owner_->logger().EndSession(now_, *FindSession(), EndReason::kDeleted);
  RunFor(1s);
  for (int count = 0; count < 2; ++count) {  // It arrives in the log, and then in a snapshot.
    CrashOwner();
    RunFor(1s);
    EXPECT_EQ(owner_->table().GetEndReason(*FindSession()), EndReason::kDeleted);
  }
}

TEST_F(SessionEndTest, InheritedSessionLeavesTheCapAndKeepsItsPortForTheLease) {
  CrashOwner();
  owner_->logger().EndSession(now_, *FindSession());
  RunFor(kLeaseDuration);
  for (const TestReplica* replica : {owner_.get(), buddy_.get()}) {
    EXPECT_EQ(GetUsage(*replica), (TenantUsage{.bound_count = 1, .retained_count = 1}));
  }
  RunFor(3 * kTickDuration);
  for (const TestReplica* replica : {owner_.get(), buddy_.get()}) {
    EXPECT_EQ(GetUsage(*replica), (TenantUsage{.quarantined_count = 1}));
  }
}

TEST_F(SessionEndTest, LaterTakeoversDoNotKeepAnEndedSession) {
  CrashOwner();
  owner_->logger().EndSession(now_, *FindSession());
  for (int count = 0; count < 3; ++count) {
    RunFor(3s);
    CrashOwner();
    ASSERT_EQ(GetStateName(*FindSession()), "ended");
  }
  RunFor(2s);
  EXPECT_EQ(FindSession(), nullptr);
}

TEST_F(SessionEndTest, RevivedSessionCountsAgainAndOutlivesTheLease) {
  CrashOwner();
  owner_->logger().EndSession(now_, *FindSession());
  RunFor(1s);
  owner_->logger().ReviveSession(now_, *FindSession(), kNumber);
  EXPECT_FALSE(FindSession()->HasCommittedFlow({kNumber}));
  RunFor(2 * kLeaseDuration);
  EXPECT_EQ(GetUsage(*buddy_), (TenantUsage{.bound_count = 1}));
  EXPECT_TRUE(FindSession()->HasCommittedFlow({kNumber}));
}

TEST_F(SessionEndTest, RevokedDeleteOfADetachedVmsSessionIsRepeatedAfterTheLease) {
  DetachHistory detaches;
  owner_->expiry().SetDetachHistory(detaches);
  detaches.RecordDetach(now_, VmId{1}, /*move_counter=*/0);
  RunFor(DetachHistory::kDelay);
  owner_->expiry().HandleDetach(VmId{1});
  owner_->RunTimers(now_);
  owner_->RunTimers(now_ += kTickDuration);
  ASSERT_EQ(FindSession()->status, SessionStatus::kDeleting);
  ReplaceBuddy();
  RunFor(kLeaseDuration);
  EXPECT_NE(FindSession(), nullptr);
  RunFor(3 * kTickDuration);
  EXPECT_EQ(FindSession(), nullptr);
}

TEST_F(SessionEndTest, NumberIsUsableOnlyOnceItsOwnRecordIsCommitted) {
  const auto next_number = tunnel::ConnectionNumber::Make(8, 1);
  owner_->logger().RaiseConnectionNumber(now_, *FindSession(), kNumber);
  const uint64_t first_index = owner_->last_log_index;
  owner_->logger().RaiseConnectionNumber(now_, *FindSession(), next_number);
  owner_->SendRecords(now_, *buddy_);
  owner_->logger().HandleCommit(now_, first_index);
  EXPECT_FALSE(FindSession()->HasCommittedFlow({next_number}));
  EXPECT_EQ(FindSession()->mode, SessionMode::kPassToWorker);
  EXPECT_FALSE(buddy_->table().FindByFlow(flow_)->HasCommittedFlow({next_number}));
  RunFor(2 * kTickDuration);
  CrashOwner();
  EXPECT_TRUE(buddy_->table().FindByFlow(flow_)->HasCommittedFlow({next_number}));
  EXPECT_FALSE(FindSession()->HasCommittedFlow({tunnel::ConnectionNumber::Make(8, 2)}));
}

}  // namespace
}  // namespace shardnat::nat
