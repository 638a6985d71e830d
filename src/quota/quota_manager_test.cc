#include "quota/quota_manager.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/random.h"
#include "quota/testing/fake_log.h"

namespace shardnat::quota {
namespace {

constexpr TenantId kTenant{7};
constexpr QuotaSettings kSettings;

constexpr uint32_t kSliceCapacity = 2'000'000;

SliceCapacities MakeCapacities(size_t slice_count) {
  SliceCapacities slices;
  while (slices.size() < slice_count) slices.emplace(SliceId(slices.size()), kSliceCapacity);
  return slices;
}

struct Envelope {
  SliceId source;
  SliceId destination;
  std::vector<uint8_t> bytes;
};

// One epoch of a slice, reduced to counts of sessions and waiting flows.
struct Owner : QuotaDelegate {
  Owner(SliceId slice, Epoch epoch, std::vector<Envelope>& network)
      : slice(slice),
        epoch(epoch),
        network(network),
        manager(slice, epoch, kSettings, log, *this) {}

  uint32_t GetSessionCount(TenantId id) const override { return id == kTenant ? session_count : 0; }
  uint32_t GetWaitingCount(TenantId id) const override {
    return has_flows_of_all_tenants ? 1 : id == kTenant ? waiting_count : 0;
  }
  void RequestMap(MapVersion) override {}
  Time GetBucketFullTime(TenantId) const override { return bucket_full_time; }
  void SetBucketFullTime(TenantId, Time time) override { bucket_full_time = time; }
  void SendQuotaMessage(SliceId destination, Bytes message) override {
    network.push_back({slice, destination, {message.begin(), message.end()}});
  }
  void RetryAdmission(Time now, TenantId) override {
    while (waiting_count > 0) {
      const Verdict verdict = manager.CheckNewFlow(now, kTenant);
      if (verdict == Verdict::kNeedsGrant || verdict == Verdict::kNeedsRateToken) break;
      --waiting_count;
      ++(verdict == Verdict::kAllowed ? session_count : refused_count);
      if (verdict == Verdict::kAllowed) manager.RecordNewSession(now, kTenant);
    }
    manager.RecordWaitingCountChange(kTenant);
  }

  void CloseFlows(uint32_t count) {
    for (; count > 0 && session_count > 0; --count) {
      --session_count;
      manager.RecordEndedSession(kTenant);
    }
  }

  SliceId slice;
  Epoch epoch;
  std::vector<Envelope>& network;
  FakeLog log;
  QuotaManager manager;
  Time bucket_full_time = Time::min();
  uint32_t session_count = 0;
  uint32_t waiting_count = 0;
  uint32_t refused_count = 0;
  bool has_flows_of_all_tenants = false;  // One each, which waits and is never admitted.
};

class Cluster {
 public:
  explicit Cluster(int slice_count, uint64_t seed = 0) : random_(seed) {
    for (int index = 0; index < slice_count; ++index) AddSlice();
  }

  Owner& GetOwner(size_t index) { return owners_[slices_[index % slices_.size()]].back(); }
  size_t GetLedgerIndex() const { return ToNumber(LedgerRing(slices_).FindLedgerSlice(kTenant)); }
  size_t GetMessageCount() const { return message_count_; }
  uint32_t GetTotal(uint32_t Owner::*count) const {
    uint32_t total = 0;
    for (const auto& [slice, epochs] : owners_) total += epochs.back().*count;
    return total;
  }

  void AddSlice() {
    const auto slice = static_cast<SliceId>(slices_.size());
    slices_.push_back(slice);
    owners_[slice].emplace_back(slice, 1, network_).manager.SetLimits(limits_);
    for (auto& [id, epochs] : owners_) {
      epochs.back().manager.SetMap(slices_.size(), MakeCapacities(slices_.size()));
    }
  }

  void SetLimits(Limits limits) { SetAllLimits({{kTenant, limits}}); }
  void SetAllLimits(LimitsByTenant limits) {
    limits_ = std::move(limits);
    for (auto& [id, epochs] : owners_) epochs.back().manager.SetLimits(limits_);
    RunFor(100ms);
  }

