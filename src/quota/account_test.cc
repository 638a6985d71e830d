#include "quota/account.h"

#include <gtest/gtest.h>

namespace shardnat::quota {
namespace {

// Otherwise the ledger could grant that quota to another slice.
TEST(AccountTest, ReportsTheQuotaOfARevivedSession) {
  Account account(TenantId{1}, /*epoch=*/1, /*cap=*/10, /*session_count=*/3);
  account.StartReport({.session_count = 3}, /*sequence=*/1);
  account.CoverSessions(4);
  ASSERT_TRUE(account.NeedsReport({.session_count = 4}));
  EXPECT_EQ(account.StartReport({.session_count = 4}, /*sequence=*/2).limit, 4);
}

}  // namespace
}  // namespace shardnat::quota
