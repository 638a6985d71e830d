#include "shard/data_path.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "shard/testing/test_data_path.h"
#include "tunnel/datagram.h"
#include "tunnel/keys.h"

namespace shardnat::shard {
namespace {

using fastpath::TestFlow;
using packet::Protocol;

class DataPathTest : public testing::Test {
 protected:
  // With the current time of the host's clock.
  tunnel::Buffer BuildOutbound(const TestFlow& flow) const {
    return flow.EncapsulateOutbound(flow.BuildOutboundPacket(),
                                    tunnel::ToCoarseTime(fastpath::ToNanoseconds(worker_.now)));
  }
  // Whether the fast path has translated the datagram, or a slice has received it.
  bool IsAccepted(const tunnel::Buffer& datagram) {
    worker_.ReceiveDatagram(datagram);
    return !worker_.uplink_packets.empty() || !worker_.slice_inputs.empty();
  }
  bool IsTranslated(const TestFlow& flow) {
    worker_.ReceiveDatagram(BuildOutbound(flow));
    return !worker_.uplink_packets.empty();
  }
  bool IsReplyDelivered(const TestFlow& flow) {
    worker_.ReceiveDatagram(flow.EncapsulateInbound(flow.BuildInboundPacket()));
    return !worker_.sent_datagrams.empty();
  }
  void SetBlockedDestinations(std::vector<Ipv4Prefix> prefixes) {
    worker_.config.blocked_destinations = std::move(prefixes);
    worker_.path.Reload();
    worker_.RunFor(1ms);
  }

