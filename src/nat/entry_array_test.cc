#include "nat/entry_array.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"
#include "nat/records.h"

namespace shardnat::nat {
namespace {

std::vector<uint8_t> EncodeSingleEntry(const SessionRecord& entry) {
  std::vector<uint8_t> bytes(kMaxEncodedRecordSize);
  bytes.resize(EncodeRecord(entry, bytes));
  return bytes;
}

// The entries differ from each other in a random subset of their bits.
std::vector<SessionRecord> DrawEntries(Random& random) {
  std::vector<uint8_t> bytes = EncodeSingleEntry({});
  std::vector<uint8_t> masks(bytes.size());
  const uint64_t density = 1 + random.DrawBelow(8);
  for (size_t index = 1; index < bytes.size(); ++index) {
    if (random.DrawBelow(2) == 0) bytes[index] = random();
    if (random.DrawBelow(density) == 0) masks[index] = random();
  }
  std::vector<SessionRecord> entries(1 + random.DrawBelow(EntryArray<SessionRecord>::kMaxCount));
  for (SessionRecord& entry : entries) {
    for (size_t index = 0; index < bytes.size(); ++index) bytes[index] ^= random() & masks[index];
    const uint8_t* cursor = &bytes[1];
    entry.VisitFields([&](auto&... fields) { (ReadField(cursor, fields), ...); });
  }
  return entries;
}

TEST(EntryArrayTest, DecodesTheEntriesThatFitAndRejectsEveryTruncation) {
  Random random(1);
  size_t partial_count = 0;
  for (int round = 0; round < 300; ++round) {
    const std::vector<SessionRecord> entries = DrawEntries(random);
    EntryArray<SessionRecord> array;
    for (const SessionRecord& entry : entries) array.AppendEntry(entry);
    std::vector<uint8_t> output(200 + random.DrawBelow(1200));
    const auto encoding = array.Encode(output);
    ASSERT_LE(encoding.byte_count, output.size());
    ASSERT_EQ(encoding.entry_count, std::min(entries.size(), encoding.capacity));
    partial_count += encoding.entry_count < entries.size();

    Bytes input = output;
    ASSERT_TRUE(array.Decode(input));
    EXPECT_EQ(input.size(), output.size() - encoding.byte_count);
    ASSERT_EQ(array.size(), encoding.entry_count);
    for (size_t index = 0; index < array.size(); ++index) {
      ASSERT_EQ(EncodeSingleEntry(array.GetEntry(index)), EncodeSingleEntry(entries[index]));
    }
    for (size_t size = 0; size < encoding.byte_count; ++size) {
      input = Bytes(output).first(size);
      ASSERT_FALSE(array.Decode(input)) << size;
    }
  }
  EXPECT_GT(partial_count, 100);
}

TEST(EntryArrayTest, StoresOnlyTheBitsThatVary) {
  EntryArray<QuarantineRecord> array;
  for (uint16_t port = 1000; port < 1128; ++port) {
    array.AppendEntry({.public_endpoint = {{0xc612'0000}, port}, .age = 5});
  }
  std::array<uint8_t, 1000> output;
  // The count, six widths, three minimums, and 7 bits for each port.
  EXPECT_EQ(array.Encode(output).byte_count, 1 + 6 + 3 * 4 + 128 * 7 / 8);
  EXPECT_EQ(array.Encode(std::span(output).first(19)).entry_count, 0);
}

TEST(EntryArrayTest, RejectsInvalidCountsAndWidths) {
  EntryArray<FullQuarantineRecord> array;
  const auto can_decode = [&](uint8_t count, uint8_t width) {
    std::array<uint8_t, 1000> bytes{count, width};
    Bytes input = bytes;
    return array.Decode(input);
  };
  EXPECT_TRUE(can_decode(array.kMaxCount, 32));
  EXPECT_FALSE(can_decode(array.kMaxCount + 1, 32));
  EXPECT_FALSE(can_decode(0, 32));
  EXPECT_FALSE(can_decode(1, 33));
}

}  // namespace
}  // namespace shardnat::nat
