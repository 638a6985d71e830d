#include "host/attachment_announcer.h"

#include <gmock/gmock.h>

#include "placement/testing/maps.h"

namespace shardnat::host {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

placement::MapPointer MakeMap(MapVersion version, uint32_t slice_count) {
  return placement::PlacementMap::Create({.version = version,
                                          .slices = placement::MakeSlices(slice_count),
                                          .homes = std::vector<SliceId>(7)})
      .value();
}

class AttachmentAnnouncerTest : public testing::Test {
 protected:
  // Polls for `duration`, and returns the destination of each announcement.
  std::vector<SliceId> PollFor(Duration duration, const placement::MapPointer& map,
                               bool sends_acks) {
    std::vector<SliceId> slices;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 5ms) {
      announcer_.Poll(now_, map, [&](VmId vm, SliceId slice) {
        slices.push_back(slice);
        if (sends_acks)
          announcer_.HandleAck(vm, slice, std::max(map->version(), shards_map_version_));
      });
    }
    return slices;
  }

  Time now_;
  MapVersion shards_map_version_ = 0;
  AttachmentAnnouncer announcer_;
};

TEST_F(AttachmentAnnouncerTest, SlicesThatAreAddedLaterGetNoAnnouncement) {
  announcer_.StartAnnouncing(VmId{1});
  EXPECT_EQ(PollFor(10s, MakeMap(1, 2), /*sends_acks=*/true).size(), 2);
  EXPECT_THAT(PollFor(10s, MakeMap(2, 3), /*sends_acks=*/true), IsEmpty());
}

TEST_F(AttachmentAnnouncerTest, AnnouncesToTheSlicesThatAStaleMapLacks) {
  shards_map_version_ = 2;
  announcer_.StartAnnouncing(VmId{1});
  EXPECT_THAT(PollFor(10s, MakeMap(1, 2), /*sends_acks=*/true),
              ElementsAre(SliceId{0}, SliceId{1}));
  EXPECT_THAT(PollFor(5ms, MakeMap(2, 3), /*sends_acks=*/true), ElementsAre(SliceId{2}));
  EXPECT_THAT(PollFor(10s, MakeMap(3, 3), /*sends_acks=*/true), IsEmpty());
}

TEST_F(AttachmentAnnouncerTest, LimitsTheRateToSlicesThatNeverAcknowledge) {
  const placement::MapPointer map = MakeMap(1, 256);
  for (uint64_t id = 1; id <= 20; ++id) announcer_.StartAnnouncing(VmId{id});
  PollFor(10s, map, /*sends_acks=*/false);
  EXPECT_EQ(PollFor(1s, map, /*sends_acks=*/false).size(), 160);
  announcer_.StartAnnouncing(VmId{21});
  EXPECT_EQ(PollFor(100ms, map, /*sends_acks=*/false).size(), 256);
}

}  // namespace
}  // namespace shardnat::host