  TestDataPath worker_;
  TestFlow flow_{0, Protocol::kUdp};
  TestFlow other_flow_{1, Protocol::kUdp};
};

// The second datagram misses the session that the first is opening. Later ones find it, and take
// the queue that the next iteration reads first.
TEST_F(DataPathTest, DatagramThatMissesItsNewSessionIsProcessedInTheSameIteration) {
  auto& credits = worker_.path.tables().GetEntry<fastpath::AdmissionEntry>(0)->credits;
  worker_.WriteVmRecord(flow_);
  int unread_count = 2;
  worker_.path.ReadFirstPackets(worker_.now, InputState::kDrained, [&](size_t /*max_count*/) {
    if (unread_count == 0 || !credits.TryTakeCredit(flow_.attachment.tenant)) return 0;
    --unread_count;
    worker_.path.HandleFirstPacket(worker_.now, worker_.now, BuildOutbound(flow_));
    return 1;
  });
  EXPECT_EQ(worker_.slice_inputs.size(), 2);
}

// The echo may leave before the translated packet, which a crash of the process would then lose.
TEST_F(DataPathTest, EchoLeavesAPacketThatTheWorkerTranslatesToItsProgress) {
  constexpr tunnel::PathIndex kPath = tunnel::GetRouterPath(RouterId{1});
  const tunnel::ClusterKey key = tunnel::DeriveClusterKeys(worker_.config.cluster_keys)->front();
  const auto send_probe = [&](tunnel::Round round) {
    tunnel::Buffer probe;
    tunnel::AppendProbe(kPath, round, key.id, key.probe_key, probe);
    worker_.ReceiveDatagram(probe);
    return tunnel::ReadHeader<tunnel::Probe>(worker_.sent_datagrams.at(0).second).value();
  };
  worker_.WriteVmRecord(flow_);
  worker_.AddSession(flow_);
  send_probe(7);
  tunnel::Buffer datagram = BuildOutbound(flow_);
  auto hop = LoadUnaligned<tunnel::HopHeader>(datagram.data());
  hop.path = kPath;
  hop.round = 8;
  StoreUnaligned(datagram.data(), hop);
  worker_.ReceiveDatagram(datagram);
  ASSERT_EQ(worker_.uplink_packets.size(), 1);
  const tunnel::RoundReport report = send_probe(8).rounds[0];
  EXPECT_EQ(report.datagram_count, 1);
  EXPECT_EQ(report.worker_class_mask, 1);
}

TEST_F(DataPathTest, ReloadBlocksAndUnblocksExistingSessions) {
  for (const TestFlow& flow : {flow_, other_flow_}) {
    worker_.WriteVmRecord(flow);
    worker_.AddSession(flow);
    EXPECT_TRUE(IsTranslated(flow));
  }
  SetBlockedDestinations({{flow_.binding.remote_address}});
  EXPECT_FALSE(IsAccepted(BuildOutbound(flow_)));
  EXPECT_EQ(worker_.CountDrops("blocked_destination"), 1);
  EXPECT_TRUE(IsTranslated(other_flow_));
  SetBlockedDestinations({});
  EXPECT_TRUE(IsTranslated(flow_));
}

TEST_F(DataPathTest, ReplicatedSessionToBlockedDestinationIsNotTranslated) {
  SetBlockedDestinations({{flow_.binding.remote_address}});
  worker_.WriteVmRecord(flow_);
  worker_.AddSession(flow_);
  EXPECT_FALSE(IsAccepted(BuildOutbound(flow_)));
}

TEST_F(DataPathTest, AddressesOfShardsAreBlocked) {
  worker_.WriteVmRecord(flow_);
  worker_.AddSession(flow_);
  EXPECT_TRUE(IsTranslated(flow_));
  worker_.state.registrations.Put({{.id = ShardId{3}, .endpoint = {flow_.binding.remote_address}}});
  worker_.path.HandleClusterState(worker_.now, worker_.state);
  worker_.RunFor(1ms);
  EXPECT_FALSE(IsAccepted(BuildOutbound(flow_)));
}

TEST_F(DataPathTest, AddressesOfHostsAreBlocked) {
  flow_.binding.remote_address = other_flow_.attachment.host_address;
  EXPECT_TRUE(IsAccepted(BuildOutbound(flow_)));
  worker_.WriteVmRecord(other_flow_);
  EXPECT_FALSE(IsAccepted(BuildOutbound(flow_)));

  TestFlow flow_without_record(2, Protocol::kUdp);
  flow_without_record.binding.remote_address = flow_without_record.attachment.host_address;
  EXPECT_FALSE(IsAccepted(BuildOutbound(flow_without_record)));
}

TEST_F(DataPathTest, CapturedFirstPacketGoesStaleAlsoIfItsVmIsSilent) {
  worker_.WriteVmRecord(flow_);
  const tunnel::Buffer captured = BuildOutbound(flow_);
  EXPECT_TRUE(IsAccepted(captured));
  worker_.RunFor(worker_.config.link.max_packet_age);
  EXPECT_TRUE(IsAccepted(captured));
  worker_.RunFor(100ms);
  EXPECT_FALSE(IsAccepted(captured));
  EXPECT_EQ(worker_.CountDrops("stale_packet"), 1);
  EXPECT_TRUE(IsAccepted(BuildOutbound(flow_)));
}

TEST_F(DataPathTest, CapturedPacketOfASessionGoesStaleAlsoIfItsVmIsSilent) {
  worker_.WriteVmRecord(flow_);
  worker_.AddSession(flow_);
  const tunnel::Buffer captured = BuildOutbound(flow_);
  EXPECT_TRUE(IsAccepted(captured));
  worker_.RunFor(worker_.config.link.max_packet_age);
  EXPECT_TRUE(IsAccepted(captured));
  worker_.RunFor(300ms);  // Send times have a resolution of 67 ms.
  EXPECT_FALSE(IsAccepted(captured));
  EXPECT_TRUE(IsAccepted(BuildOutbound(flow_)));
}

// A known issue.
TEST_F(DataPathTest, CapturedPacketIsStaleAtAWorkerThatHasNotHeardFromItsVm) {
  worker_.WriteVmRecord(flow_);
  const tunnel::Buffer captured = BuildOutbound(flow_);
  worker_.RunFor(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(IsAccepted(captured)), "IsAccepted");
}

TEST_F(DataPathTest, HostMessageFromAClockThatWasSetBackGetsTheEarlierClock) {
  worker_.WriteVmRecord(flow_);
  ASSERT_TRUE(IsAccepted(BuildOutbound(flow_)));
  worker_.RunFor(10s);
  const tunnel::CoarseTime earlier_clock =
      tunnel::ToCoarseTime(fastpath::ToNanoseconds(worker_.now));
  std::array<uint8_t, sizeof(Ipv4Address)> body{};
  Store32(body.data(), flow_.binding.inside_address.value);
  tunnel::Buffer hello;
  tunnel::AppendAttachedDatagram(tunnel::Type::kHostMessage,
                                 {.attachment = flow_.attachment,
                                  .stamp = {.send_time = earlier_clock - 1'000'000,
                                            .message_type = tunnel::MessageType::kHello}},
                                 flow_.GetLocation().key, body, hello);
  worker_.RunFor(0s);
  worker_.ReceiveDatagram(hello);
  const tunnel::Buffer& answer = worker_.sent_datagrams.at(0).second;
  ASSERT_GE(answer.size(), sizeof(tunnel::AttachedHeader) + sizeof(earlier_clock));
  EXPECT_NEAR(LoadUnaligned<tunnel::CoarseTime>(&answer[sizeof(tunnel::AttachedHeader)]),
              earlier_clock, 2);
}

TEST_F(DataPathTest, OnlyCloseNoticesAreSkippedAndCounted) {
  const auto build_message = [&](tunnel::MessageType type) {
    tunnel::Buffer datagram;
    tunnel::AppendAttachedDatagram(tunnel::Type::kHostMessage, {.stamp = {.message_type = type}},
                                   flow_.GetLocation().key, {}, datagram);
    return datagram;
  };
  EXPECT_TRUE(worker_.path.TrySkipCloseNotices(build_message(tunnel::MessageType::kCloseNotices)));
  EXPECT_FALSE(worker_.path.TrySkipCloseNotices(build_message(tunnel::MessageType::kPathEcho)));
  EXPECT_FALSE(worker_.path.TrySkipCloseNotices(BuildOutbound(flow_)));
  EXPECT_FALSE(worker_.path.TrySkipCloseNotices({}));
  ShardStatus status;
  worker_.path.AddToStatus(status);
  EXPECT_EQ(status.drops.at("close_notices_skipped"), 1);
}

TEST_F(DataPathTest, CapturedSliceMessageGoesStaleAlsoAfterItsSenderRestarts) {
  const auto build_message = [&](uint32_t sender, Time send_time) {
    tunnel::Buffer datagram;
    tunnel::AppendSliceMessage(
        {.sender = sender,
         .send_time = tunnel::ToCoarseTime(fastpath::ToNanoseconds(send_time)),

         .message_type = tunnel::MessageType::kSliceTopic},
        fastpath::GetTestKey(), AsBytes("message"), datagram);
    return datagram;
  };
  const tunnel::Buffer captured = build_message(1, worker_.now);
  EXPECT_TRUE(IsAccepted(captured));
  worker_.RunFor(worker_.config.link.max_packet_age + 100ms);
  EXPECT_FALSE(IsAccepted(captured));
  EXPECT_TRUE(IsAccepted(build_message(1, worker_.now)));
  EXPECT_TRUE(IsAccepted(build_message(2, Time(1s))));
  EXPECT_FALSE(IsAccepted(captured));
  EXPECT_EQ(worker_.CountDrops("stale_packet"), 2);
}

TEST_F(DataPathTest, DeliveryOfTheFastPathKeepsThePacketsAge) {
  worker_.WriteVmRecord(flow_);
  worker_.AddSession(flow_);
  tunnel::Buffer datagram = flow_.EncapsulateInbound(flow_.BuildInboundPacket());
  StoreUnaligned(&datagram[offsetof(tunnel::HopHeader, age_us)], uint32_t{400'000});
  worker_.ReceiveDatagram(datagram);
  const auto hop = LoadUnaligned<tunnel::HopHeader>(worker_.sent_datagrams.at(0).second.data());
  EXPECT_EQ(hop.type, tunnel::Type::kDelivery);
  EXPECT_EQ(hop.age_us, 400'000);
}

TEST_F(DataPathTest, NewHostOfVmHasItsOwnClock) {
  EXPECT_TRUE(IsAccepted(BuildOutbound(flow_)));
  ++flow_.attachment.move_counter;
  ++flow_.attachment.host_address.value;
  EXPECT_TRUE(IsAccepted(flow_.EncapsulateOutbound(flow_.BuildOutboundPacket(), 1)));
}

TEST_F(DataPathTest, DetachedVmCannotSendUntilItIsAttachedAgain) {
  worker_.WriteVmRecord(flow_, /*is_detached=*/true);
  EXPECT_FALSE(IsAccepted(BuildOutbound(flow_)));
  EXPECT_EQ(worker_.CountDrops("superseded_attachment"), 1);
  ++flow_.attachment.move_counter;
  EXPECT_TRUE(IsAccepted(BuildOutbound(flow_)));
}

TEST_F(DataPathTest, SilentVmWithoutRecordIsForgottenUnlessItHasSessions) {
  for (const TestFlow& flow : {flow_, other_flow_}) EXPECT_TRUE(IsAccepted(BuildOutbound(flow)));
  worker_.AddSession(flow_);
  for (int minute = 0; minute < 60; ++minute) worker_.RunFor(60s);
  worker_.AddSession(other_flow_);
  EXPECT_TRUE(IsReplyDelivered(flow_));
  EXPECT_FALSE(IsReplyDelivered(other_flow_));
}

TEST_F(DataPathTest, TruncatedInboundPacketIsDropped) {
  tunnel::Buffer datagram = flow_.EncapsulateInbound(flow_.BuildInboundPacket());
  EXPECT_TRUE(IsAccepted(datagram));
  Store16(&datagram[sizeof(tunnel::HopHeader) + packet::ipv4::kLengthOffset], 1000);
  EXPECT_FALSE(IsAccepted(datagram));
  EXPECT_EQ(worker_.CountDrops("malformed_datagram"), 1);
}

TEST_F(DataPathTest, ReplyIsAcceptedOnlyFromAConfiguredRouter) {
  worker_.WriteVmRecord(flow_);
  worker_.AddSession(flow_);
  ASSERT_TRUE(IsReplyDelivered(flow_));
  worker_.ReceiveDatagram(flow_.EncapsulateInbound(flow_.BuildInboundPacket()),
                          flow_.attachment.GetHostEndpoint());
  EXPECT_TRUE(worker_.sent_datagrams.empty());
  worker_.config.routers.front().id = RouterId{1};
  worker_.path.Reload();
  EXPECT_FALSE(IsReplyDelivered(flow_));
  EXPECT_EQ(worker_.CountDrops("unauthentic_datagram"), 2);
}

}  // namespace
}  // namespace shardnat::shard