  // The deposed owner keeps running, but commits nothing.
  Owner& DeposeOwner(size_t index) {
    Owner& deposed = GetOwner(index);
    Owner& next = owners_[deposed.slice].emplace_back(deposed.slice, deposed.epoch + 1, network_);
    next.session_count = deposed.session_count;
    next.bucket_full_time = deposed.bucket_full_time;
    next.manager.SetMap(slices_.size(), MakeCapacities(slices_.size()));
    next.manager.SetLimits(limits_);
    return deposed;
  }

  void OpenFlows(size_t index, uint32_t count) {
    GetOwner(index).waiting_count += count;
    GetOwner(index).RetryAdmission(now_, kTenant);
  }

  void RunFor(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      for (const Envelope& envelope : std::exchange(network_, {})) DeliverMessage(envelope);
      for (auto& [slice, epochs] : owners_) {
        FakeLog& log = epochs.back().log;
        if (log.has_buddy) log.commit_index = log.last_index;
        for (Owner& owner : epochs) owner.manager.Poll(now_);
      }
    }
  }

  // Messages are lost, duplicated, delayed, and routed to deposed owners.
  bool is_network_faulty = false;
  std::optional<SliceId> unreachable_slice;

 private:
  void DeliverMessage(const Envelope& envelope) {
    ++message_count_;
    if (envelope.destination == unreachable_slice || envelope.source == unreachable_slice) return;
    std::deque<Owner>& epochs = owners_[envelope.destination];
    size_t index = epochs.size() - 1;
    if (is_network_faulty) {
      if (random_.DrawBelow(3) == 0) network_.push_back(envelope);
      if (random_.DrawBelow(4) == 0) return;
      if (index > 0 && random_.DrawBelow(2) == 0) --index;
    }
    EXPECT_TRUE(epochs[index].manager.HandleMessage(now_, envelope.source, envelope.bytes));
  }

  Random random_;
  Time now_;
  LimitsByTenant limits_;
  std::vector<SliceId> slices_;
  std::vector<Envelope> network_;
  std::map<SliceId, std::deque<Owner>> owners_;
  size_t message_count_ = 0;
};

class SessionCapTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Caps, SessionCapTest, testing::Values(0, 1, 10, 100, 1'000'000));

TEST_P(SessionCapTest, AdmitsExactlyTheCapAcrossSlices) {
  Cluster cluster(8);
  cluster.SetLimits({.session_cap = GetParam()});
  cluster.OpenFlows(1, GetParam() / 3);
  cluster.OpenFlows(2, GetParam() - GetParam() / 3);
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), GetParam());

  cluster.OpenFlows(3, 1);
  cluster.RunFor(10ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), GetParam());
  EXPECT_EQ(cluster.GetTotal(&Owner::refused_count), 1);
}

TEST(QuotaManagerTest, QuotaOfEndedSessionMovesToAnotherSlice) {
  Cluster cluster(4);
  cluster.SetLimits({.session_cap = 10});
  cluster.OpenFlows(0, 10);
  cluster.RunFor(50ms);
  cluster.GetOwner(0).CloseFlows(1);
  cluster.RunFor(50ms);
  cluster.OpenFlows(1, 2);
  cluster.RunFor(50ms);
  EXPECT_EQ(cluster.GetOwner(1).session_count, 1);
  EXPECT_EQ(cluster.GetOwner(1).refused_count, 1);
}

TEST(QuotaManagerTest, TenantFarBelowCapNeedsNoMessage) {
  Cluster cluster(8);
  cluster.SetLimits({.session_cap = 1'000'000});
  const size_t message_count = cluster.GetMessageCount();
  for (size_t index = 0; index < 8; ++index) cluster.OpenFlows(index, 1000);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 8000);
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetMessageCount(), message_count);
}

