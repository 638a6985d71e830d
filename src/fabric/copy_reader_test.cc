#include "fabric/copy_reader.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "fabric/native_recorder.h"

namespace shardnat::fabric {
namespace {

constexpr uint32_t kCpuCount = 3;
constexpr uint32_t kChunkCount = 9;

class CopyReaderTest : public testing::Test {
 protected:
  // The size and every byte follow from the number.
  static std::vector<uint8_t> MakeBody(uint32_t number) {
    std::vector<uint8_t> body(number % 97 == 0 ? 9000 : number * 37 % 1400);
    for (size_t index = 0; index < body.size(); ++index) body[index] = number + index;
    return body;
  }
  static Time GetSendTime(uint32_t number) { return Time(1000s) + number * 10us; }

  // The number travels as the age.
  void Record(uint32_t cpu_index, uint32_t number) const {
    Verdict verdict{.hop = {.age_us = number}};
    RecordDatagram(tables_, cpu_index, GetSendTime(number), MakeBody(number), verdict);
  }
  CopySelection SelectFrom(uint32_t number) const {
    return SelectCopies(tables_, GetSendTime(number),
                        [&](const CopyHeader& header) { return header.hop.age_us >= number; });
  }
  static void ExpectRange(const CopySelection& selection, uint32_t first, uint32_t end) {
    ASSERT_EQ(selection.copies.size(), end - first);
    for (const Copy& copy : selection.copies) {
      ASSERT_EQ(copy.header.hop.age_us, first);
      ASSERT_EQ(copy.body, MakeBody(first++));
    }
  }

  nat::Arena arena_;
  const TableSet tables_ =
      TableSet::Allocate({.copy_ring_bytes = kChunkCount * sizeof(CopyChunk)}, arena_, kCpuCount);
};

TEST_F(CopyReaderTest, MergesTheCpusInOrderThroughManyWrapArounds) {
  for (uint32_t number = 0; number < 30'000; ++number) {
    Record(number % kCpuCount, number);
    if (number % 101 != 0) continue;
    const uint32_t first = number - std::min(number, 600u);
    const CopySelection selection = SelectFrom(first);
    EXPECT_FALSE(selection.is_incomplete);
    ExpectRange(selection, first, number + 1);
  }
  EXPECT_GT(tables_.router->chunk_exchange_count, 10 * kChunkCount);
  EXPECT_EQ(tables_.CountDatagrams(0, 0), 30'000);
}

TEST_F(CopyReaderTest, OverwrittenRingYieldsTheNewestCopiesAndSaysSo) {
  for (uint32_t number = 0; number < 5000; ++number) Record(0, number);
  const CopySelection selection = SelectFrom(0);
  EXPECT_TRUE(selection.is_incomplete);
  ASSERT_GT(selection.copies.size(), 400);
  ExpectRange(selection, 5000 - selection.copies.size(), 5000);
}

TEST_F(CopyReaderTest, ConcurrentWritersNeverYieldATornCopy) {
  std::atomic<uint32_t> next_number = 0;
  std::vector<std::jthread> writers;
  writers.reserve(kCpuCount);
  for (uint32_t cpu_index = 0; cpu_index < kCpuCount; ++cpu_index) {
    writers.emplace_back([&, cpu_index](const std::stop_token& token) {
      while (!token.stop_requested()) Record(cpu_index, next_number++);
    });
  }
  for (size_t copy_count = 0; copy_count < 50'000;) {
    // The yield lets a writer overtake the reader within a chunk, also on one CPU.
    const CopySelection selection = SelectCopies(tables_, Time(), [](const CopyHeader& header) {
      if (header.hop.age_us % 1000 == 0) std::this_thread::yield();
      return true;
    });
    for (const Copy& copy : selection.copies) {
      ASSERT_EQ(copy.body, MakeBody(copy.header.hop.age_us));
    }
    copy_count += selection.copies.size();
  }
}

}  // namespace
}  // namespace shardnat::fabric
