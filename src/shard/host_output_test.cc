#include "shard/host_output.h"

#include <gtest/gtest.h>

#include "shard/testing/test_data_path.h"

namespace shardnat::shard {
namespace {

using tunnel::AttachedHeader;
using tunnel::Buffer;

class HostOutputTest : public testing::Test {
 protected:
  Buffer BuildDatagram(tunnel::Type type, tunnel::MessageType message_type, Bytes body) const {
    Buffer datagram;
    tunnel::AppendAttachedDatagram(
        type, {.attachment = flow_.attachment, .stamp = {.message_type = message_type}},
        flow_.GetLocation().key, body, datagram);
    return datagram;
  }
  Buffer BuildEchoOfLastProbe(ShardId relay = {}) const {
    const Buffer& probe = worker_.sent_datagrams.back().second;
    Buffer body(probe.begin() + sizeof(AttachedHeader) - sizeof(Ipv4Address), probe.end());
    Store32(body.data(), flow_.binding.inside_address.value);
    constexpr size_t kRelayOffset = sizeof(Ipv4Address) + 14;
    StoreUnaligned(&body[kRelayOffset], relay);
    return BuildDatagram(tunnel::Type::kHostMessage, tunnel::MessageType::kPathEcho, body);
  }
  // Returns the flow port index of the next probe, or nothing for the worker's own port.
  std::optional<uint8_t> WaitForProbe(bool is_last_probe_answered) {
    if (is_last_probe_answered) {
      Buffer echo = BuildEchoOfLastProbe();
      StoreUnaligned(&echo[offsetof(tunnel::HopHeader, round)], tunnel::Round{7400});
      worker_.ReceiveDatagram(echo);
    }
    worker_.RunFor(1s);
    return worker_.last_flow_port_index;
  }
  bool IsHostSilent() const {
    ShardStatus status;
    worker_.path.AddToStatus(status);
    return !status.silent_hosts.empty();
  }

  TestDataPath worker_;
  const fastpath::TestFlow flow_{0, packet::Protocol::kUdp};
};

TEST_F(HostOutputTest, RelaysOnlyAnAuthenticDeliveryToItsOwnHost) {
  const Buffer delivery = BuildDatagram(tunnel::Type::kDelivery, tunnel::MessageType::kPacket,
                                        flow_.BuildInboundPacket());
  Buffer relayed = delivery;
  relayed.resize(delivery.size() + sizeof(Ipv4Address));
  StoreUnaligned(&relayed[delivery.size()], flow_.binding.inside_address);
  worker_.ReceiveDatagram(relayed);
  ASSERT_EQ(worker_.sent_datagrams.size(), 1);
  EXPECT_EQ(worker_.sent_datagrams[0], std::pair(flow_.attachment.GetHostEndpoint(), delivery));

  for (size_t size = 1; size < relayed.size(); ++size) {
    worker_.ReceiveDatagram({relayed.data(), relayed.data() + size});
    EXPECT_TRUE(worker_.sent_datagrams.empty()) << size;
  }
  const uint64_t drop_count = worker_.CountDrops("unauthentic_datagram");
  ++relayed[offsetof(AttachedHeader, attachment) + offsetof(tunnel::AttachmentId, host_address)];
  worker_.ReceiveDatagram(relayed);
  EXPECT_TRUE(worker_.sent_datagrams.empty());
  EXPECT_EQ(worker_.CountDrops("unauthentic_datagram"), drop_count + 1);
}

TEST_F(HostOutputTest, CapturedEchoDoesNotReviveASilentHost) {
  worker_.WriteVmRecord(flow_);
  worker_.RunFor(1s);
  ASSERT_EQ(worker_.sent_datagrams.size(), 1);
  const Buffer old_echo = BuildEchoOfLastProbe();
  for (int step = 0; step < 20; ++step) worker_.RunFor(100ms);
  const Buffer new_echo = BuildEchoOfLastProbe();
  worker_.ReceiveDatagram(old_echo);
  EXPECT_TRUE(IsHostSilent());
  worker_.ReceiveDatagram(new_echo);
  EXPECT_FALSE(IsHostSilent());
}

TEST_F(HostOutputTest, ProbeNamesAnEchoPortOnlyIfTheLastEchoDid) {
  worker_.WriteVmRecord(flow_);
  worker_.RunFor(1s);
  for (const tunnel::Round port : {0, 7400, 0}) {  // 0.5.0 sends 0.
    Buffer echo = BuildEchoOfLastProbe();
    StoreUnaligned(&echo[offsetof(tunnel::HopHeader, round)], port);
    worker_.ReceiveDatagram(echo);
    worker_.RunFor(1s);
    ASSERT_EQ(worker_.sent_datagrams.size(), 1);
    EXPECT_EQ(LoadUnaligned<tunnel::HopHeader>(worker_.sent_datagrams[0].second.data()).round,
              port);
  }
}

TEST_F(HostOutputTest, EveryThirdProbeUsesTheWorkersPort) {
  worker_.WriteVmRecord(flow_);
  EXPECT_EQ(WaitForProbe(false), std::nullopt);
  for (int index = 0; index <= DatagramTrain::kFlowPortCount; index += 2) {
    ASSERT_EQ(WaitForProbe(true), index % DatagramTrain::kFlowPortCount);
    ASSERT_EQ(WaitForProbe(true), index % DatagramTrain::kFlowPortCount + 1);
    ASSERT_EQ(WaitForProbe(true), std::nullopt);
  }
}

TEST_F(HostOutputTest, FlowPortIsProbedUntilItsProbeIsAnswered) {
  worker_.WriteVmRecord(flow_);
  WaitForProbe(false);
  const std::optional<uint8_t> flow_port_index = WaitForProbe(true);
  ASSERT_NE(flow_port_index, std::nullopt);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(WaitForProbe(false), flow_port_index);
    EXPECT_EQ(WaitForProbe(false), flow_port_index);
    EXPECT_EQ(WaitForProbe(false), std::nullopt);  // For a host that now runs 0.5.0.
    EXPECT_EQ(WaitForProbe(true), flow_port_index);
  }
}

TEST_F(HostOutputTest, RelayedEchoThatNamesNoPortEndsTheUseOfFlowPorts) {
  worker_.WriteVmRecord(flow_);
  WaitForProbe(false);
  ASSERT_NE(WaitForProbe(true), std::nullopt);
  worker_.ReceiveDatagram(BuildEchoOfLastProbe(ShardId{1}));  // As 0.5.0 sends it.
  worker_.RunFor(1s);
  const Buffer& direct_probe = worker_.sent_datagrams.at(0).second;
  EXPECT_EQ(LoadUnaligned<tunnel::HopHeader>(direct_probe.data()).round, 0);
}

}  // namespace
}  // namespace shardnat::shard
