#include "nat/arena.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace shardnat::nat {
namespace {

size_t CountMappedBytes(std::span<uint8_t> array) {
  const size_t page_size = getpagesize();
  size_t byte_count = 0;
  for (size_t offset = 0; offset < array.size(); offset += page_size) {
    if (msync(array.data() + offset, 1, MS_ASYNC) == 0) byte_count += page_size;
  }
  return byte_count;
}

TEST(ArenaTest, ReleasesALargeArrayInBoundedSteps) {
  constexpr size_t kMebibyte = 1 << 20;
  Arena arena;
  const std::span<uint8_t> array = arena.AllocateArray<uint8_t>(5 * kMebibyte + 1);
  for (bool is_finished = false; !is_finished;) {
    const size_t previous_count = CountMappedBytes(array);
    is_finished = arena.ReleaseMemoryStep();
    EXPECT_LE(previous_count - CountMappedBytes(array), kMebibyte);
  }
  EXPECT_EQ(CountMappedBytes(array), 0);
}

}  // namespace
}  // namespace shardnat::nat
