// A device gets a fixed share of an iteration, counted in packets.

#include <gtest/gtest.h>

#include "io/tun_device.h"
#include "io/udp_socket.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::io {
namespace {

class TunBudgetTest : public os::NetworkNamespaceFixture {
 protected:
  // Returns how many packets 8 iterations read from a device that never becomes empty.
  static size_t CountPacketsRead(uint16_t segment_size, size_t segments_per_send) {
    const auto device = TunDevice::Open("tun", TunDevice::QueueMode::kSingle).value();
    RunCommand("ip address replace 192.0.2.1/24 dev tun");
    RunCommand("ip link set tun up txqueuelen 10000");
    size_t count = 0;
    const std::string bytes(segment_size * segments_per_send, 'x');
    const DatagramTrain train = {{Ipv4Address::FromOctets(192, 0, 2, 2), 9},
                                 SocketIndex::kPrimary,
                                 segment_size,
                                 AsBytes(bytes)};
    auto socket = UdpSocket::Open({});
    for (size_t sent_count = 0; sent_count < 8000; sent_count += segments_per_send) {
      socket->Send({&train, 1});
    }
    for (int iteration = 0; iteration < 8; ++iteration) {
      const PacketBatch batch = device->ReadPackets().value();
      count += batch.packets.size();
      EXPECT_EQ(batch.input_state, InputState::kBacklogged);
    }
    return count;
  }
};

TEST_F(TunBudgetTest, SegmentationOffloadGivesNoLargerShare) {
  constexpr size_t kSegmentCount = 60;
  const size_t plain_count = CountPacketsRead(100, 1);
  for (const uint16_t segment_size : {100, 600}) {
    const size_t count = CountPacketsRead(segment_size, kSegmentCount);
    EXPECT_GE(count, plain_count) << segment_size;
    EXPECT_LT(count, plain_count + kSegmentCount) << segment_size;
  }
}

}  // namespace
}  // namespace shardnat::io
