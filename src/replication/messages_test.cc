#include "replication/messages.h"

#include <gtest/gtest.h>

namespace shardnat::replication {
namespace {

// clang-format off
constexpr uint8_t kAck[] = {
    0, 7,  2,                   // Slice and type.
    0, 0, 0, 3,  0, 0, 0, 4,    // Stream.
    0, 0, 0, 0, 0, 0, 0, 5,     // Offered generation.
    0, 0, 0, 0, 0, 0, 1, 0,     // Next sequence.
    0, 0, 0, 0, 0, 0, 0, 6,     // Buffered mask.
    0, 0, 0, 0, 0, 0, 1, 9,     // Highest transmission.
    0, 0, 0, 0, 0, 0, 0, 8,     // Send time.
    1,                          // Health.
    0, 0, 0, 2,                 // Snapshot count.
    1,                          // The tables are full.
    2, 0, 0, 0, 9, 0, 0, 1, 0,  // Tenants over their share.
};
// clang-format on

TEST(MessagesTest, ParsesTheWireFormat) {
  EXPECT_EQ(ParseSliceId(kAck), SliceId{7});
  const Ack ack = std::get<Ack>(ParseMessage(kAck).value());
  EXPECT_EQ(ack.stream, (StreamId{3, 4}));
  EXPECT_EQ(ack.offered_generation, 5);
  EXPECT_EQ(ack.next_sequence, 256);
  EXPECT_EQ(ack.buffered_mask, 6);
  EXPECT_EQ(ack.highest_transmission, 265);
  EXPECT_EQ(ack.send_time, Time(8ns));
  EXPECT_EQ(ack.health, Health::kImpaired);
  EXPECT_EQ(ack.snapshot_count, 2);
  EXPECT_TRUE(ack.table_room.is_full);
  EXPECT_EQ(ack.table_room.tenants_over_share, (std::vector{TenantId{9}, TenantId{256}}));
}

TEST(MessagesTest, AckMayHaveAWindowExtension) {
  EXPECT_EQ(std::get<Ack>(ParseMessage(kAck).value()).window_extension.segment_count, 0);
  std::vector<uint8_t> bytes(std::begin(kAck), std::end(kAck));
  bytes.insert(bytes.end(), {1, 1, 0, 1, 0, 0, 0, 0, 0, 0, 0, 5});
  const Ack ack = std::get<Ack>(ParseMessage(bytes).value());
  EXPECT_EQ(ack.window_extension.segment_count, 256);
  EXPECT_EQ(ack.window_extension.buffered_masks, std::vector<uint64_t>{5});
  for (size_t size = sizeof(kAck) + 2; size < bytes.size(); ++size) {
    EXPECT_FALSE(ParseMessage(Bytes(bytes).first(size))) << size;
  }
}

TEST(MessagesTest, RejectsEveryTruncation) {
  for (size_t size = 0; size < sizeof(kAck); ++size) {
    EXPECT_FALSE(ParseMessage(Bytes(kAck).first(size))) << size;
  }
}

TEST(MessagesTest, RejectsAnUnknownTypeAndAMalformedRecord) {
  std::vector<uint8_t> bytes(std::begin(kAck), std::end(kAck));
  bytes[2] = std::variant_size_v<Message>;
  EXPECT_FALSE(ParseMessage(bytes));
  bytes[2] = Message(Offer{}).index();
  EXPECT_FALSE(ParseMessage(bytes));
}

TEST(MessagesTest, TakesItemsInOrderAndRejectsATruncatedOne) {
  std::vector<uint8_t> buffer;
  AppendItem({ItemKind::kSnapshotChunk, AsBytes("first")}, buffer);
  AppendItem({ItemKind::kRecord, AsBytes("second")}, buffer);
  Bytes items = Bytes(buffer).first(buffer.size() - 1);
  const Item item = TakeItem(items).value();
  EXPECT_EQ(item.kind, ItemKind::kSnapshotChunk);
  EXPECT_EQ(AsStringView(item.body), "first");
  EXPECT_FALSE(TakeItem(items));
}

}  // namespace
}  // namespace shardnat::replication
