#include "shard/credit_issuer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

constexpr TenantId kTenant{1};
constexpr TenantId kQuietTenant{2};

class CreditIssuerTest : public testing::Test {
 protected:
  bool TrySendPacket(TenantId tenant, size_t size = 100) {
    if (!entry_.credits.TryTakeCredit(tenant)) return false;
    issuer_.QueuePacket(tenant, now_, std::vector<uint8_t>(size));
    return true;
  }
  // Each iteration lasts 1 ms, in which the tenant takes every credit that it can.
  // Returns the number of packets that the batches had.
  size_t RunFlood(Duration duration, InputState input_state) {
    size_t admitted_count = 0;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (int count = 0; count < 100 && TrySendPacket(kTenant);) ++count;
      admitted_count += TakeBatch(input_state).size();
    }
    return admitted_count;
  }
  std::vector<TenantId> TakeBatch(InputState input_state = InputState::kDrained) {
    std::vector<TenantId> tenants;
    for (const auto* packet : issuer_.TakeBatch(now_, input_state)) {
      tenants.push_back(packet->tenant);
    }
    return tenants;
  }

  Time now_{1000s};
  fastpath::AdmissionEntry entry_{};
  CreditIssuer issuer_{entry_, /*max_packet_age=*/900ms};
};

TEST_F(CreditIssuerTest, CreditsFollowTheTimeThatOtherInputLeaves) {
  // Every batch is full, so only the excess is refused. The worker itself refuses no more than the
  // tenant's initial credits exceed the batches of 400 ms.
  EXPECT_EQ(RunFlood(3s, InputState::kDrained), 3000 * 32);
  EXPECT_NEAR(entry_.credits.GetLimit(), 3200, 100);
  const uint64_t revoked_count = issuer_.total_refusal_count();
  EXPECT_LE(revoked_count, fastpath::AdmissionCredits::kMaxLimit / 2 - 400 * 32);
  EXPECT_EQ(RunFlood(3s, InputState::kBacklogged), 3000 * 8);
  EXPECT_NEAR(entry_.credits.GetLimit(), 800, 40);
  EXPECT_LT(now_ - issuer_.queue().GetEarliestArrival(), 60ms);
  EXPECT_EQ(issuer_.total_refusal_count(), revoked_count);
  while (!TakeBatch().empty()) {
  }
  EXPECT_EQ(entry_.credits.GetLimit(), fastpath::AdmissionCredits::kMaxLimit);
  EXPECT_EQ(entry_.credits.GetTakenCount(), 0);
}

TEST_F(CreditIssuerTest, BurstAfterAStallIsNotRefused) {
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(TrySendPacket(kTenant));
  TakeBatch();
  now_ += 200ms;
  TakeBatch();
  for (int count = 0; count < 2000; ++count) ASSERT_TRUE(TrySendPacket(kTenant)) << count;
  for (; !issuer_.queue().IsEmpty(); now_ += 500us) TakeBatch();
  EXPECT_EQ(issuer_.total_refusal_count(), 0);
}

TEST_F(CreditIssuerTest, LongBacklogIsNotRefusedWhileItsPacketsAreInTime) {
  for (int count = 0; count < 9000; ++count) ASSERT_TRUE(TrySendPacket(kTenant));
  for (const Time end_time = now_ + 3s; now_ < end_time; now_ += 1ms) {
    for (size_t count = TakeBatch().size(); count > 0; --count) ASSERT_TRUE(TrySendPacket(kTenant));
  }
  EXPECT_EQ(issuer_.total_refusal_count(), 0);
}

TEST_F(CreditIssuerTest, PacketThatHasWaitedTooLongIsRefused) {
  ASSERT_TRUE(TrySendPacket(kTenant));
  now_ += 700ms;
  EXPECT_THAT(TakeBatch(), testing::IsEmpty());
  EXPECT_EQ(issuer_.refusal_counts().at(kTenant), 1);
  EXPECT_EQ(entry_.credits.GetTakenCount(), 0);
}

