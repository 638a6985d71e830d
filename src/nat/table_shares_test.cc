#include "nat/table_shares.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::nat {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

void AddSessions(TableShares& shares, TenantId tenant, int session_count) {
  for (int index = 0; index < session_count; ++index) shares.AddSession(tenant);
}

TEST(TableSharesTest, TenantIsOverItsShareFromAlphaTimesTheFreeSessions) {
  TableShares shares(/*max_session_count=*/1000);
  AddSessions(shares, TenantId{1}, 10 * TableShares::kAlpha);
  AddSessions(shares, TenantId{2}, 5 * TableShares::kAlpha);
  EXPECT_THAT(shares.ListTenantsOverShare(11), IsEmpty());
  EXPECT_THAT(shares.ListTenantsOverShare(10), ElementsAre(TenantId{1}));
  EXPECT_THAT(shares.ListTenantsOverShare(5), ElementsAre(TenantId{1}, TenantId{2}));
  shares.RemoveSession(TenantId{2});
  EXPECT_THAT(shares.ListTenantsOverShare(5), ElementsAre(TenantId{1}));
}

TEST(TableSharesTest, SmallTenantIsWithinItsShare) {
  TableShares shares(/*max_session_count=*/100 * TableShares::kMaxLargeTenantCount);
  AddSessions(shares, TenantId{1}, 101);
  EXPECT_THAT(shares.ListTenantsOverShare(1), ElementsAre(TenantId{1}));
  shares.RemoveSession(TenantId{1});
  EXPECT_THAT(shares.ListTenantsOverShare(1), IsEmpty());
}

TEST(TableSharesTest, ListIsBoundedInOverfullTables) {
  TableShares shares(/*max_session_count=*/100);
  for (uint32_t number = 1; number <= 300; ++number) shares.AddSession(TenantId{number});
  EXPECT_THAT(shares.ListTenantsOverShare(0), SizeIs(TableShares::kMaxLargeTenantCount));
}

}  // namespace
}  // namespace shardnat::nat
