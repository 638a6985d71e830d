#include "server/saved_map.h"

#include <gmock/gmock.h>

#include "os/testing/temporary_directory.h"
#include "placement/maglev.h"
#include "placement/map_codec.h"
#include "placement/testing/maps.h"

namespace shardnat::server {
namespace {

class SavedMapTest : public testing::Test {
 protected:
  os::TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.GetPath() / "host-0-map";
};

TEST_F(SavedMapTest, NextProcessLoadsTheLastMap) {
  SavedMap saved(path_);
  EXPECT_EQ(saved.Load().value(), nullptr);
  for (const uint32_t slice_count : {4, 1024}) {
    const placement::MapPointer map =
        *placement::CreateFirstMap(placement::MakeSlices(slice_count), {});
    saved.SetMap(map);
    ASSERT_TRUE(saved.SaveIfChanged().ok());
    EXPECT_EQ(placement::EncodeMap(*SavedMap(path_).Load().value()), placement::EncodeMap(*map));
  }
}

TEST_F(SavedMapTest, ErrorNamesADamagedFile) {
  ASSERT_TRUE(os::WriteFileAtomically(path_, "not a map").ok());
  EXPECT_THAT(std::string(SavedMap(path_).Load().status().message()),
              testing::HasSubstr(path_.native()));
}

}  // namespace
}  // namespace shardnat::server
