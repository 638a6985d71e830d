#include "fastpath/admission_credits.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

namespace shardnat::fastpath {
namespace {

constexpr TenantId kFloodingTenant{1};

uint32_t TakeAllCredits(AdmissionCredits& credits, TenantId tenant) {
  uint32_t count = 0;
  while (credits.TryTakeCredit(tenant)) ++count;
  return count;
}

TEST(AdmissionCreditsTest, TenantHoldsNoMoreThanRemainFree) {
  AdmissionCredits credits{};
  credits.SetLimit(1000);
  EXPECT_EQ(TakeAllCredits(credits, kFloodingTenant), 500);
  EXPECT_EQ(TakeAllCredits(credits, TenantId{2}), 250);
  credits.ReturnCredit(TenantId{2});
  EXPECT_FALSE(credits.TryTakeCredit(kFloodingTenant));
  EXPECT_TRUE(credits.TryTakeCredit(TenantId{2}));
}

TEST(AdmissionCreditsTest, NoOtherTenantIsChargedForAFlood) {
  AdmissionCredits credits{};
  TakeAllCredits(credits, kFloodingTenant);
  credits.SetLimit(0);
  for (uint32_t id = 2; id < 1'000'000; ++id) {
    ASSERT_TRUE(credits.TryTakeCredit(TenantId{id})) << id;
    credits.ReturnCredit(TenantId{id});
  }
  EXPECT_EQ(TakeAllCredits(credits, TenantId{2}), AdmissionCredits::kMinTenantShare);
}

TEST(RefusalTallyTest, ConcurrentCountsAreCollectedOnceAndForTheRightTenant) {
  constexpr int kThreadCount = 4;
  constexpr uint32_t kTenantCount = 1000;
  RefusalTally tally{};
  std::vector<std::atomic<uint64_t>> expected_counts(kTenantCount);
  std::vector<uint64_t> counts(kTenantCount);
  const auto add_count = [&](TenantId tenant, uint32_t count) {
    counts.at(ToNumber(tenant)) += count;
  };
  std::atomic<int> running_count = kThreadCount;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (uint32_t step = 0; step < 200'000; ++step) {
        const uint32_t id = step % 2 == 0 ? 0 : step % kTenantCount;
        expected_counts[id] += tally.TryCountRefusal(TenantId{id}) ? 1 : 0;
      }
      --running_count;
    });
  }
  while (running_count > 0) tally.TakeRefusals(add_count);
  tally.TakeRefusals(add_count);
  EXPECT_GT(counts[0], 0);
  for (uint32_t id = 0; id < kTenantCount; ++id) EXPECT_EQ(counts[id], expected_counts[id]) << id;
}

}  // namespace
}  // namespace shardnat::fastpath
