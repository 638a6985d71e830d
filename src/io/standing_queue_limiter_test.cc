#include "io/standing_queue_limiter.h"

#include <gtest/gtest.h>

namespace shardnat::io {
namespace {

TEST(StandingQueueLimiterTest, ShrinksTheBufferOnlyDuringAPersistentBacklog) {
  constexpr int kFullBytes = UdpSocket::kDefaultBufferBytes;
  constexpr int kLimitedBytes = StandingQueueLimiter::kLimitedBufferBytes;
  const UdpSocket socket = UdpSocket::Open({Ipv4Address::FromOctets(127, 0, 0, 1), 0}).value();
  if (socket.GetBufferBytes() < kFullBytes) GTEST_SKIP() << "needs CAP_NET_ADMIN";
  StandingQueueLimiter limiter(socket);
  Time now{1000s};
  const auto get_size_after = [&](Duration duration, InputState input_state) {
    for (const Time end = now + duration; now < end; now += 10ms)
      limiter.RecordPoll(now, input_state);
    return socket.GetBufferBytes();
  };
  EXPECT_EQ(get_size_after(1900ms, InputState::kBacklogged), kFullBytes);
  EXPECT_EQ(get_size_after(10ms, InputState::kDrained), kFullBytes);
  EXPECT_EQ(get_size_after(1900ms, InputState::kBacklogged), kFullBytes);
  EXPECT_EQ(get_size_after(200ms, InputState::kBacklogged), kLimitedBytes);
  EXPECT_EQ(get_size_after(5s, InputState::kBacklogged), kLimitedBytes);
  EXPECT_EQ(get_size_after(800ms, InputState::kDrained), kLimitedBytes);
  EXPECT_EQ(get_size_after(300ms, InputState::kDrained), kFullBytes);

  // A new, shorter backlog does not extend the limit.
  EXPECT_EQ(get_size_after(2100ms, InputState::kBacklogged), kLimitedBytes);
  EXPECT_EQ(get_size_after(10ms, InputState::kDrained), kLimitedBytes);
  EXPECT_EQ(get_size_after(1100ms, InputState::kBacklogged), kFullBytes);
}

TEST(StandingQueueLimiterTest, QueueIsLongOnlyIfItUsesMuchOfTheBuffer) {
  const UdpSocket socket =
      UdpSocket::Open({Ipv4Address::FromOctets(127, 0, 0, 1), 0}, 100'000).value();
  StandingQueueLimiter limiter(socket);
  const Time start_time{1000s};
  limiter.RecordPoll(start_time, InputState::kBacklogged);
  const std::vector<uint8_t> datagram(1'000);
  const auto send_datagrams = [&](int count) {
    for (; count > 0; --count)
      socket.SendFromAnyThread({socket.GetLocalEndpoint(), SocketIndex::kPrimary, 1'000, datagram});
  };
  send_datagrams(5);
  EXPECT_FALSE(limiter.IsQueueLong(start_time + 200ms));
  send_datagrams(100);
  EXPECT_TRUE(limiter.IsQueueLong(start_time + 200ms));
}

}  // namespace
}  // namespace shardnat::io