TEST(QuotaManagerTest, FirstOrLoweredCapCountsExistingSessions) {
  for (const Limits initial_limits : {Limits{}, Limits{.session_cap = 100'000}}) {
    Cluster cluster(4);
    cluster.SetLimits(initial_limits);
    cluster.OpenFlows(0, 8);
    cluster.OpenFlows(1, 8);
    cluster.SetLimits({.session_cap = 10});
    cluster.GetOwner(0).CloseFlows(1);
    cluster.OpenFlows(0, 1);
    cluster.RunFor(50ms);
    EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 15);

    cluster.GetOwner(1).CloseFlows(8);
    cluster.RunFor(50ms);
    cluster.OpenFlows(2, 5);
    cluster.RunFor(50ms);
    EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 10);
  }
}

TEST(QuotaManagerTest, NewOwnerEnforcesLimitsAndRepeatsNothingWithoutABuddy) {
  std::vector<Envelope> network;
  Owner owner(SliceId{0}, 2, network);
  owner.log.has_buddy = false;
  owner.session_count = 10;
  owner.manager.SetMap(1, MakeCapacities(2));
  owner.manager.SetLimits({{kTenant, {.session_cap = 10}}});
  EXPECT_EQ(owner.manager.CheckNewFlow(Time(), kTenant), Verdict::kNeedsGrant);
  EXPECT_EQ(owner.manager.CheckNewFlow(Time(), TenantId{8}), Verdict::kAllowed);
  EXPECT_EQ(owner.manager.Poll(Time()), Time());
  EXPECT_EQ(owner.manager.CheckNewFlow(Time(), kTenant), Verdict::kCapReached);
  for (Time now; now < Time(1s); now += 1ms) owner.manager.Poll(now);
  EXPECT_LE(network.size(), 2);  // At most a ledger's first Grants.
}

TEST(QuotaManagerTest, NewOwnerNeedsOneRoundTripForAGrantOnceItHasABuddy) {
  for (const size_t offset : {0, 1}) {
    Cluster cluster(4);
    cluster.SetLimits({.session_cap = 3200});
    const size_t index = cluster.GetLedgerIndex() + offset;
    cluster.DeposeOwner(index);
    cluster.GetOwner(index).log.has_buddy = false;
    cluster.OpenFlows(index, 10);
    cluster.RunFor(10ms);
    EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 0);
    cluster.GetOwner(index).log.has_buddy = true;
    cluster.RunFor(3ms);
    EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 10) << offset;
  }
}

TEST(QuotaManagerTest, NewLedgerGrantsNothingThatASilentSliceMayHold) {
  Cluster cluster(4);
  cluster.SetLimits({.session_cap = 10});
  const size_t ledger_index = cluster.GetLedgerIndex();
  cluster.OpenFlows(ledger_index + 1, 9);
  cluster.RunFor(50ms);
  cluster.unreachable_slice = cluster.GetOwner(ledger_index + 1).slice;
  cluster.DeposeOwner(ledger_index);
  cluster.OpenFlows(ledger_index + 2, 5);
  cluster.RunFor(200ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::waiting_count), 5);

  cluster.unreachable_slice.reset();
  cluster.RunFor(200ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 10);
  EXPECT_EQ(cluster.GetTotal(&Owner::refused_count), 4);
}

TEST(QuotaManagerTest, NewLedgerKeepsAndMovesStandingGrantsWhileASliceIsSilent) {
  Cluster cluster(4);
  cluster.SetLimits({.session_cap = 3200});  // Each slice has a block of 100.
  const size_t ledger_index = cluster.GetLedgerIndex();
  cluster.unreachable_slice = cluster.GetOwner(ledger_index + 1).slice;
  cluster.DeposeOwner(ledger_index);
  cluster.RunFor(1s);
  cluster.OpenFlows(ledger_index + 2, 20);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 20);

  cluster.OpenFlows(ledger_index, 200);
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 200);
  EXPECT_EQ(cluster.GetTotal(&Owner::refused_count), 0);
}

