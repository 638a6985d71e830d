#include "router/destination_queues.h"

#include <gmock/gmock.h>

namespace shardnat::router {
namespace {

using ::testing::ElementsAre;

bool HoldValue(DestinationQueues& queue, Time now, uint8_t value, uint64_t destination) {
  std::vector<uint8_t> body(1000, value);
  return queue.HoldFrame(now, {wire::FrameType::kOutbound, 0, body}, destination);
}

TEST(DestinationQueuesTest, BlockedDestinationKeepsItsOrderAndDelaysNoOther) {
  DestinationQueues queue(100'000, 1s);
  HoldValue(queue, Time(0s), 1, 0);
  HoldValue(queue, Time(1s), 2, 0);
  HoldValue(queue, Time(1s), 3, 0);
  HoldValue(queue, Time(1s), 4, 1);
  std::vector<int> offered;
  std::vector<int> expired;
  queue.RetryFrames(
      Time(1s), [&](const wire::Frame& frame) { return offered.emplace_back(frame.body[0]) != 2; },
      [&](const wire::Frame& frame) { expired.push_back(frame.body[0]); });
  EXPECT_THAT(expired, ElementsAre(1));
  EXPECT_THAT(offered, ElementsAre(2, 4));
  EXPECT_FALSE(queue.IsEmpty());
}

}  // namespace
}  // namespace shardnat::router
