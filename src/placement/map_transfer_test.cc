#include "placement/map_transfer.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "placement/maglev.h"
#include "placement/testing/maps.h"

namespace shardnat::placement {
namespace {

class MapTransferTest : public ::testing::Test {
 protected:
  // Pulls `version` over a link that loses chunks. Returns the number of bytes that were sent.
  size_t PullMap(MapClient& client, MapVersion version, uint64_t loss_percent = 0) {
    size_t byte_count = 0;
    client.RequireVersion(version);
    for (int step = 0; step < 1000 && client.IsPulling(); ++step) {
      now_ = std::max(now_, client.GetDeadline());
      server_.HandleRequest(AsBytes(client.TakeRequest(now_).value()), [&](Bytes chunk) {
        EXPECT_LE(chunk.size(), kMaxMapMessageSize);
        byte_count += chunk.size();
        if (random_.DrawBelow(100) >= loss_percent) client.HandleChunk(chunk);
      });
    }
    EXPECT_EQ(GetVersion(client.map()), version);
    return byte_count;
  }

  const MapPointer first_ = *CreateFirstMap(MakeSlices(256), {1, 2, 3});
  const MapPointer second_ = *CreateNextMap(*first_, MakeSlices(260));
  MapServer server_;
  Random random_{1};
  Time now_{1s};
};

TEST_F(MapTransferTest, TransfersWholeMapDespiteLoss) {
  server_.SetMap(second_);
  MapClient client(MapDetail::kWithHolders);
  PullMap(client, 2, 20);
  EXPECT_EQ(client.map()->contents().homes, second_->contents().homes);
  EXPECT_EQ(client.map()->contents().holdings, second_->contents().holdings);
  EXPECT_EQ(client.map()->contents().slices, second_->contents().slices);
  EXPECT_EQ(client.map()->contents().hash_key, second_->contents().hash_key);
}

TEST_F(MapTransferTest, SendsSmallDeltaToClientWithRecentMap) {
  MapClient client(MapDetail::kHomesOnly);
  server_.SetMap(first_);
  EXPECT_GT(PullMap(client, 1), 130'000);
  server_.SetMap(second_);
  EXPECT_LT(PullMap(client, 2), 8'000);
  EXPECT_EQ(client.map()->contents().homes, second_->contents().homes);
  EXPECT_TRUE(client.map()->contents().holdings.empty());
}

TEST_F(MapTransferTest, DeltaCarriesOnlyAddedChangedAndRemovedSlices) {
  const MapPointer base = *CreateFirstMap(MakeSlices(1024), {});
  std::vector<SliceEntry> slices = MakeSlices(1025);
  slices[7].weight = 0;
  slices.erase(slices.begin() + 3);
  const std::string delta =
      EncodeMap(**CreateNextMap(*base, slices), MapDetail::kHomesOnly, base.get());
  EXPECT_LT(delta.size(), 1000);
  EXPECT_EQ(DecodeMap(delta, base.get()).value()->contents().slices, slices);
}

TEST_F(MapTransferTest, RestartsWhenMapChangesDuringTransfer) {
  server_.SetMap(first_);
  MapClient client(MapDetail::kHomesOnly);
  client.RequireVersion(1);
  server_.HandleRequest(AsBytes(*client.TakeRequest(now_)),
                        [&](Bytes chunk) { EXPECT_FALSE(client.HandleChunk(chunk)); });
  server_.SetMap(second_);
  PullMap(client, 2);
  EXPECT_EQ(client.map()->contents().homes, second_->contents().homes);
}

TEST_F(MapTransferTest, ClientWithTheMapOfALostClusterFetchesTheWholeMap) {
  MapClient client(MapDetail::kHomesOnly);
  client.SetMap(*CreateFirstMap(MakeSlices(264), {4, 5, 6}));
  server_.SetMap(first_);
  server_.SetMap(second_);
  PullMap(client, 2);
  EXPECT_EQ(client.map()->contents().homes, second_->contents().homes);
  EXPECT_EQ(client.map()->contents().slices, second_->contents().slices);
}

TEST_F(MapTransferTest, RejectsDeltaWithoutItsBaseAndTruncatedMap) {
  const std::string delta = EncodeMap(*second_, MapDetail::kHomesOnly, first_.get());
  EXPECT_FALSE(DecodeMap(delta).ok());
  EXPECT_FALSE(DecodeMap(delta, second_.get()).ok());
  EXPECT_FALSE(DecodeMap(EncodeMap(*first_).substr(0, 50'000)).ok());
}

}  // namespace
}  // namespace shardnat::placement
