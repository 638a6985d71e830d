// Attachments, VM moves, and what a router accepts from a host.

#include <gmock/gmock.h>

#include "router/testing/test_fabric.h"

namespace shardnat::router {
namespace {

using host::AttachmentState;
using wire::PeerKind;

class HostRegistryTest : public ::testing::Test, public TestFabric {
 protected:
  AttachmentState GetAttachmentState(int host) { return hosts[host]->GetStatus().vms.at(0).state; }
};

TEST_F(HostRegistryTest, MovedVmReceivesFirstAndItsOldHostCannotSend) {
  for (int host = 1; host < kHostCount; ++host) {
    ASSERT_TRUE(hosts[host]->AttachVm(MakeAttachment(host, host)).ok());
    network.RunFor(2ms);
    EXPECT_EQ(ExchangePackets(5ms, host).lost_count, 0);
    EXPECT_EQ(ExchangePackets(5ms, host - 1).lost_count, 10);
    EXPECT_EQ(GetAttachmentState(host), AttachmentState::kAccepted);
    EXPECT_EQ(GetAttachmentState(host - 1), AttachmentState::kRejected);
  }
  for (int router = 0; router < kRouterCount; ++router) StartRouter(router);
  network.RunFor(1s);
  EXPECT_EQ(ExchangePackets(5ms, kHostCount - 1).lost_count, 0);
  EXPECT_EQ(GetAttachmentState(0), AttachmentState::kRejected);
}

TEST_F(HostRegistryTest, HoldsRepliesBetweenDetachAndAttach) {
  ASSERT_TRUE(hosts[0]->DetachVm(kTestVm).ok());
  network.RunFor(2ms);
  SendFromInternet({.source = kTestServer, .destination = kTestPublic});
  network.RunFor(1200ms);
  EXPECT_EQ(GetRouterDropCount("vm_unreachable"), 1);
  SendFromInternet({.source = kTestServer, .destination = kTestPublic});
  network.RunFor(300ms);
  ASSERT_TRUE(hosts[1]->AttachVm(MakeAttachment(1, 1)).ok());
  network.RunFor(2ms);
  EXPECT_EQ(vm_devices[0].packets.size(), 0);
  EXPECT_EQ(vm_devices[1].packets.size(), 1);
}

TEST_F(HostRegistryTest, EveryRouterLearnsAndForgetsManyVms) {
  constexpr uint64_t kVmCount = 3'000;
  for (uint64_t index = 0; index < kVmCount; ++index) {
    const wire::Attachment attachment{VmId{1000 + index}, kTestTenant, {}, HostId{1}};
    ASSERT_TRUE(hosts[1]->AttachVm(wire::SignAttachment(wire::kTestKey, attachment)).ok());
  }
  Random random(1);
  network.SetFilter([&](wire::TestNetwork::Transmission&) { return random.DrawBelow(50) != 0; });
  network.RunFor(3s);
  for (const auto& router : routers) EXPECT_EQ(router->GetStatus().remote_vm_count, kVmCount + 1);
  StartHost(1);
  network.RunFor(3s);
  for (const auto& router : routers) EXPECT_EQ(router->GetStatus().remote_vm_count, 1);
}

TEST_F(HostRegistryTest, AttachmentIsValidWhileItsKeyIsInTheRing) {
  ASSERT_TRUE(hosts[0]->AttachVm(MakeAttachment(0, 0, wire::kOtherTestKey)).ok());
  EXPECT_EQ(GetAttachmentState(0), AttachmentState::kPending);
  for (const bool has_key : {false, true, false}) {
    config.cluster_keys = {wire::kTestKey};
    if (has_key) config.cluster_keys.push_back(wire::kOtherTestKey);
    for (auto& router : routers) router->Reload(config);
    EXPECT_EQ(ExchangePackets(5ms).lost_count, has_key ? 0 : 10);
    EXPECT_EQ(GetAttachmentState(0),
              has_key ? AttachmentState::kAccepted : AttachmentState::kRejected);
  }
}

TEST_F(HostRegistryTest, BlocksUnderlayAndSpecialPurposeDestinations) {
  config.blocked_destinations = {*ParseIpv4Prefix("172.16.1.0/24"),
                                 *ParseIpv4Prefix("172.16.0.0/12")};
  for (auto& router : routers) router->Reload(config);
  for (const char* address :
       {"127.0.0.1", "169.254.0.1", "224.0.0.1", "172.31.255.255", "192.168.1.2"}) {
    SendFromVm(0, {.source = kTestInside, .destination = {*ParseIpv4Address(address), 80}});
  }
  EXPECT_EQ(GetRouterDropCount("blocked_destination"), 5);
  EXPECT_EQ(shards[0]->packet_count, 0);
}

TEST_F(HostRegistryTest, HostCanSendOnlyAsItsOwnAttachments) {
  constexpr HostId kHost{99};
  constexpr VmId kOwnVm{5};
  constexpr TenantId kOwnTenant{2};
  wire::TestPeer host(network, {wire::MakePeerId(kHost), 0,
                                wire::DeriveNodeKeys({wire::kTestKey}, PeerKind::kHost, 99)});
  wire::Link& link = host.Connect(wire::MakePeerId(RouterId{0}, 0));
  const std::vector attachments = {
      wire::SignAttachment(wire::kTestKey, {kOwnVm, kOwnTenant, kTestInsideAddress, kHost}),
      MakeAttachment(0, 0)};
  link.PublishState(wire::EncodeState(wire::NodeState{}, attachments));
  network.RunFor(5ms);
  EXPECT_EQ(GetRouterDropCount("invalid_attachment"), 1);

  const auto packet = packet::BuildPacket({.source = kTestInside, .destination = kTestServer});
  const auto spoofed = packet::BuildPacket({.source = kTestPublic, .destination = kTestServer});
  link.SendFrame(wire::OutboundHeader{kTestVm, kTestTenant, 1, kTestSlice}, packet);
  link.SendFrame(wire::OutboundHeader{kOwnVm, kTestTenant, 1, kTestSlice}, packet);
  link.SendFrame(wire::OutboundHeader{kOwnVm, kOwnTenant, 1, kTestSlice}, spoofed);
  link.SendFrame(wire::LookupHeader{kOwnVm, kOwnTenant, 1, kTestSlice}, packet);
  link.SendFrame(wire::EgressHeader{1, kTestSlice}, spoofed);
  link.SendFrame(wire::OutboundHeader{kOwnVm, kOwnTenant, 1, kTestSlice},
                 Bytes(packet).first(packet.size() - 1));
  network.RunFor(5ms);
  EXPECT_EQ(GetRouterDropCount("truncated_packet"), 1);
  EXPECT_EQ(GetRouterDropCount("not_attached"), 1);
  EXPECT_EQ(GetRouterDropCount("spoofed_source"), 2);
  EXPECT_EQ(GetRouterDropCount("forbidden_frame"), 2);
  EXPECT_EQ(shards[0]->packet_count + internet.packets.size(), 0);

  const wire::AnnouncementRecord announcement{{kTestPrefix.base, 30}, 9, kTestSlice};
  link.PublishState(wire::EncodeState(wire::NodeState{}, std::vector{announcement}));
  network.RunFor(5ms);
  EXPECT_EQ(routers[0]->GetStatus().routes.at(0).epoch, 1);
  EXPECT_EQ(GetRouterDropCount("malformed_message"), 1);
}

}  // namespace
}  // namespace shardnat::router
