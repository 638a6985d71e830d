#include "shard/store_relay_message.h"

#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

TEST(StoreRelayMessageTest, ConditionKeepsTheDifferenceBetweenAnEmptyAndNoValue) {
  const store::Transaction sent{.conditions = {{"first", 7, ""}, {"second", 0}}};
  const std::string bytes = EncodeStoreRelayMessage({1, store::RequestId{2}, sent});
  const auto received =
      std::get<store::Transaction>(ParseStoreRelayMessage(AsBytes(bytes)).value().body);
  ASSERT_EQ(received.conditions.size(), 2);
  EXPECT_EQ(received.conditions[0].revision, 7);
  EXPECT_EQ(received.conditions[0].value, "");
  EXPECT_EQ(received.conditions[1].value, std::nullopt);
}

TEST(StoreRelayMessageTest, RejectsEveryTruncation) {
  const store::TransactionResult result{store::Outcome::kApplied, 3, {{"key", "value", 3}}};
  const std::string bytes = EncodeStoreRelayMessage({1, store::RequestId{2}, result});
  EXPECT_EQ(std::get<store::TransactionResult>(ParseStoreRelayMessage(AsBytes(bytes))->body).reads,
            result.reads);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(ParseStoreRelayMessage(AsBytes(bytes).first(size))) << size;
  }
}

}  // namespace
}  // namespace shardnat::shard
