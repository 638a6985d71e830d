// Shows that each check of the endpoints' observations can fail, with the test as the gateway.

#include <gmock/gmock.h>

#include "packet/checksum.h"
#include "sim/delivery_checker.h"
#include "sim/traffic.h"

namespace shardnat::sim {
namespace {

using packet::PacketBuffer;
using packet::Protocol;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Ipv4Address kInsideAddress = Ipv4Address::FromOctets(10, 0, 0, 2);
constexpr Vm kFirstVm{VmId{1}, TenantId{1}, kInsideAddress};
constexpr Vm kSecondVm{VmId{2}, TenantId{2}, kInsideAddress};
constexpr Endpoint kPublic{Ipv4Address::FromOctets(198, 18, 0, 0), 2000};
constexpr Endpoint kOtherPublic{kPublic.address, 2001};
constexpr Endpoint kOtherRemote{GetServerAddress(1), 80};

class CheckersTest : public testing::Test, public Gateway {
 public:
  void SendFromVm(VmId /*vm*/, PacketBuffer packet) override { last_packet_ = std::move(packet); }
  void SendFromInternet(PacketBuffer packet) override { last_packet_ = std::move(packet); }

 protected:
  void RewriteEndpoint(size_t address_offset, size_t port_offset, Endpoint endpoint) {
    Store32(&last_packet_[address_offset], endpoint.address.value);
    Store16(&last_packet_[packet::ipv4::kMinHeaderSize + port_offset], endpoint.port);
    packet::StoreIpChecksum(last_packet_.data());
    packet::StoreTransportChecksum(last_packet_);
  }
  void DeliverToServer(Endpoint source) {
    RewriteEndpoint(packet::ipv4::kSourceOffset, packet::kSourcePortOffset, source);
    traffic_.ReceivePacket(std::nullopt, PacketBuffer(last_packet_));
  }
  void DeliverToVm(VmId vm, Endpoint destination) {
    RewriteEndpoint(packet::ipv4::kDestinationOffset, packet::kDestinationPortOffset, destination);
    traffic_.ReceivePacket(vm, PacketBuffer(last_packet_));
  }
  const Flow& AdmitFlow(const FlowSpec& spec, Endpoint source) {
    const Flow& flow = traffic_.OpenFlow(spec);
    DeliverToServer(source);
    if (spec.protocol == Protocol::kTcp) DeliverToVm(flow.vm, flow.key.inside);
    return flow;
  }
  void ExpectViolation(const std::string& text) {
    EXPECT_THAT(world_.violations(), ElementsAre(HasSubstr(text)));
  }