TEST_F(CreditIssuerTest, PacketThatHasExpiredInAPauseIsNoRefusal) {
  ASSERT_TRUE(TrySendPacket(kTenant));
  now_ += 5s;
  EXPECT_THAT(TakeBatch(), testing::ElementsAre(kTenant));
  EXPECT_EQ(issuer_.total_refusal_count(), 0);
}

TEST_F(CreditIssuerTest, SlowWorkerAdmitsAgainAfterItsWholeQueueHasExpired) {
  const auto take_minimum_shares = [&] {
    for (uint32_t id = 1; id <= 30; ++id) {
      while (entry_.credits.GetHeldCount(TenantId{id}) < 16) TrySendPacket(TenantId{id});
    }
  };
  take_minimum_shares();
  now_ += 1s;
  int admitted_count = 0;
  for (int count = 0; count < 100; ++count, now_ += 100ms) {
    for (const auto* packet : issuer_.TakeBatch(now_, InputState::kBacklogged)) {
      admitted_count += int{now_ - packet->arrival_time < 900ms};
    }
    take_minimum_shares();
  }
  EXPECT_GT(admitted_count, 700);  // Of 8 in each batch.
}

TEST_F(CreditIssuerTest, SlowWorkerLeavesTheRefusalsToTheFastPath) {
  const auto run_slow_flood = [&] {
    for (int count = 0; count < 30; ++count, now_ += 100ms) {
      for (int sent_count = 0; sent_count < 400 && TrySendPacket(kTenant);) ++sent_count;
      TakeBatch(InputState::kBacklogged);
    }
  };
  run_slow_flood();
  const uint64_t revoked_count = issuer_.total_refusal_count();
  run_slow_flood();
  EXPECT_EQ(issuer_.total_refusal_count(), revoked_count);
}

TEST_F(CreditIssuerTest, QuietTenantWaitsForOneTurnBehindAFlood) {
  RunFlood(2s, InputState::kDrained);
  ASSERT_TRUE(TrySendPacket(kQuietTenant));
  EXPECT_EQ(TakeBatch(InputState::kBacklogged).at(1), kQuietTenant);
}

TEST_F(CreditIssuerTest, SuddenSlowdownRevokesTheCreditsOfAFloodButNotOfOtherTenants) {
  RunFlood(2s, InputState::kDrained);
  ASSERT_TRUE(TrySendPacket(kQuietTenant));
  now_ += 500ms;
  while (!issuer_.queue().IsEmpty()) TakeBatch(InputState::kBacklogged);
  EXPECT_GT(issuer_.refusal_counts().at(kTenant), 1000);
  EXPECT_FALSE(issuer_.refusal_counts().contains(kQuietTenant));
}

TEST_F(CreditIssuerTest, BorrowedCreditsReturnAtTheRateOfTheBatches) {
  entry_.credits.SetLimit(100);
  while (issuer_.TryBorrowCredit(now_, kTenant)) {
  }
  EXPECT_EQ(issuer_.total_refusal_count(), 1);
  EXPECT_THAT(TakeBatch(InputState::kBacklogged), testing::IsEmpty());
  EXPECT_EQ(entry_.credits.GetTakenCount(), 42);
  TakeBatch();
  EXPECT_EQ(entry_.credits.GetTakenCount(), 10);
  TakeBatch();
  EXPECT_EQ(entry_.credits.GetTakenCount(), 0);
}

TEST_F(CreditIssuerTest, LargePacketsStayInTheFastPathsQueue) {
  int count = 0;
  for (; issuer_.GetReadLimit() > 0; ++count) ASSERT_TRUE(TrySendPacket(kTenant, 4096));
  EXPECT_EQ(count, 2048);
  TakeBatch();
  EXPECT_GT(issuer_.GetReadLimit(), 0);
}

}  // namespace
}  // namespace shardnat::shard