TEST(QuotaManagerTest, FirstLedgerGrantsWhatExceedsTheCapacityOfASilentSlice) {
  Cluster cluster(4);
  const size_t ledger_index = cluster.GetLedgerIndex();
  cluster.unreachable_slice = cluster.GetOwner(ledger_index + 1).slice;
  cluster.SetLimits({.session_cap = kSliceCapacity + 50});
  cluster.OpenFlows(ledger_index + 2, 60);
  cluster.RunFor(500ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 50);
}

TEST(QuotaManagerTest, WaitingFlowFarBelowItsCapDoesNotWaitForASilentSlice) {
  Cluster cluster(4);
  cluster.SetLimits({.session_cap = 2 * kSliceCapacity});
  const size_t ledger_index = cluster.GetLedgerIndex();
  cluster.unreachable_slice = cluster.GetOwner(ledger_index + 1).slice;
  cluster.DeposeOwner(ledger_index);
  cluster.OpenFlows(ledger_index, 10);
  cluster.RunFor(20ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 10);
}

TEST(QuotaManagerTest, CapHoldsWhileLedgersRestartAndSlicesAreSilent) {
  constexpr uint32_t kCap = 1000;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    Cluster cluster(4, seed);
    cluster.SetLimits({.session_cap = kCap});
    cluster.is_network_faulty = true;
    for (int step = 0; step < 60; ++step) {
      if (random.DrawBelow(6) == 0) cluster.unreachable_slice = SliceId(random.DrawBelow(6));
      if (random.DrawBelow(6) == 0) cluster.DeposeOwner(cluster.GetLedgerIndex());
      cluster.GetOwner(random()).CloseFlows(random.DrawBelow(kCap));
      const size_t slice_index = random();
      cluster.OpenFlows(slice_index, random.DrawBelow(kCap / 2));
      cluster.RunFor(1ms * random.DrawBelow(200));
      ASSERT_LE(cluster.GetTotal(&Owner::session_count), kCap) << "seed " << seed;
    }
  }
}

TEST(QuotaManagerTest, CapHoldsUnderRandomFaultsAndIsReachedAfterwards) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const uint32_t cap = seed % 2 == 0 ? 10 : 200;
    Cluster cluster(2, seed);
    cluster.SetLimits({.session_cap = cap});
    cluster.is_network_faulty = true;
    for (int step = 0; step < 200; ++step) {
      const uint64_t choice = random.DrawBelow(100);
      if (choice < 50) {
        const size_t slice_index = random();
        cluster.OpenFlows(slice_index, random.DrawBelow(cap / 3));
      } else if (choice < 90) {
        cluster.GetOwner(random()).CloseFlows(random.DrawBelow(cap / 2));
      } else if (choice < 99) {
        cluster.DeposeOwner(random());
      } else {
        cluster.AddSlice();
      }
      cluster.RunFor(1ms * (1 + random.DrawBelow(20)));
      ASSERT_LE(cluster.GetTotal(&Owner::session_count), cap) << "seed " << seed;
    }
    cluster.is_network_faulty = false;
    cluster.RunFor(200ms);
    cluster.OpenFlows(random(), cap);
    cluster.RunFor(100ms);
    ASSERT_EQ(cluster.GetTotal(&Owner::session_count), cap) << "seed " << seed;
    ASSERT_EQ(cluster.GetTotal(&Owner::waiting_count), 0) << "seed " << seed;
  }
}

TEST(QuotaManagerTest, ManyLimitsTakeSeveralPollsAndAdmitNothingMeanwhile) {
  constexpr TenantId kLastTenant{5000};
  LimitsByTenant limits;
  for (uint32_t id = 1; id <= ToNumber(kLastTenant); ++id) {
    limits[TenantId{id}] = {.session_cap = 0};
  }
  std::vector<Envelope> network;
  Owner owner(SliceId{1}, 2, network);
  owner.manager.SetMap(1, MakeCapacities(2));
  owner.manager.SetLimits(limits);
  int poll_count = 0;
  for (; poll_count < 100; ++poll_count) {
    if (owner.manager.CheckNewFlow(Time(), kLastTenant) != Verdict::kNeedsGrant) break;
    EXPECT_EQ(owner.manager.Poll(Time()), Time());
  }
  EXPECT_GT(poll_count, 10);
  EXPECT_EQ(owner.manager.CheckNewFlow(Time(), kLastTenant), Verdict::kCapReached);
}

