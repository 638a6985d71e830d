// A tenant's new-flow rate holds while the slice with its ledger changes its owner.

#include <algorithm>

#include "quota/ledger_ring.h"
#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

class RateLimitTest : public testing::Test {
 protected:
  static constexpr int kRate = 100;
  static constexpr std::array kSlices{SliceId{0}, SliceId{1}, SliceId{2}, SliceId{3}};

  RateLimitTest() {
    sim_.administrator().SetTenantSettings(TenantId{1}, {.new_flow_rate = kRate});
    sim_.RunFor(1s);
    start_time_ = sim_.now();
    ExpectBurstToGetTheAvailableTokens();
  }

  void ExpectBurstToGetTheAvailableTokens() {
    const auto get_token_count = [&] { return kRate + kRate * (sim_.now() - start_time_) / 1s; };
    const int64_t min_count = get_token_count() - 1;
    // A slice that has not used the tenant's tokens has a full bucket of its own.
    const FlowSpec spec =
        sim_.PlaceOnSlice({sim_.GetVm(), packet::Protocol::kUdp}, kSlices.at(burst_count_++));
    for (int index = 0; index < kRate; ++index) sim_.traffic().OpenFlow(spec);
    sim_.RunFor(20ms);
    const int64_t count = std::ranges::count_if(
        sim_.traffic().flows(), [](const Flow& flow) { return flow.public_endpoint.has_value(); });
    EXPECT_GE(count, min_count);
    EXPECT_LE(count, get_token_count());
  }

  // A second change must fit in the time in which the bucket refills.
  void WaitForSuccessor(Node owner) {
    ASSERT_TRUE(sim_.RunUntil(
        [&] {
          const Node successor = sim_.GetOwner(ledger_);
          return successor != owner &&
                 sim_.cluster().GetReplicaStatus(successor, ledger_)->protection ==
                     replication::Protection::kProtected;
        },
        300ms));
    sim_.RunFor(10ms);
  }

  Scenario sim_;
  const SliceId ledger_ = quota::LedgerRing(kSlices).FindLedgerSlice(TenantId{1});
  Time start_time_;
  size_t burst_count_ = 0;
};

// The third owner has its table from a snapshot.
TEST_F(RateLimitTest, TwoHandoffsNeitherAddNorLoseTokens) {
  for (int count = 0; count < 2; ++count) {
    const Node owner = sim_.GetOwner(ledger_);
    ASSERT_TRUE(sim_.administrator().EvacuateShard(owner).ok());
    WaitForSuccessor(owner);
  }
  ExpectBurstToGetTheAvailableTokens();
}

TEST_F(RateLimitTest, TakeoverNeitherAddsNorLosesTokens) {
  const Node owner = sim_.GetOwner(ledger_);
  sim_.cluster().CrashNode(owner);
  WaitForSuccessor(owner);
  ExpectBurstToGetTheAvailableTokens();
}

}  // namespace
}  // namespace shardnat::sim
