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

TEST(ArenaTest, PopulatesOnlyRandomAccessArraysOfModerateSizeInSteps) {
  Arena arena;
  const std::span<uint8_t> sequential = arena.AllocateArray<uint8_t>(1 << 20);
  const std::span<uint8_t> huge = arena.AllocateRandomAccessArray<uint8_t>(64 << 20);
  const std::span<uint8_t> moderate = arena.AllocateRandomAccessArray<uint8_t>(1 << 20);
  // A huge page could span two arrays.
  madvise(moderate.data(), moderate.size(), MADV_NOHUGEPAGE);
  arena.PopulateMemoryStep();
  const auto is_resident = [](std::span<uint8_t> array) {
    unsigned char state = 0;
    return mincore(array.data(), 1, &state) == 0 && (state & 1) != 0;
  };
  const std::span<uint8_t> second_half = moderate.subspan(moderate.size() / 2);
  EXPECT_FALSE(is_resident(second_half));
  while (!arena.IsPopulated()) arena.PopulateMemoryStep();
  EXPECT_TRUE(is_resident(second_half));
  EXPECT_FALSE(is_resident(sequential));
  EXPECT_FALSE(is_resident(huge));
  EXPECT_TRUE(is_resident(moderate));
}

}  // namespace
}  // namespace shardnat::nat
