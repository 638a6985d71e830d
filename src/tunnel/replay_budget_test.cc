#include "tunnel/replay_budget.h"

#include <gtest/gtest.h>

namespace shardnat::tunnel {
namespace {

constexpr int kDatagramsPerRound = 100;

// Sends one round in each millisecond, and returns for how many of them the copies were allowed.
int SendRounds(ReplayBudget& budget, Time& now, int round_count, bool requests_copies) {
  int allowed_count = 0;
  for (int round = 0; round < round_count; ++round) {
    budget.RecordDatagrams(now += 1ms, kDatagramsPerRound);
    if (requests_copies) allowed_count += budget.TryCharge(kDatagramsPerRound);
  }
  return allowed_count;
}

TEST(ReplayBudgetTest, CoversAnOutageButAddsLittleToALastingCongestion) {
  ReplayBudget budget;
  Time now{1000s};
  SendRounds(budget, now, 30'000, /*requests_copies=*/false);
  EXPECT_EQ(SendRounds(budget, now, 250, /*requests_copies=*/true), 250);
  EXPECT_LT(SendRounds(budget, now, 10'000, /*requests_copies=*/true), 400);
}

}  // namespace
}  // namespace shardnat::tunnel
