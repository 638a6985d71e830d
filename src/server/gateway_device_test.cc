#include "server/gateway_device.h"

#include "io/udp_socket.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::server {
namespace {

using GatewayDeviceTest = os::NetworkNamespaceFixture;

TEST_F(GatewayDeviceTest, CountsThePacketsThatOverflowItsQueue) {
  const GatewayDevice device = GatewayDevice::Open({.name = "uplink"}, 1400).value();
  RunCommand("ip address add 192.0.2.1/24 dev uplink");
  RunCommand("ip link set uplink txqueuelen 10");
  RunCommand("tc qdisc replace dev uplink root noqueue");
  io::UdpSocket::Open({})->Send(std::vector<DatagramTrain>(
      25, {{Ipv4Address::FromOctets(192, 0, 2, 2), 9}, SocketIndex::kPrimary, 1, AsBytes("x")}));
  CounterMap drops;
  ASSERT_TRUE(device.AddDropCounters(drops).ok());
  EXPECT_EQ(drops["device_queue_full"], 15);
}

}  // namespace
}  // namespace shardnat::server
