#include "os/exit_marker.h"

#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sys/mman.h>

#include <csignal>

namespace shardnat::os {
namespace {

TEST(ExitMarkerTest, OnlyTheEndOfTheProcessSetsTheFlag) {
  constexpr size_t kWordCount = 12;
  void* mapping = mmap(nullptr, kWordCount * sizeof(uint32_t), PROT_READ | PROT_WRITE,
                       MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  const std::span memory(static_cast<uint32_t*>(mapping), kWordCount);
  {
    const ExitMarker marker(memory);
    EXPECT_EQ(memory.front() & FUTEX_OWNER_DIED, 0);
  }
  EXPECT_EQ(memory.front() & FUTEX_OWNER_DIED, 0);

  const auto die_with_marker = [&] {
    const ExitMarker marker(memory);
    raise(SIGKILL);
  };
  EXPECT_EXIT(die_with_marker(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_NE(memory.front() & FUTEX_OWNER_DIED, 0);
  munmap(mapping, memory.size_bytes());
}

}  // namespace
}  // namespace shardnat::os
