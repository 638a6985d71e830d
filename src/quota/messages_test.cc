#include "quota/messages.h"

#include <gtest/gtest.h>

namespace shardnat::quota {
namespace {

TEST(MessagesTest, SplitsEntriesOverMessagesInOrder) {
  Outbox outbox;
  for (uint64_t sequence = 0; sequence < 100; ++sequence) {
    outbox.AddEntry(SliceId{3}, Report{.sequence = sequence});
  }
  uint64_t entry_count = 0;
  outbox.FlushMessages({.epoch = 5, .map_version = 9}, [&](SliceId destination, Bytes bytes) {
    EXPECT_EQ(destination, SliceId{3});
    EXPECT_LE(bytes.size(), kMaxMessageSize);
    const Message message = ParseMessage(bytes).value();
    EXPECT_EQ(message.header.epoch, 5);
    EXPECT_EQ(message.header.map_version, 9);
    for (const Entry& entry : message.entries) {
      EXPECT_EQ(std::get<Report>(entry).sequence, entry_count++);
    }
  });
  EXPECT_EQ(entry_count, 100);
}

TEST(MessagesTest, RejectsTruncatedMessageAndUnknownType) {
  Outbox outbox;
  outbox.AddEntry(SliceId{}, Grant{});
  std::vector<uint8_t> message;
  outbox.FlushMessages({},
                       [&](SliceId, Bytes bytes) { message.assign(bytes.begin(), bytes.end()); });
  for (size_t size = 0; size < message.size(); ++size) {
    EXPECT_EQ(ParseMessage({message.data(), size}).has_value(), size == sizeof(MessageHeader));
  }
  message[sizeof(MessageHeader)] = std::variant_size_v<Entry>;
  EXPECT_FALSE(ParseMessage(message));
}

}  // namespace
}  // namespace shardnat::quota
