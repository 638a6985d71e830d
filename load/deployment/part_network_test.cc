#include "load/deployment/part_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "io/udp_socket.h"
#include "os/parallel.h"

namespace shardnat::load {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kTestPartCount = 3;

// Part N has the address 127.77.0.N+1, and a clock that is N hours ahead.
void RunConnectedParts(const std::function<void(PartGroup&)>& task) {
  const uint16_t port =
      io::UdpSocket::Open({Ipv4Address::FromOctets(127, 0, 0, 1)})->GetLocalEndpoint().port;
  std::vector<Endpoint> endpoints;
  for (uint8_t host = 1; host <= kTestPartCount; ++host)
    endpoints.push_back({Ipv4Address::FromOctets(127, 77, 0, host), port});
  const absl::Status status = os::RunInParallel(kTestPartCount, [&](size_t index) {
    const auto parts = PartNetwork::Connect(
        {.endpoints = endpoints,
         .index = index,
         .is_interrupted = [] { return false; },
         .read_clock = [index] { return os::ReadClock() + static_cast<int>(index) * 1h; }});
    if (parts.ok()) task(**parts);
    return parts.status();
  });
  EXPECT_TRUE(status.ok()) << status;
}

TEST(PartNetworkTest, ExchangesMessagesThatExceedTheSocketBuffers) {
  RunConnectedParts([](PartGroup& parts) {
    const auto make_message = [](size_t sender, size_t recipient) {
      return std::string(recipient * (8 << 20), static_cast<char>('a' + sender));
    };
    std::vector<std::string> messages(kTestPartCount);
    for (size_t part = 0; part < kTestPartCount; ++part)
      messages[part] = make_message(parts.GetIndex(), part);
    messages = parts.ExchangeMessages(std::move(messages));
    for (size_t part = 0; part < kTestPartCount; ++part)
      EXPECT_TRUE(messages[part] == make_message(part, parts.GetIndex()));
    std::vector<size_t> rows = {1, parts.GetIndex(), 5, 0};
    parts.SumRows(rows);
    EXPECT_THAT(rows, ElementsAre(3, 3, 15, 0));
    EXPECT_TRUE(parts.GetStatus().ok());
  });
}

TEST(PartNetworkTest, ClockOffsetsAreWithinTheirErrors) {
  RunConnectedParts([](PartGroup& parts) {
    int hour_count = 0;
    for (const ClockOffset& offset : parts.MeasureClocks()) {
      EXPECT_LE(std::chrono::abs(offset.value - hour_count++ * 1h), offset.max_error + 1ns);
      EXPECT_LT(offset.max_error, 10s);
    }
    EXPECT_EQ(hour_count, kTestPartCount);
  });
}

TEST(PartNetworkTest, ExitOfAPartFailsTheOthers) {
  RunConnectedParts([](PartGroup& parts) {
    if (parts.GetIndex() == 1) return;
    EXPECT_EQ(parts.SumValue(2), 2);
    EXPECT_THAT(std::string(parts.GetStatus().message()), HasSubstr("has left the run"));
  });
}

}  // namespace
}  // namespace shardnat::load
