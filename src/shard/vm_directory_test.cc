#include "shard/vm_directory.h"

#include <gtest/gtest.h>

#include "tunnel/keys.h"

namespace shardnat::shard {
namespace {

constexpr VmId kVm{7};
constexpr Ipv4Address kInsideAddress = Ipv4Address::FromOctets(10, 0, 0, 2);

class VmDirectoryTest : public testing::Test {
 protected:
  VmDirectoryTest() { directory_.SetKeys({key_}); }

  // Each move counter has its own host.
  fastpath::VmLocation GetLocation(uint32_t move_counter) const {
    return directory_.MakeLocation({kVm, TenantId{1}, move_counter, {move_counter}, 7000, key_.id},
                                   kInsideAddress);
  }
  void WriteRecord(uint32_t move_counter, bool is_detached = false) {
    const store::VmRecord record{.id = kVm,
                                 .is_detached = is_detached,
                                 .tenant = TenantId{1},
                                 .inside_address = kInsideAddress,
                                 .host_endpoint = {{move_counter}, 7000},
                                 .move_counter = move_counter,
                                 .key_id = ToNumber(key_.id)};
    records_.Put({{.id = store::GetVmPageId(kVm),
                   .records = std::make_shared<store::VmPage::Records>(1, record)}});
    directory_.SetRecords(Time(), records_);
  }

  const tunnel::ClusterKey key_ = tunnel::DeriveClusterKey({1});
  store::VmTable records_;
  int change_count_ = 0;
  VmDirectory directory_{[this](VmId /*vm*/) { ++change_count_; }};
};

TEST_F(VmDirectoryTest, IdleVmFollowsItsRecordAndEndsWithIt) {
  EXPECT_FALSE(directory_.Locate(kVm).is_known);
  WriteRecord(1);
  EXPECT_EQ(directory_.Locate(kVm), GetLocation(1));
  WriteRecord(2);
  EXPECT_EQ(directory_.Locate(kVm), GetLocation(2));
  WriteRecord(2, /*is_detached=*/true);
  EXPECT_FALSE(directory_.Locate(kVm).is_known);
  EXPECT_EQ(change_count_, 3);
}

TEST_F(VmDirectoryTest, GreaterMoveCounterWinsFromEitherSource) {
  WriteRecord(2);
  EXPECT_FALSE(directory_.Observe(GetLocation(1)));
  EXPECT_TRUE(directory_.Observe(GetLocation(2)));
  EXPECT_EQ(change_count_, 1);
  EXPECT_TRUE(directory_.Observe(GetLocation(4)));
  EXPECT_FALSE(directory_.Observe(GetLocation(2)));
  WriteRecord(3);
  EXPECT_EQ(directory_.Locate(kVm), GetLocation(4));
  EXPECT_TRUE(directory_.IsAheadOfStore(kVm));
  WriteRecord(4);
  EXPECT_EQ(directory_.Locate(kVm), GetLocation(4));
  EXPECT_FALSE(directory_.IsAheadOfStore(kVm));
}

TEST_F(VmDirectoryTest, GreaterEndpointWinsAmongEqualMoveCounters) {
  tunnel::AttachmentId attachment = GetLocation(1).attachment;
  ++attachment.host_port;
  const fastpath::VmLocation winner = directory_.MakeLocation(attachment, kInsideAddress);
  EXPECT_TRUE(directory_.Observe(GetLocation(1)));
  EXPECT_TRUE(directory_.Observe(winner));
  EXPECT_FALSE(directory_.Observe(GetLocation(1)));
  WriteRecord(1);
  EXPECT_EQ(directory_.Locate(kVm), winner);
}

TEST_F(VmDirectoryTest, RecordNamesItsKeyDuringRotation) {
  directory_.SetKeys({tunnel::DeriveClusterKey({2}), key_});
  WriteRecord(1);
  EXPECT_EQ(directory_.Locate(kVm), GetLocation(1));
}

TEST_F(VmDirectoryTest, RemovedKeyLeavesNoLocation) {
  directory_.Observe(GetLocation(1));
  directory_.SetKeys({tunnel::DeriveClusterKey({2})});
  EXPECT_FALSE(directory_.Locate(kVm).is_known);
}

}  // namespace
}  // namespace shardnat::shard