TEST(QuotaManagerTest, TrafficOfAnUnansweredOwnerIsBoundedAtFullScale) {
  LimitsByTenant limits;
  for (uint32_t id = 1; id <= 2720; ++id) limits[TenantId{id}] = {.session_cap = 1'000'000};
  std::vector<Envelope> network;
  Owner owner(SliceId{1}, 2, network);
  owner.manager.SetMap(1, MakeCapacities(256));
  owner.manager.SetLimits(limits);
  for (Time now; now < Time(10s); now += 1ms) owner.manager.Poll(now);

  size_t byte_count = 0;
  for (const Envelope& envelope : network) byte_count += envelope.bytes.size();
  EXPECT_LT(network.size(), 12'000);
  EXPECT_LT(byte_count, 750'000);
}

LimitsByTenant MakeCaps(uint32_t tenant_count) {
  LimitsByTenant limits;
  for (uint32_t id = 1; id <= tenant_count; ++id) limits[TenantId{id}] = {.session_cap = 3200};
  return limits;
}

TEST(QuotaManagerTest, NewOwnerOfManyTenantsSendsFewMessagesAndSpreadsThemOverTime) {
  Cluster cluster(16);
  cluster.SetAllLimits(MakeCaps(5000));
  cluster.RunFor(7s);
  const size_t initial_count = cluster.GetMessageCount();
  cluster.DeposeOwner(0);
  cluster.RunFor(200ms);
  EXPECT_LT(cluster.GetMessageCount() - initial_count, 300);
  cluster.RunFor(7s);
  EXPECT_LT(cluster.GetMessageCount() - initial_count, 5000);
  for (const auto& [id, limits] : MakeCaps(5000)) {
    ASSERT_EQ(cluster.GetOwner(0).manager.CheckNewFlow(Time(), id), Verdict::kAllowed);
  }
}

TEST(QuotaManagerTest, AddedSliceGetsTheGrantsOfManyTenantsAtItsOwnPace) {
  Cluster cluster(16);
  cluster.SetAllLimits(MakeCaps(5000));
  cluster.RunFor(7s);
  const size_t initial_count = cluster.GetMessageCount();
  cluster.AddSlice();
  cluster.RunFor(200ms);
  EXPECT_LT(cluster.GetMessageCount() - initial_count, 300);
  cluster.RunFor(7s);
  for (const auto& [id, limits] : MakeCaps(5000)) {
    ASSERT_EQ(cluster.GetOwner(16).manager.CheckNewFlow(Time(), id), Verdict::kAllowed);
  }
}

TEST(QuotaManagerTest, LedgerAmongManyProceedsWithoutASilentSliceInTime) {
  Cluster cluster(4);
  cluster.SetAllLimits(MakeCaps(5000));
  cluster.RunFor(7s);
  const size_t ledger_index = cluster.GetLedgerIndex();
  cluster.unreachable_slice = cluster.GetOwner(ledger_index + 1).slice;
  cluster.DeposeOwner(ledger_index);
  cluster.OpenFlows(ledger_index, 10);
  cluster.RunFor(300ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 10);
}

TEST(QuotaManagerTest, LostReportsOfManyWaitingTenantsAreRepeatedTogether) {
  Cluster cluster(4);
  const LimitsByTenant limits = MakeCaps(1000);
  cluster.SetAllLimits(limits);
  cluster.RunFor(2s);
  cluster.DeposeOwner(0);
  Owner& owner = cluster.GetOwner(0);
  cluster.unreachable_slice = owner.slice;
  owner.has_flows_of_all_tenants = true;
  for (const auto& [id, unused] : limits) owner.manager.RecordWaitingCountChange(id);
  cluster.RunFor(10ms);
  cluster.unreachable_slice.reset();
  cluster.RunFor(50ms);
  for (const auto& [id, unused] : limits) {
    ASSERT_EQ(owner.manager.CheckNewFlow(Time(), id), Verdict::kAllowed) << ToNumber(id);
  }
}

TEST(QuotaManagerTest, RateLimitIsClusterWideForAnySpreadOverSlices) {
  for (const int used_slice_count : {1, 16}) {
    Cluster cluster(16);
    cluster.SetLimits({.new_flows_per_second = 100});
    for (int index = 0; index < 10'000; ++index) {
      cluster.OpenFlows(index % used_slice_count, 1);
      cluster.RunFor(1ms);
    }
    EXPECT_NEAR(cluster.GetTotal(&Owner::session_count), 1100, 20);
  }
}

TEST(QuotaManagerTest, FlowsBelowTheRateLimitAreAdmitted) {
  Cluster cluster(16);
  cluster.SetLimits({.new_flows_per_second = 100});
  for (int index = 0; index < 500; ++index) {
    cluster.OpenFlows(index * index, 1);
    cluster.RunFor(11ms);
  }
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 500);
}

TEST(QuotaManagerTest, BurstOverManySlicesGetsOneSecondOfTheRateAndLeavesNoDebt) {
  Cluster cluster(16);
  cluster.SetLimits({.new_flows_per_second = 10});
  for (int index = 0; index < 16; ++index) cluster.OpenFlows(index, 25);
  cluster.RunFor(50ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 10);
  EXPECT_EQ(cluster.GetTotal(&Owner::refused_count), 390);
  for (int index = 0; index < 32; ++index) {
    cluster.RunFor(200ms);
    cluster.OpenFlows(index, 1);
  }
  cluster.RunFor(10ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::refused_count), 390);
  EXPECT_EQ(cluster.GetTotal(&Owner::waiting_count), 0);
}

