#include "store/address_actions.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "store/address_queries.h"
#include "store/queries.h"
#include "store/testing/test_store.h"

namespace shardnat::store {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class AddressActionsTest : public ::testing::Test, protected TestStore {
 protected:
  static constexpr std::array kShards = {ShardId{0}, ShardId{1}, ShardId{2}};
  static constexpr TenantId kFirst{1};
  static constexpr TenantId kSecond{2};

  AddressActionsTest() {
    for (const ShardId shard : kShards) AddShard(ToNumber(shard));
  }

  absl::StatusOr<Transaction> PlanAddition(std::string_view prefix,
                                           SliceKind kind = SliceKind::kDedicatedGroup) {
    return PlanAddressAddition(state(), *ParseIpv4Prefix(prefix), kind, kShards);
  }
  void AddAddresses(std::string_view prefix, SliceKind kind = SliceKind::kDedicatedGroup) {
    Apply(PlanAddition(prefix, kind));
    Apply(PlanAddressActivation(state(), *ParseIpv4Prefix(prefix)));
  }
  std::vector<Ipv4Address> Allocate(TenantId tenant, size_t total_count) {
    Apply(PlanAllocation(state(), tenant, total_count, ++now_us_));
    return ListAllocatedAddresses(state(), tenant);
  }
  void ReleaseAndConfirm(TenantId tenant, Ipv4Address address) {
    Apply(PlanAddressRelease(state(), tenant, address, ++now_us_));
    Apply(PlanEmptyAddress(GetAddressRecord(state(), address)));
  }
  std::string_view GetState(Ipv4Address address) const {
    return GetName(GetAddressState(state(), *FindSliceOfAddress(state(), address),
                                   GetAddressRecord(state(), address)));
  }
  std::vector<DedicatedAddress> GetUsable(TenantId tenant) const {
    return state().tenants.Find(tenant)->addresses.usable;
  }
  size_t CountGroups() const {
    return std::ranges::count_if(state().slices,
                                 [](const auto& entry) { return entry.second.IsGroup(); });
  }

