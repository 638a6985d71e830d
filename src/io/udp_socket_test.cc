#include "io/udp_socket.h"

#include <gmock/gmock.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <thread>

#include "io/tun_device.h"
#include "os/testing/network_namespace_fixture.h"

namespace shardnat::io {
namespace {

constexpr Endpoint kLoopback = {Ipv4Address::FromOctets(127, 0, 0, 1), 0};

std::vector<std::string> ReceivePayloads(const UdpSocket& socket, Endpoint expected_source,
                                         size_t count) {
  ReceiveBatch batch;
  std::vector<std::string> payloads;
  pollfd request = {.fd = socket.GetDescriptor(), .events = POLLIN};
  while (payloads.size() < count && poll(&request, 1, 5000) == 1) {
    batch.ReadSocket(socket, SocketIndex::kPrimary);
    for (const Datagram& datagram : batch.GetDatagrams()) {
      EXPECT_EQ(datagram.source, expected_source);
      payloads.emplace_back(AsStringView(datagram.bytes));
    }
  }
  return payloads;
}

TEST(UdpSocketTest, TrainArrivesAsItsDatagramsFromTheChosenSocket) {
  const UdpSocket receiver = UdpSocket::Open(kLoopback).value();
  const auto transport = UdpTransport::Open({kLoopback, kLoopback}).value();
  const DatagramTrain train = {receiver.GetLocalEndpoint(), SocketIndex::kSecondary, 3,
                               AsBytes("aaabbbc")};
  transport->Send({&train, 1});
  EXPECT_THAT(ReceivePayloads(receiver, transport->GetSockets()[1].GetLocalEndpoint(), 3),
              ::testing::ElementsAre("aaa", "bbb", "c"));
}

TEST(UdpSocketTest, EachDatagramOfATrainHasItsWaitTime) {
  const UdpSocket receiver = UdpSocket::Open(kLoopback).value();
  receiver.MeasureWaitTimes();
  UdpSocket sender = UdpSocket::Open(kLoopback).value();
  const DatagramTrain train = {receiver.GetLocalEndpoint(), SocketIndex::kPrimary, 3,
                               AsBytes("aaabbbc")};
  ReceiveBatch batch;
  // The kernel starts its timestamps asynchronously.
  for (int count = 0; count < 500; ++count) {
    sender.Send({&train, 1});
    std::this_thread::sleep_for(10ms);
    batch.ReadSocket(receiver, SocketIndex::kPrimary);
    ASSERT_EQ(batch.GetDatagrams().size(), 3);
    if (batch.GetDatagrams().front().wait_time >= 10ms) break;
  }
  for (const Datagram& datagram : batch.GetDatagrams()) {
    EXPECT_GE(datagram.wait_time, 10ms);
    EXPECT_LT(datagram.wait_time, 1min);
  }
}

TEST(UdpSocketTest, FailedTrainIsCountedAndDoesNotAffectOthers) {
  const UdpSocket receiver = UdpSocket::Open(kLoopback).value();
  UdpSocket sender = UdpSocket::Open(kLoopback).value();
  std::vector<DatagramTrain> trains(
      100, {receiver.GetLocalEndpoint(), SocketIndex::kPrimary, 1, AsBytes("x")});
  trains[10].destination.port = 0;
  sender.Send(trains);
  EXPECT_EQ(ReceivePayloads(receiver, sender.GetLocalEndpoint(), 99).size(), 99);
  CounterMap drops;
  sender.AddDropCounters(drops);
  EXPECT_EQ(drops["socket_send_failed"], 1);
}

TEST(UdpSocketTest, BindErrorNamesTheEndpoint) {
  const UdpSocket socket = UdpSocket::Open(kLoopback).value();
  EXPECT_THAT(UdpSocket::Open(socket.GetLocalEndpoint()).status().ToString(),
              ::testing::HasSubstr(ToString(socket.GetLocalEndpoint())));
}

TEST(UdpSocketTest, TrainIsSentAsDatagramsIfTheKernelRefusesGso) {
  const UdpSocket receiver = UdpSocket::Open(kLoopback).value();
  UdpSocket sender = UdpSocket::Open(kLoopback).value();
  const int is_enabled = 1;  // Every kernel refuses GSO without checksums.
  setsockopt(sender.GetDescriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof(is_enabled));
  const DatagramTrain train = {receiver.GetLocalEndpoint(), SocketIndex::kPrimary, 2,
                               AsBytes("aab")};
  sender.Send(std::vector{train, train});
  EXPECT_THAT(ReceivePayloads(receiver, sender.GetLocalEndpoint(), 4),
              ::testing::ElementsAre("aa", "b", "aa", "b"));
}

TEST(UdpSocketTest, ReportsTheSmallerBuffer) {
  const UdpSocket socket = UdpSocket::Open(kLoopback, 100'000).value();
  EXPECT_EQ(socket.GetBufferBytes(), 100'000);
  const int byte_count = 50'000;
  setsockopt(socket.GetDescriptor(), SOL_SOCKET, SO_SNDBUF, &byte_count, sizeof(byte_count));
  EXPECT_EQ(socket.GetBufferBytes(), byte_count);
}

using UdpInterfaceTest = os::NetworkNamespaceFixture;

TEST_F(UdpInterfaceTest, TrainCrossesAnInterfaceWithoutChecksumOffload) {
  const auto device = TunDevice::Open("tun", TunDevice::QueueMode::kSingle).value();
  RunCommand("ip address add 192.0.2.1/24 dev tun");
  RunCommand("ip link set tun up");
  ASSERT_EQ(ioctl(device->GetDescriptor(), TUNSETOFFLOAD, 0), 0);
  const DatagramTrain train = {
      {Ipv4Address::FromOctets(192, 0, 2, 2), 9}, SocketIndex::kPrimary, 3, AsBytes("aaabbbc")};
  UdpSocket::Open({})->Send({&train, 1});
  EXPECT_EQ(device->ReadPackets()->packets.size(), 3);
}

TEST_F(UdpInterfaceTest, DatagramsOverTheMtuHaveTheirOwnCounter) {
  RunCommand("ip link set lo mtu 1400 up");
  UdpSocket socket = UdpSocket::Open(kLoopback).value();
  const std::string bytes(3000, 'x');
  const DatagramTrain train = {socket.GetLocalEndpoint(), SocketIndex::kPrimary, 1472,
                               AsBytes(bytes)};
  socket.Send({&train, 1});
  CounterMap drops;
  socket.AddDropCounters(drops);
  EXPECT_EQ(drops["socket_mtu_exceeded"], 2);
  EXPECT_THAT(ReceivePayloads(socket, socket.GetLocalEndpoint(), 1),
              ::testing::ElementsAre(std::string(56, 'x')));
}

}  // namespace
}  // namespace shardnat::io
