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
  Buffer BuildEchoOfLastProbe() const {
    const Buffer& probe = worker_.sent_datagrams.back().second;
    Buffer body(probe.begin() + sizeof(AttachedHeader) - sizeof(Ipv4Address), probe.end());
    Store32(body.data(), flow_.binding.inside_address.value);
    return BuildDatagram(tunnel::Type::kHostMessage, tunnel::MessageType::kPathEcho, body);
  }
  bool IsHostSilent() const {
    ShardStatus status;
    worker_.path.AddToStatus(status);
    return !status.silent_hosts.empty();
  }

  TestDataPath worker_;
  const fastpath::TestFlow flow_{0, packet::Protocol::kUdp};
};

TEST_F(HostOutputTest, RelaysOnlyAnAuthenticDatagramToItsOwnHost) {
  const auto reply = packet::BuildPacket({.destination = flow_.binding.GetInsideEndpoint()});
  for (const bool is_message : {false, true}) {
    const Buffer original =
        is_message ? BuildDatagram(tunnel::Type::kShardMessage, tunnel::MessageType::kMapChunk,
                                   AsBytes("map"))
                   : BuildDatagram(tunnel::Type::kDelivery, tunnel::MessageType::kPacket, reply);
    Buffer relayed = original;
    if (is_message) {
      relayed.resize(original.size() + sizeof(Ipv4Address));
      StoreUnaligned(&relayed[original.size()], flow_.binding.inside_address);
    }
    worker_.ReceiveDatagram(relayed);
    ASSERT_EQ(worker_.sent_datagrams.size(), 1);
    EXPECT_EQ(worker_.sent_datagrams[0], std::pair(flow_.attachment.GetHostEndpoint(), original));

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

}  // namespace
}  // namespace shardnat::shard
