#include "shard/credit_issuer.h"

#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

constexpr TenantId kTenant{1};

class CreditIssuerTest : public testing::Test {
 protected:
  // Each iteration lasts 1 ms, in which the tenant takes every credit that it can.
  void RunFlood(Duration duration, InputState input_state) {
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (int count = 0; count < 100 && entry_.credits.TryTakeCredit(kTenant); ++count) {
        arrival_times_.push_back(now_);
      }
      ReadBatch(input_state);
    }
  }
  bool ReadBatch(InputState input_state = InputState::kDrained) {
    return issuer_.ReadBatch(now_, input_state, [&](size_t max_count) {
      size_t count = 0;
      for (; count < max_count && !arrival_times_.empty(); ++count, arrival_times_.pop_front()) {
        issuer_.RedeemCredit(kTenant, now_ - arrival_times_.front());
      }
      return count;
    });
  }

  Time now_{1000s};
  fastpath::AdmissionEntry entry_{};
  CreditIssuer issuer_{entry_};
  std::deque<Time> arrival_times_;
};

TEST_F(CreditIssuerTest, CreditsFollowTheTimeThatOtherInputLeaves) {
  RunFlood(3s, InputState::kDrained);
  EXPECT_NEAR(entry_.credits.GetLimit(), 3200, 100);
  RunFlood(3s, InputState::kBacklogged);
  EXPECT_NEAR(entry_.credits.GetLimit(), 400, 20);
  EXPECT_LT(now_ - arrival_times_.front(), 60ms);
  EXPECT_EQ(issuer_.total_refusal_count(), 0);
  while (ReadBatch()) {
  }
  EXPECT_EQ(entry_.credits.GetLimit(), fastpath::AdmissionCredits::kMaxLimit);
  EXPECT_EQ(entry_.credits.GetTakenCount(), 0);
}

TEST_F(CreditIssuerTest, PacketThatHasWaitedTooLongIsRefused) {
  ASSERT_TRUE(entry_.credits.TryTakeCredit(kTenant));
  EXPECT_FALSE(issuer_.RedeemCredit(kTenant, 700ms));
  EXPECT_EQ(issuer_.refusal_counts().at(kTenant), 1);
  EXPECT_EQ(entry_.credits.GetTakenCount(), 0);
}

TEST_F(CreditIssuerTest, SuddenSlowdownRevokesTheCreditsOfAFloodButNotOfOtherTenants) {
  constexpr TenantId kQuietTenant{2};
  RunFlood(2s, InputState::kDrained);
  ASSERT_TRUE(entry_.credits.TryTakeCredit(kQuietTenant));
  const Time arrival_time = now_;
  for (; !arrival_times_.empty(); now_ += 10ms) ReadBatch(InputState::kBacklogged);
  EXPECT_GT(issuer_.refusal_counts().at(kTenant), 1000);
  EXPECT_TRUE(issuer_.RedeemCredit(kQuietTenant, now_ - arrival_time));
}

TEST_F(CreditIssuerTest, BorrowedCreditsReturnAtTheRateOfTheBatches) {
  entry_.credits.SetLimit(100);
  while (issuer_.TryBorrowCredit(kTenant)) {
  }
  EXPECT_EQ(issuer_.total_refusal_count(), 1);
  EXPECT_TRUE(ReadBatch(InputState::kBacklogged));
  EXPECT_EQ(entry_.credits.GetTakenCount(), 46);
  EXPECT_TRUE(ReadBatch());
  EXPECT_FALSE(ReadBatch());
  EXPECT_EQ(entry_.credits.GetTakenCount(), 0);
}

}  // namespace
}  // namespace shardnat::shard