TEST(QuotaManagerTest, NewOwnerOfTheLedgerAdmitsNoSecondBurst) {
  Cluster cluster(4);
  cluster.SetLimits({.new_flows_per_second = 10});
  for (int count = 0; count < 2; ++count) {
    cluster.OpenFlows(cluster.GetLedgerIndex() + 1 + count, 25);
    cluster.RunFor(20ms);
    cluster.DeposeOwner(cluster.GetLedgerIndex());
    cluster.RunFor(200ms);
  }
  EXPECT_LE(cluster.GetTotal(&Owner::session_count), 13);
}

TEST(QuotaManagerTest, LedgerThatMovesToAnotherSliceAdmitsNoSecondBurst) {
  Cluster cluster(2);
  cluster.SetLimits({.new_flows_per_second = 10});
  cluster.OpenFlows(0, 25);
  cluster.RunFor(20ms);
  const size_t ledger_index = cluster.GetLedgerIndex();
  while (cluster.GetLedgerIndex() == ledger_index) cluster.AddSlice();
  cluster.OpenFlows(1, 25);
  cluster.RunFor(20ms);
  EXPECT_LE(cluster.GetTotal(&Owner::session_count), 11);
}

TEST(QuotaManagerTest, MovedLedgerHasExactlyTheRemainingTokensAfterALostMessage) {
  Cluster cluster(2);
  cluster.SetLimits({.new_flows_per_second = 10});
  for (const size_t index : {0, 1}) cluster.OpenFlows(index, 2);
  cluster.RunFor(10ms);
  const size_t ledger_index = cluster.GetLedgerIndex();
  while (cluster.GetLedgerIndex() == ledger_index) cluster.AddSlice();
  cluster.unreachable_slice = SliceId(cluster.GetLedgerIndex());
  cluster.RunFor(10ms);
  cluster.unreachable_slice.reset();
  cluster.RunFor(20ms);
  cluster.OpenFlows(2, 25);
  cluster.RunFor(20ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 10);
}