  const nat::Settings settings_{};
  World world_{1};
  SafetyChecker safety_{world_, settings_};
  Traffic traffic_{world_, *this, safety_, settings_, /*max_packet_age=*/0s};
  DeliveryChecker deliveries_{world_, traffic_, 1s};
  PacketBuffer last_packet_;
};

TEST_F(CheckersTest, DelayedReplyRefreshesAFlowOnlyIfItWasSentWithinTheTimeout) {
  for (const bool is_within_timeout : {true, false}) {
    const Flow& flow =
        AdmitFlow({kFirstVm, Protocol::kUdp}, is_within_timeout ? kPublic : kOtherPublic);
    world_.RunFor(settings_.timeouts.udp - (is_within_timeout ? 1ms : 0ms));
    traffic_.SendPacket(flow, Side::kServer);
    world_.RunFor(100ms);
    DeliverToVm(flow.vm, flow.key.inside);
    EXPECT_EQ(flow.IsLive(world_.now()), is_within_timeout);
  }
}

TEST_F(CheckersTest, ChangedEndpointIsAViolationOnlyWhileTheFlowLives) {
  const Flow& flow = AdmitFlow({kFirstVm, Protocol::kUdp}, kPublic);
  world_.RunFor(settings_.timeouts.udp);
  traffic_.SendPacket(flow, Side::kVm);
  DeliverToServer(kOtherPublic);
  EXPECT_THAT(world_.violations(), IsEmpty());

  world_.RunFor(settings_.timeouts.udp - 1ms);
  traffic_.SendPacket(flow, Side::kVm);
  DeliverToServer(kPublic);
  ExpectViolation("P0: the public endpoint");
}

TEST_F(CheckersTest, ExpiredEndpointIsValidOnlyInAPacketOlderThanTheIdleTimeout) {
  const Flow& flow = AdmitFlow({kFirstVm, Protocol::kUdp}, kPublic);
  traffic_.SendPacket(flow, Side::kVm);
  const PacketBuffer older_packet = last_packet_;
  world_.RunFor(2ms);
  traffic_.SendPacket(flow, Side::kVm);
  const PacketBuffer newer_packet = last_packet_;
  world_.RunFor(settings_.timeouts.udp - 1ms);
  traffic_.SendPacket(flow, Side::kVm);
  DeliverToServer(kOtherPublic);

  last_packet_ = older_packet;
  DeliverToServer(kPublic);
  EXPECT_THAT(world_.violations(), IsEmpty());
  EXPECT_EQ(flow.public_endpoint, kOtherPublic);
  last_packet_ = newer_packet;
  DeliverToServer(kPublic);
  ExpectViolation("P0: the public endpoint");
}

TEST_F(CheckersTest, DoubleBindingCountsAcrossProtocolsAndRemotes) {
  const Flow& half_closed = AdmitFlow({kFirstVm}, kPublic);
  traffic_.SendFin(half_closed, Side::kVm);
  world_.RunFor(1h);
  AdmitFlow({kSecondVm, Protocol::kUdp, kOtherRemote}, kPublic);
  ExpectViolation("P2: double binding");
}

TEST_F(CheckersTest, ReuseWithinTheQuarantine) {
  traffic_.ResetFlow(AdmitFlow({kFirstVm}, kPublic), Side::kVm);
  world_.RunFor(settings_.port_quarantine - 1ms);
  AdmitFlow({kSecondVm, Protocol::kUdp, kOtherRemote}, kPublic);
  ExpectViolation("P2: early port reuse");
}

TEST_F(CheckersTest, ReuseTowardsAnEarlierRemote) {
  traffic_.ResetFlow(AdmitFlow({kFirstVm}, kPublic), Side::kVm);
  world_.RunFor(settings_.port_quarantine);
  traffic_.ResetFlow(AdmitFlow({kSecondVm, Protocol::kTcp, kOtherRemote}, kPublic), Side::kVm);
  EXPECT_THAT(world_.violations(), IsEmpty());

  world_.RunFor(settings_.port_quarantine);
  AdmitFlow({kSecondVm}, kPublic);
  ExpectViolation("P2: early port reuse");
}

TEST_F(CheckersTest, LatePacketOfThePortsPreviousFlow) {
  traffic_.SendPacket(AdmitFlow({kFirstVm, Protocol::kUdp}, kPublic), Side::kVm);
  const PacketBuffer late_packet = last_packet_;
  world_.RunFor(1h);
  AdmitFlow({kSecondVm, Protocol::kUdp}, kPublic);
  EXPECT_THAT(world_.violations(), IsEmpty());

  last_packet_ = late_packet;
  DeliverToServer(kPublic);
  ExpectViolation("P2: double binding");
}

TEST_F(CheckersTest, ReplyAtAnotherTenantsVm) {
  const Flow& flow = AdmitFlow({kFirstVm}, kPublic);
  traffic_.SendPacket(flow, Side::kServer);
  DeliverToVm(kSecondVm.id, flow.key.inside);
  ExpectViolation("misdelivered");
}

TEST_F(CheckersTest, CorruptedPayload) {
  traffic_.OpenFlow({kFirstVm, Protocol::kUdp});
  ++last_packet_.back();
  traffic_.ReceivePacket(std::nullopt, last_packet_);
  ExpectViolation("P0: corrupted");
}

TEST_F(CheckersTest, ResetFromTheGateway) {
  const Flow& flow = AdmitFlow({kFirstVm}, kPublic);
  traffic_.ReceivePacket(
      flow.vm, packet::BuildPacket({.source = flow.key.remote,
                                    .destination = flow.key.inside,
                                    .tcp_flags = packet::tcp::kRst,
                                    .sequence = packet::ParsePacket(last_packet_).GetTcpAck()}));
  ExpectViolation("P0: the gateway reset");
}

TEST_F(CheckersTest, FlowAboveTheCap) {
  safety_.ExpectSessionCap(kFirstVm.tenant, 1);
  AdmitFlow({kFirstVm}, kPublic);
  EXPECT_THAT(world_.violations(), IsEmpty());
  AdmitFlow({kFirstVm}, kOtherPublic);
  ExpectViolation("P5");
}

TEST_F(CheckersTest, LostFirstPacket) {
  traffic_.OpenFlow({kFirstVm});
  deliveries_.AddExcuse({.tenant = kSecondVm.tenant});
  world_.RunFor(1s);
  deliveries_.CheckDeliveries();
  ExpectViolation("P6: first packet");
}

TEST_F(CheckersTest, LimitExcusesOneFirstPacketForEachRefusalOfItsFlow) {
  deliveries_.ExpectLimit(/*max_wait=*/1s);
  const Flow& flow = traffic_.OpenFlow({kFirstVm});
  traffic_.SendPacket(flow, Side::kVm);
  world_.RunFor(1s);
  deliveries_.CheckDeliveries();
  world_.RunFor(2s);
  deliveries_.CheckDeliveries(std::array{flow.key, flow.key});
  EXPECT_THAT(world_.violations(), IsEmpty());
  deliveries_.CheckDeliveries(std::array{flow.key, packet::FlowKey{}});
  ExpectViolation("P6: first packet");
}

TEST_F(CheckersTest, LostRepetitionOfAnAnsweredSyn) {
  const Flow& flow = traffic_.OpenFlow({kFirstVm});
  DeliverToServer(kPublic);
  const PacketBuffer syn_ack = last_packet_;
  world_.RunFor(1ms);
  traffic_.SendPacket(flow, Side::kVm);
  last_packet_ = syn_ack;
  DeliverToVm(flow.vm, flow.key.inside);
  DeliverToServer(kPublic);
  world_.RunFor(1s);
  deliveries_.CheckDeliveries();
  ExpectViolation("P1: packet");
}

TEST_F(CheckersTest, CopyNeedsARetryOnlyAtTheStartOfASessionWithTheSameEndpoint) {
  const Flow& flow = AdmitFlow({kFirstVm, Protocol::kUdp}, kPublic);
  const auto needs_retry_after = [&](Duration delay) {
    world_.RunFor(delay);
    traffic_.SendPacket(flow, Side::kVm);
    traffic_.RecordStrandedPacket(traffic_.packets().back().id, /*replica_start_time=*/Time());
    return traffic_.packets().back().needs_retry;
  };
  EXPECT_FALSE(needs_retry_after(1s));
  DeliverToServer(kPublic);
  EXPECT_FALSE(needs_retry_after(1ms));
  EXPECT_TRUE(needs_retry_after(settings_.timeouts.udp));
  DeliverToServer(kPublic);
  EXPECT_TRUE(needs_retry_after(1ms));
  EXPECT_FALSE(needs_retry_after(100ms));
}

TEST_F(CheckersTest, RefusalOfADeliveredPacketWhileAnotherFlowLosesOne) {
  const Flow& admitted = AdmitFlow({kFirstVm}, kPublic);
  const Flow& lost = traffic_.OpenFlow({kFirstVm});
  deliveries_.CheckRefusalsPerFlow(std::array{lost.key});
  EXPECT_THAT(world_.violations(), IsEmpty());
  deliveries_.CheckRefusalsPerFlow(std::array{admitted.key});
  ExpectViolation("P4");
}

TEST_F(CheckersTest, ExcuseForFirstPacketsDoesNotCoverEstablishedFlows) {
  const Flow& flow = AdmitFlow({kFirstVm, Protocol::kUdp}, kPublic);
  deliveries_.AddExcuse({DeliveryChecker::Scope::kFirstPackets});
  traffic_.OpenFlow({kFirstVm});
  traffic_.SendPacket(flow, Side::kVm);
  world_.RunFor(1s);
  deliveries_.CheckDeliveries();
  ExpectViolation("P1: packet");
}

}  // namespace
}  // namespace shardnat::sim
