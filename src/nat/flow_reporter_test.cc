#include "nat/flow_reporter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

using enum FlowEvent::Kind;
using ::testing::ElementsAre;

// The buddy has applied the Delete of its only session, at position 2.
class AppliedDeleteTest : public ::testing::Test, FlowEventSink {
 protected:
  static constexpr Settings kSettings{.last_port = 1039};

  AppliedDeleteTest() {
    owner_.StartOwning(now_);
    Session& session = *owner_.logger().Create(now_, MakeExampleFlow(1), VmId{1}).session;
    ApplyLastRecord(1);
    owner_.CommitLog(now_);
    owner_.logger().Delete(session);
    ApplyLastRecord(2);
  }

  void ReportFlowEvent(Time /*now*/, const FlowEvent& event) override {
    kinds_.push_back(event.kind);
  }
  void ReportCoverage(Time /*now*/, const Coverage& /*coverage*/) override {}

  void ApplyLastRecord(uint64_t position) {
    ASSERT_TRUE(buddy_.applier().ApplyRecord(now_, owner_.unsent_records.back(), position).ok());
  }
  const std::vector<FlowEvent::Kind>& PollEvents() {
    buddy_.table().ReportSynchronized(now_, now_);
    return kinds_;
  }

  Time now_ = Time() + 1h;
  std::vector<FlowEvent::Kind> kinds_;
  TestReplica owner_{kSettings, 32, now_};
  TestReplica buddy_{kSettings, 32, now_, this};
};

TEST_F(AppliedDeleteTest, IsLoggedAtItsCommit) {
  buddy_.applier().CommitAppliedRecords(1);
  EXPECT_THAT(PollEvents(), ElementsAre(kCreated));
  buddy_.applier().CommitAppliedRecords(2);
  EXPECT_THAT(PollEvents(), ElementsAre(kCreated, kDeleted));
}

TEST_F(AppliedDeleteTest, IsLoggedAfterATakeover) {
  buddy_.StartOwning(now_, Inheritance::kRecent);
  EXPECT_THAT(PollEvents(), ElementsAre(kCreated, kDeleted));
}

TEST_F(AppliedDeleteTest, IsNotLoggedIfTheOwnerRevokesIt) {
  owner_.logger().RevokeUncommittedDeletes(now_);
  ApplyLastRecord(3);
  buddy_.applier().CommitAppliedRecords(3);
  EXPECT_THAT(PollEvents(), ElementsAre(kCreated, kActive));
}

}  // namespace
}  // namespace shardnat::nat
