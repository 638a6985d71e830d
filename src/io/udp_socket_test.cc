#include "io/udp_socket.h"

#include <gmock/gmock.h>
#include <poll.h>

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

}  // namespace
}  // namespace shardnat::io
