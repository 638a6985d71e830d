#include <gtest/gtest.h>

#include "shard/testing/test_data_path.h"

namespace shardnat::shard {
namespace {

constexpr std::string_view kMessage = "message";

size_t CountReceivedMessages(const wire::KeyRing& sender_keys, const wire::KeyRing& receiver_keys) {
  TestDataPath sender, receiver;
  sender.config.cluster_keys = sender_keys;
  sender.path.Reload();
  receiver.config.cluster_keys = receiver_keys;
  receiver.path.Reload();
  sender.path.output().SendToSlice(sender.now, {SliceInput::Kind::kMessage, {}, AsBytes(kMessage)},
                                   fastpath::kTestRouterEndpoint);
  sender.RunFor(0s);
  size_t message_count = 0;
  for (const auto& [destination, datagram] : sender.sent_datagrams) {
    // The test's sender does not split a train of datagrams.
    const size_t size =
        sizeof(tunnel::SliceMessageHeader) + sizeof(tunnel::TopicHeader) + kMessage.size();
    for (Bytes rest = datagram; !rest.empty(); rest = rest.subspan(size)) {
      receiver.ReceiveDatagram({rest.begin(), rest.begin() + size});
      message_count += receiver.slice_inputs.size();
    }
  }
  return message_count;
}

TEST(KeyRotationTest, SliceMessageArrivesOnceBetweenShardsAtAdjacentSteps) {
  const std::vector<wire::KeyRing> steps = {{{1}},           {{1}, {2}}, {{2}},     {{2}, {3}},
                                            {{2}, {3}, {4}}, {{4}},      {{4}, {4}}};
  for (size_t index = 1; index < steps.size(); ++index) {
    EXPECT_EQ(CountReceivedMessages(steps[index - 1], steps[index]), 1) << index;
    EXPECT_EQ(CountReceivedMessages(steps[index], steps[index - 1]), 1) << index;
    EXPECT_EQ(CountReceivedMessages(steps[index], steps[index]), 1) << index;
  }
  EXPECT_EQ(CountReceivedMessages(steps[0], steps[2]), 0);
}

}  // namespace
}  // namespace shardnat::shard