  uint64_t now_us_ = 1000;
};

TEST_F(AddressActionsTest, GroupCountDoesNotGrowWithTheAdditions) {
  for (int index = 0; index < 20; ++index) AddAddresses(fmt::format("198.19.{}.0/26", index));
  EXPECT_EQ(CountGroups(), 3);
  size_t free_count = 0;
  VisitAddresses(state(), [&](Ipv4Address address, const SliceRecord& slice) {
    EXPECT_EQ(FindSliceOfAddress(state(), address), &slice);
    free_count += GetState(address) == "free" ? 1 : 0;
  });
  EXPECT_EQ(free_count, 20 * 64);
  EXPECT_THAT(PlanAddition("198.19.3.0/26")->writes, IsEmpty());
  EXPECT_THAT(GetNativeSlices(state(), ShardId{0}), SizeIs(4));
}

TEST_F(AddressActionsTest, RefusesMoreAddressesThanOneShardCanHold) {
  for (int index = 0; index < 7; ++index) {
    AddAddresses(fmt::format("198.{}.0.0/18", 20 + index),
                 index < 3 ? SliceKind::kSharedGroup : SliceKind::kDedicatedGroup);
  }
  EXPECT_THAT(PlanAddition("198.30.0.0/18").status().ToString(), HasSubstr("the limit is 131072"));
  EXPECT_TRUE(PlanAddition("198.30.0.0/19").ok());
}

TEST_F(AddressActionsTest, LargestAdditionFitsATransactionAndItsGroups) {
  const Transaction transaction = *PlanAddition("198.19.0.0/18");
  EXPECT_LE(std::max(transaction.conditions.size(), transaction.writes.size()), 100);
  AddAddresses("198.19.0.0/18");
  for (const placement::SliceEntry& entry : state().map->slices()) {
    EXPECT_LE(entry.GetAddressCount(), kMaxAddressesPerGroup);
  }
  EXPECT_THAT(PlanAddition("198.20.0.0/17").status().ToString(), HasSubstr("in parts"));
}

TEST_F(AddressActionsTest, OverlapsAreRefusedAlsoIfPlannedConcurrently) {
  EXPECT_THAT(PlanAddition("198.18.1.0/24").status().ToString(), HasSubstr("overlaps slice"));
  for (const char* prefix : {"198.19.0.0/32", "198.19.0.1/32", "198.19.0.2/32"})
    AddAddresses(prefix);
  EXPECT_THAT(PlanAddition("198.19.0.0/32", SliceKind::kSharedGroup).status().ToString(),
              HasSubstr("overlaps the added"));
  ShardRegistration registration = MakeRegistration(3);
  Apply(PlanRegistration(state(), registration));
  const MemoryStore backup = store();
  const auto creation = PlanSliceCreation(state(), registration.id);
  const auto addition = PlanAddition("198.18.3.0/30");
  MemoryStore other_order = backup;
  ASSERT_EQ(other_order.Execute(*creation).outcome, Outcome::kApplied);
  EXPECT_EQ(other_order.Execute(*addition).outcome, Outcome::kRejected);
  Apply(addition);
  EXPECT_EQ(Execute(creation), Outcome::kRejected);
}

TEST_F(AddressActionsTest, OnlySharedGroupsGetBucketsAndOnlyAfterTheActivation) {
  Apply(PlanAddition("198.19.0.0/28", SliceKind::kSharedGroup));
  const Ipv4Address shared = Ipv4Address::FromOctets(198, 19, 0, 5);
  EXPECT_EQ(GetState(shared), "adding");
  AddAddresses("198.19.0.0/28", SliceKind::kSharedGroup);
  EXPECT_TRUE(state().map->IsHome(FindSliceOfAddress(state(), shared)->id));
  Apply(PlanAddition("198.19.1.0/30"));
  EXPECT_THAT(PlanAllocation(state(), kFirst, 1, 0).status().ToString(), HasSubstr("has 0"));
  AddAddresses("198.19.1.0/30");
  Allocate(kFirst, 1);
  EXPECT_FALSE(state().map->IsHome(GetUsable(kFirst)[0].group));
}

TEST_F(AddressActionsTest, AddressesOfARemovedShardGetAClosedGroupOfTheirOwn) {
  AddShard(3);
  for (const char* prefix : {"198.19.0.0/32", "198.19.0.1/32", "198.19.0.2/32"})
    AddAddresses(prefix);
  Apply(PlanRemoval(state(), ShardId{3}, /*discard_sessions=*/true));
  AddAddresses("198.18.3.0/30");
  const SliceRecord& group = *FindSliceOfAddress(state(), Ipv4Address::FromOctets(198, 18, 3, 1));
  EXPECT_TRUE(group.IsGroup() && MayHaveLostFlows(state(), group));
  EXPECT_GT(group.initial_epoch, 1);
  EXPECT_EQ(Allocate(kFirst, 1)[0], Ipv4Address::FromOctets(198, 19, 0, 0));
}

TEST_F(AddressActionsTest, TenantsAreSpreadOverGroupsAndEachStaysInOne) {
  AddAddresses("198.19.0.0/28");
  Allocate(kFirst, 1);
  Allocate(kSecond, 2);
  EXPECT_THAT(Allocate(kFirst, 3), SizeIs(3));
  EXPECT_EQ(GetUsable(kFirst)[0].group, GetUsable(kFirst)[2].group);
  EXPECT_NE(GetUsable(kFirst)[0].group, GetUsable(kSecond)[0].group);
  EXPECT_THAT(PlanAllocation(state(), kFirst, 3, now_us_)->writes, IsEmpty());
  EXPECT_THAT(PlanAllocation(state(), kFirst, 15, now_us_).status().ToString(),
              HasSubstr("needs 12 free dedicated addresses, and the cluster has 11"));
}

TEST_F(AddressActionsTest, ConcurrentAllocationsCannotShareAnAddress) {
  AddAddresses("198.19.0.0/32");
  const auto second = PlanAllocation(state(), kSecond, 1, now_us_);
  Allocate(kFirst, 1);
  EXPECT_EQ(Execute(second), Outcome::kRejected);
}

TEST_F(AddressActionsTest, ReleasedAddressIsFreeOnlyOnceEmptyAndIsThenAllocatedLast) {
  AddAddresses("198.19.0.0/31");
  const Ipv4Address address = Allocate(kFirst, 1)[0];
  EXPECT_THAT(PlanAddressRelease(state(), kSecond, address, now_us_)->writes, IsEmpty());
  const uint64_t generation = state().tenants.Find(kFirst)->addresses.generation;
  Apply(PlanAddressRelease(state(), kFirst, address, /*now_us=*/0));
  EXPECT_GT(state().tenants.Find(kFirst)->addresses.generation, generation);
  EXPECT_THAT(GetUsable(kFirst), IsEmpty());
  EXPECT_EQ(GetState(address), "releasing");
  EXPECT_FALSE(PlanAllocation(state(), kSecond, 2, now_us_).ok());
  Apply(PlanEmptyAddress(GetAddressRecord(state(), address)));
  EXPECT_NE(Allocate(kSecond, 1)[0], address);
  Allocate(kSecond, 2);
  EXPECT_THAT(GetAddressRecord(state(), address).allocations, SizeIs(2));
}

TEST_F(AddressActionsTest, DrainedAddressStaysWithItsTenantAndIsNotAllocatedAgain) {
  AddAddresses("198.19.0.0/31");
  const Ipv4Address address = Allocate(kFirst, 1)[0];
  EXPECT_THAT(PlanAddressDrain(state(), address, true, now_us_).status().ToString(),
              HasSubstr("only drained addresses"));
  const Ipv4Address other = Allocate(kFirst, 2)[1];
  Apply(PlanAddressDrain(state(), address, true, ++now_us_));
  EXPECT_EQ(GetState(address), "draining");
  EXPECT_THAT(GetUsable(kFirst), ElementsAre(testing::Field(&DedicatedAddress::address, other)));
  EXPECT_FALSE(PlanAddressRelease(state(), kFirst, other, now_us_).ok());
  ReleaseAndConfirm(kFirst, address);
  EXPECT_EQ(GetState(address), "drained");
  EXPECT_FALSE(PlanAllocation(state(), kSecond, 1, now_us_).ok());
  Apply(PlanAddressDrain(state(), address, false, ++now_us_));
  EXPECT_THAT(Allocate(kSecond, 1), ElementsAre(address));
}

TEST_F(AddressActionsTest, OnlyItsTenantCanTakeBackAnAddressThatIsBeingReleased) {
  AddAddresses("198.19.0.0/30");
  const Ipv4Address address = Ipv4Address::FromOctets(198, 19, 0, 2);
  Apply(PlanAddressAssignment(state(), kFirst, address, ++now_us_));
  EXPECT_THAT(PlanAddressAssignment(state(), kFirst, address, now_us_)->writes, IsEmpty());
  Apply(PlanAddressRelease(state(), kFirst, address, ++now_us_));
  const Transaction confirmation = PlanEmptyAddress(GetAddressRecord(state(), address));
  EXPECT_THAT(PlanAddressAssignment(state(), kSecond, address, now_us_).status().ToString(),
              HasSubstr("is not free: it is dedicated and releasing"));
  Apply(PlanAddressAssignment(state(), kFirst, address, ++now_us_));
  EXPECT_EQ(Execute(confirmation), Outcome::kRejected);
  EXPECT_THAT(GetUsable(kFirst), ElementsAre(testing::Field(&DedicatedAddress::address, address)));
}

TEST_F(AddressActionsTest, ConfirmationOfAnEarlierDrainIsRejected) {
  const Ipv4Address address = Ipv4Address::FromOctets(198, 18, 0, 1);
  Apply(PlanAddressDrain(state(), address, true, ++now_us_));
  const Transaction confirmation = PlanEmptyAddress(GetAddressRecord(state(), address));
  Apply(PlanAddressDrain(state(), address, false, ++now_us_));
  Apply(PlanAddressDrain(state(), address, true, ++now_us_));
  EXPECT_EQ(Execute(confirmation), Outcome::kRejected);
}

TEST_F(AddressActionsTest, LastSharedAddressCannotBeDrained) {
  std::vector<Ipv4Address> addresses;
  VisitAddresses(state(), [&](Ipv4Address address, auto&) { addresses.push_back(address); });
  const Ipv4Address last = addresses.back();
  addresses.pop_back();
  for (const Ipv4Address address : addresses) Apply(PlanAddressDrain(state(), address, true, 0));
  EXPECT_THAT(PlanAddressDrain(state(), last, true, 0).status().ToString(),
              HasSubstr("last shared"));
}

TEST_F(AddressActionsTest, ShardWithTheLastSharedAddressesCannotBeDrained) {
  std::vector<Ipv4Address> addresses;
  VisitAddresses(state(), [&](Ipv4Address address, const SliceRecord& slice) {
    if (slice.native_shard != ShardId{0}) addresses.push_back(address);
  });
  ASSERT_TRUE(PlanDrain(state(), ShardId{0}).ok());
  for (const Ipv4Address address : addresses) Apply(PlanAddressDrain(state(), address, true, 0));
  EXPECT_THAT(PlanDrain(state(), ShardId{0}).status().ToString(), HasSubstr("last shared"));
}

TEST_F(AddressActionsTest, RepairsRestoreTheAddressesOfAnOlderBackup) {
  const MemoryStore backup = store();
  AddAddresses("198.19.0.0/28");
  const std::vector<Ipv4Address> addresses = Allocate(kFirst, 2);
  const std::vector<DedicatedAddress> usable = GetUsable(kFirst);
  RestoreBackup(backup);
  while (!state().repairs.empty()) Apply(*state().repairs.front());
  const ClusterStatePointer fresh =
      ClusterStateBuilder().ApplyListing(store().revision(), store().ListChanges());
  EXPECT_EQ(ListAllocatedAddresses(*fresh, kFirst), addresses);
  EXPECT_EQ(fresh->tenants.Find(kFirst)->addresses.usable, usable);
  EXPECT_EQ(FindSliceOfAddress(*fresh, addresses[0])->kind, SliceKind::kDedicatedGroup);
}

}  // namespace
}  // namespace shardnat::store
