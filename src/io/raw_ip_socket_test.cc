#include "io/raw_ip_socket.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/tun_device.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::io {
namespace {

using RawIpSocketTest = os::NetworkNamespaceFixture;

TEST_F(RawIpSocketTest, FlushDropsOnlyThePacketsFromBeforeALongPause) {
  constexpr Duration kMaxPacketAge = 900ms;
  const auto device = TunDevice::Open("tun", TunDevice::QueueMode::kSingle).value();
  RunCommand("ip address add 192.0.2.1/24 dev tun");
  RunCommand("ip link set tun up");
  RawIpSocket socket = RawIpSocket::Open(1 << 20, kMaxPacketAge).value();
  const auto build_packet = [](uint8_t ip_id) {
    return std::to_array<uint8_t>(
        {0x45, 0, 0, 20, 0, ip_id, 0, 0, 64, 17, 0, 0, 192, 0, 2, 1, 192, 0, 2, 2});
  };
  socket.WritePacket(build_packet(1));
  std::this_thread::sleep_for(kMaxPacketAge);
  socket.WritePacket(build_packet(2));
  socket.FlushPackets();

  std::vector<int> ip_ids;
  const PacketBatch batch = device->ReadPackets().value();
  for (const Bytes packet : batch.packets) {
    if (packet[0] == 0x45) ip_ids.push_back(packet[5]);
  }
  EXPECT_EQ(ip_ids, std::vector{2});
  CounterMap drops;
  socket.AddDropCounters(drops);
  EXPECT_EQ(drops["stale_packet"], 1);
}

}  // namespace
}  // namespace shardnat::io
