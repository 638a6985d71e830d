#include "nat/detach_scan.h"

#include <gtest/gtest.h>

#include "nat/testing/test_replica.h"

namespace shardnat::nat {
namespace {

TEST(DetachScanTest, DetachEndsOnlyItsVmsSessionsWhileOthersChange) {
  constexpr uint32_t kSessionCount = 9'000;
  constexpr uint32_t kVmCount = 3;
  Time now;
  DetachHistory detaches;
  TestReplica owner({});
  owner.expiry().SetDetachHistory(detaches);
  owner.StartOwning(now);
  for (uint32_t index = 0; index < kSessionCount; ++index) {
    owner.logger().Create(now, MakeExampleFlow(index), VmId{index % kVmCount});
  }
  owner.CommitLog(now);
  owner.RunTimers(now += 1s);

  detaches.RecordDetach(now, VmId{0}, /*move_counter=*/0);
  detaches.Poll(now += DetachHistory::kDelay, [&](VmId vm) { owner.expiry().HandleDetach(vm); });
  owner.Poll(now);
  // The scan has stopped among these.
  for (uint32_t index = 0; index < 3'000; ++index) {
    Session* session = owner.table().FindByFlow(MakeExampleFlow(index));
    if (session->status == SessionStatus::kLive) owner.logger().Delete(now, *session);
  }
  for (int step = 0; step < 50; ++step) {
    owner.CommitLog(now);
    owner.RunTimers(now += 10ms);
  }
  for (uint32_t index = 3'000; index < kSessionCount; ++index) {
    ASSERT_EQ(owner.table().FindByFlow(MakeExampleFlow(index)) == nullptr, index % kVmCount == 0);
  }
}

}  // namespace
}  // namespace shardnat::nat