TEST(QuotaManagerTest, SlowLogSpacesTheRetransmissionsOfAReport) {
  for (const auto& [round_trip_time, expected_count] : {std::pair(1ms, 48), std::pair(100ms, 6)}) {
    Cluster cluster(2);
    cluster.SetLimits({.session_cap = 100'000});
    const size_t index = cluster.GetLedgerIndex() + 1;
    cluster.unreachable_slice = SliceId(cluster.GetLedgerIndex());
    cluster.GetOwner(index).log.round_trip_time = round_trip_time;
    const size_t initial_count = cluster.GetMessageCount();
    cluster.OpenFlows(index, 90'000);
    cluster.RunFor(1200ms);
    EXPECT_EQ(cluster.GetMessageCount() - initial_count, expected_count);
  }
}

TEST(QuotaManagerTest, BurstOnOneSliceGetsTheWholeBucket) {
  Cluster cluster(16);
  cluster.SetLimits({.new_flows_per_second = 100});
  cluster.OpenFlows(3, 100);
  cluster.RunFor(50ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 100);
}

TEST(QuotaManagerTest, LedgerThatLearnsOfAHigherRateLastLeavesNoDebt) {
  Cluster cluster(4);
  cluster.SetLimits({.new_flows_per_second = 1});
  const size_t index = cluster.GetLedgerIndex() + 1;
  const Limits raised_limits{.new_flows_per_second = 100'000};
  cluster.GetOwner(index).manager.SetLimits({{kTenant, raised_limits}});
  cluster.OpenFlows(index, 1000);
  cluster.RunFor(20ms);
  cluster.SetLimits(raised_limits);
  const uint32_t refused_count = cluster.GetTotal(&Owner::refused_count);
  cluster.OpenFlows(index, 1000);
  cluster.RunFor(50ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::refused_count), refused_count);
  EXPECT_EQ(cluster.GetTotal(&Owner::waiting_count), 0);
}

TEST(QuotaManagerTest, UnusedRateTokenReturnsToTheLedger) {
  Cluster cluster(4);
  cluster.SetLimits({.new_flows_per_second = 1});
  cluster.OpenFlows(0, 1);
  cluster.RunFor(1ms);
  cluster.GetOwner(0).waiting_count = 0;  // As for a flow that is referred to slice 1.
  cluster.RunFor(10ms);
  cluster.OpenFlows(1, 1);
  cluster.RunFor(10ms);
  EXPECT_EQ(cluster.GetOwner(1).session_count, 1);
}

TEST(QuotaManagerTest, RateLimitIsClusterWideWhileTheLedgerIsSilent) {
  for (const int used_slice_count : {1, 4, 15}) {
    Cluster cluster(16);
    cluster.SetLimits({.new_flows_per_second = 100});
    const auto count_admissions = [&] {
      const uint32_t previous_count = cluster.GetTotal(&Owner::session_count);
      for (int index = 0; index < 10'000; ++index) {
        cluster.OpenFlows(cluster.GetLedgerIndex() + 1 + index % used_slice_count, 1);
        cluster.RunFor(1ms);
      }
      return cluster.GetTotal(&Owner::session_count) - previous_count;
    };
    count_admissions();
    cluster.unreachable_slice = SliceId(cluster.GetLedgerIndex());
    const uint32_t count = count_admissions();
    EXPECT_GT(count, 900) << used_slice_count;
    EXPECT_LT(count, 1300) << used_slice_count;
  }
}

TEST(QuotaManagerTest, BurstAboveTheShareWaitsForASilentLedger) {
  Cluster cluster(4);
  cluster.SetLimits({.new_flows_per_second = 100});
  cluster.unreachable_slice = SliceId(cluster.GetLedgerIndex());
  cluster.OpenFlows(cluster.GetLedgerIndex() + 1, 80);
  cluster.RunFor(410ms);
  EXPECT_NEAR(cluster.GetTotal(&Owner::session_count), 10, 1);
  cluster.unreachable_slice.reset();
  cluster.RunFor(100ms);
  EXPECT_EQ(cluster.GetTotal(&Owner::session_count), 80);
}

}  // namespace
}  // namespace shardnat::quota
