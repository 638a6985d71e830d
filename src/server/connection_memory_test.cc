#include "server/connection_memory.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace shardnat::server {
namespace {

TEST(ConnectionMemoryTest, EntriesOutliveOnlyABriefAbsence) {
  std::string directory = testing::TempDir() + "connections-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  ASSERT_EQ(setenv("RUNTIME_DIRECTORY", directory.c_str(), /*overwrite=*/1), 0);
  constexpr Time kLastUseTime{1000s};
  const auto map_entries = [](Time now) { return MapConnectionMemory("host", now).value(); };
  map_entries(kLastUseTime)->back().last_use_ns = kLastUseTime.time_since_epoch().count();
  EXPECT_NE(map_entries(kLastUseTime + kMaxConnectionMemoryAge)->back().last_use_ns, 0);
  EXPECT_EQ(map_entries(kLastUseTime + kMaxConnectionMemoryAge + 1s)->back().last_use_ns, 0);
  unsetenv("RUNTIME_DIRECTORY");
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace shardnat::server
