// A packet that the sender's own qdisc drops must be counted.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "io/raw_ip_socket.h"
#include "io/tun_device.h"
#include "io/udp_socket.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::io {
namespace {

class QdiscDropTest : public os::NetworkNamespaceFixture {
 protected:
  void OpenDeviceThatDropsAll() {
    device_ = TunDevice::Open("tun", TunDevice::QueueMode::kSingle).value();
    RunCommand("ip address add 192.0.2.1/24 dev tun");
    RunCommand("ip link set tun up");
    RunCommand("tc qdisc replace dev tun root pfifo limit 0");
  }

  static uint64_t CountDrops(const auto& socket) {
    CounterMap drops;
    socket.AddDropCounters(drops);
    uint64_t total = 0;
    for (const auto& [name, count] : drops) total += count;
    return total;
  }

  std::unique_ptr<TunDevice> device_;
};

TEST_F(QdiscDropTest, UplinkPacketIsCounted) {
  OpenDeviceThatDropsAll();
  RawIpSocket socket = RawIpSocket::Open(1 << 20, /*max_packet_age=*/1h).value();
  socket.WritePacket(std::to_array<uint8_t>(
      {0x45, 0, 0, 20, 0, 1, 0, 0, 64, 17, 0, 0, 192, 0, 2, 1, 192, 0, 2, 2}));
  socket.FlushPackets();
  EXPECT_EQ(CountDrops(socket), 1);
}

// A known issue: IP_RECVERR would let unauthenticated ICMP errors fail a UDP socket's sends.
TEST_F(QdiscDropTest, TunnelDatagramIsCounted) {
  OpenDeviceThatDropsAll();
  UdpSocket socket = UdpSocket::Open({}).value();
  const DatagramTrain train{
      {Ipv4Address::FromOctets(192, 0, 2, 2), 9}, SocketIndex::kPrimary, 1, AsBytes("x")};
  socket.Send({&train, 1});
  const uint64_t drop_count = CountDrops(socket);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 1), "drop_count");
}

}  // namespace
}  // namespace shardnat::io
