#include "slice/slice.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "nat/session_table.h"
#include "slice/testing/scripted_replica.h"
#include "slice/testing/single_slice_map.h"

namespace shardnat::slice {
namespace {

using packet::tcp::kAck;
using packet::tcp::kRst;
using packet::tcp::kSyn;
using replication::OwnershipCause;

constexpr PacketHeader kOtherTenant{.vm = VmId{2}, .tenant = TenantId{2}};

class SliceTest : public testing::Test {
 protected:
  SliceTest() { owner_.StartOwning(); }

  void SendSyns(int count) {
    for (int port = 1; port <= count; ++port) owner_.ReceiveFromVm(MakeSegment(kSyn, port));
  }
  void OpenFlow() {
    owner_.ReceiveFromVm(MakeSegment(kSyn));
    owner_.CommitLog(&buddy_);
  }
  void EstablishFlow() {
    OpenFlow();
    owner_.ReceiveReply(kSyn | kAck);
    owner_.CommitLog(&buddy_);
  }

  ScriptedReplica owner_{kSliceA};
  ScriptedReplica buddy_{kSliceA};
};

TEST_F(SliceTest, FirstPacketsLeaveInOrderAfterTheCommit) {
  owner_.ReceiveFromVm(MakeDatagram("first"));
  owner_.ReceiveFromVm(MakeDatagram("second"));
  const Time arrival = owner_.now;
  owner_.RunFor(100ms);
  EXPECT_TRUE(owner_.egress.empty());
  EXPECT_EQ(owner_.slice.GetOldestHeldArrival(), arrival);

  owner_.CommitLog();
  ASSERT_EQ(owner_.egress.size(), 2);
  EXPECT_EQ(AsStringView(owner_.egress[0].GetView().GetPayload()), "first");
  EXPECT_EQ(owner_.slice.GetSessionCount(), 1);
  EXPECT_EQ(owner_.slice.GetOldestHeldArrival(), kNever);
}

TEST_F(SliceTest, UncommittedFlowIsRefusedSilentlyAndLeavesNoSession) {
  owner_.ReceiveFromVm(MakeSegment(kSyn));
  owner_.RunFor(1s);
  EXPECT_EQ(owner_.GetRefusalCount(Refusal::kBuddyUnreachable), 1);
  owner_.CommitLog(&buddy_);  // The Create.
  owner_.CommitLog(&buddy_);  // The Delete.
  EXPECT_TRUE(owner_.egress.empty());
  EXPECT_TRUE(owner_.deliveries.empty());
  EXPECT_EQ(owner_.slice.GetSessionCount(), 0);
  EXPECT_EQ(buddy_.slice.GetSessionCount(), 0);
}

TEST_F(SliceTest, FirstPacketWaitsForANewBuddy) {
  owner_.log.has_buddy = false;
  owner_.ReceiveFromVm(MakeSegment(kSyn));
  owner_.RunFor(500ms);
  EXPECT_EQ(owner_.slice.GetSessionCount(), 0);
  owner_.log.has_buddy = true;
  owner_.RunFor();
  owner_.CommitLog();
  EXPECT_EQ(owner_.egress.size(), 1);
}

TEST_F(SliceTest, BacklogIsAdmittedAtTwiceItsArrivalRate) {
  owner_.log.has_buddy = false;
  for (int port = 1; port <= 800; ++port) {
    owner_.ReceiveFromVm(MakeSegment(kSyn, port));
    owner_.RunFor(1ms);
  }
  owner_.log.has_buddy = true;
  owner_.RunFor(100ms);
  EXPECT_NEAR(owner_.slice.GetSessionCount(), 200, 25);
  owner_.RunFor(300ms);
  EXPECT_EQ(owner_.slice.GetSessionCount(), 800);
}

TEST_F(SliceTest, BacklogShrinksWhileEachPollFollowsManyNewFlows) {
  constexpr int kFlowsPerPoll = 100;
  int port = 0;
  for (int poll = 0; poll < 30; ++poll, owner_.now += 10ms) {
    owner_.log.has_buddy = poll >= 10;
    for (int count = 0; count < kFlowsPerPoll; ++count) {
      owner_.ReceiveFromVm(MakeSegment(kSyn, ++port));
    }
    owner_.slice.Poll(owner_.now, InputState::kBacklogged);
  }
  EXPECT_EQ(owner_.slice.GetSessionCount(), port);
}

TEST_F(SliceTest, CommitWithoutLeaseTranslatesNothing) {
  owner_.ReceiveFromVm(MakeSegment(kSyn));
  owner_.has_lease = false;
  owner_.CommitLog();
  EXPECT_TRUE(owner_.egress.empty());
  EXPECT_EQ(owner_.GetRefusalCount(Refusal::kBuddyUnreachable), 1);
}

TEST_F(SliceTest, SynAckNeedsNoBuddy) {
  OpenFlow();
  owner_.log.has_buddy = false;
  owner_.ReceiveReply(kSyn | kAck);
  EXPECT_EQ(owner_.deliveries.size(), 1);
}

TEST_F(SliceTest, SynAfterACloseIsAdmittedAgainOnTheSamePort) {
  EstablishFlow();
  owner_.ReceiveFromVm(MakeSegment(kRst));
  owner_.ReceiveFromVm(MakeSegment(kSyn), {.vm = kVm,
                                           .tenant = kTenant,
                                           .marks = {tunnel::ConnectionNumber::Make(1, 1),
                                                     /*is_previous_closed=*/true}});
  owner_.CommitLog();  // The Delete.
  EXPECT_EQ(owner_.egress.size(), 2);
  owner_.CommitLog();  // The Create.
  ASSERT_EQ(owner_.egress.size(), 3);
  EXPECT_EQ(owner_.egress[2].GetView().flow_source, owner_.egress[0].GetView().flow_source);
}

TEST_F(SliceTest, LateSegmentDoesNotResetANewConnectionOnItsTuple) {
  for (const bool has_buddy : {true, false}) {
    owner_.log.has_buddy = has_buddy;
    owner_.ReceiveFromVm(MakeSegment(kAck, 1 + has_buddy));
    owner_.ReceiveFromVm(MakeSegment(kSyn, 1 + has_buddy));
    owner_.CommitLog();
    EXPECT_TRUE(owner_.deliveries.empty());
  }
}

TEST_F(SliceTest, UnknownFlowIsResetWhileAnotherFlowOfItsTenantAwaitsAdmission) {
  owner_.log.has_buddy = false;
  owner_.ReceiveFromVm(MakeSegment(kSyn, 1));
  owner_.RunFor(1s);  // This SYN times out.
  owner_.ReceiveFromVm(MakeSegment(kSyn, 2));
  owner_.ReceiveFromVm(MakeSegment(kAck, 1));
  owner_.CommitLog();
  ASSERT_EQ(owner_.deliveries.size(), 1);
  EXPECT_TRUE(owner_.deliveries[0].GetView().HasTcpFlag(kRst));
}

TEST_F(SliceTest, DeposedOwnerReturnsItsWaitingPackets) {
  owner_.ReceiveFromVm(MakeSegment(kAck));
  owner_.ReceiveFromVm(MakeDatagram());
  owner_.slice.StopOwning(owner_.now);
  EXPECT_THAT(owner_.returned_directions,
              testing::ElementsAre(nat::Direction::kOutbound, nat::Direction::kOutbound));
}

// Counterexample translate_unacked.
TEST_F(SliceTest, ReturningOwnerTranslatesAnUnconfirmedSessionOnlyAfterACommit) {
  owner_.ReceiveFromVm(MakeSegment(kSyn));
  owner_.slice.StopOwning(owner_.now);
  owner_.log = {};
  owner_.StartOwning(OwnershipCause::kTakeover);
  owner_.ReceiveFromVm(MakeSegment(kSyn));
  EXPECT_TRUE(owner_.egress.empty());
  owner_.CommitLog(&buddy_);
  EXPECT_EQ(owner_.egress.size(), 1);
  EXPECT_EQ(buddy_.slice.GetSessionCount(), 1);
}

TEST_F(SliceTest, FloodLeavesQueueSpaceAndTurnsForAnotherTenant) {
  constexpr int kFloodSize = 30'000;
  owner_.log.has_buddy = false;
  SendSyns(kFloodSize);
  const size_t waiting_count = owner_.slice.GetStatus().waiting_packet_count;
  EXPECT_LT(waiting_count, kFloodSize);
  owner_.RunFor(800ms);
  EXPECT_EQ(owner_.GetRefusalCount(Refusal::kBuddyUnreachable), kFloodSize - waiting_count);

  owner_.ReceiveFromVm(MakeSegment(kSyn), kOtherTenant);
  owner_.log.has_buddy = true;
  owner_.slice.Poll(owner_.now, InputState::kDrained);
  EXPECT_EQ(owner_.slice.GetTenantStatus(kOtherTenant.tenant).ports.bound_count, 1);
  EXPECT_LT(owner_.slice.GetSessionCount(), waiting_count);
}

TEST_F(SliceTest, RefusalAtTheCapIsAnsweredAttributedAndTraced) {
  EstablishFlow();
  TenantTable tenants;
  tenants.Put({{.id = kTenant, .settings = {.session_cap = 1}}});
  owner_.slice.SetTenants(tenants);
  owner_.ReceiveFromVm(MakeDatagram());
  EXPECT_EQ(owner_.deliveries.size(), 1);  // Until a commit, the owner may be deposed.
  owner_.CommitLog();
  EXPECT_EQ(owner_.deliveries.back().GetView().kind, packet::PacketKind::kIcmpError);

  const TenantStatus status = owner_.slice.GetTenantStatus(kTenant);
  ASSERT_EQ(status.refusal_sources.size(), 1);
  EXPECT_EQ(status.refusal_sources[0].inside_address, kInside.address);
  EXPECT_EQ(status.refusal_sources[0].remote, kRemote);
  EXPECT_EQ(status.refusal_sources[0].reason, Refusal::kSessionCap);
  const packet::FlowKey flow{kTenant, packet::Protocol::kUdp, kInside, kRemote};
  EXPECT_EQ(owner_.slice.TraceFlow(owner_.now, flow).refusal, Refusal::kSessionCap);
}

TEST_F(SliceTest, TenantTimeoutAppliesToItsExistingSessionsOnly) {
  owner_.ReceiveFromVm(MakeDatagram());
  owner_.ReceiveFromVm(MakeDatagram(), kOtherTenant);
  owner_.CommitLog();
  TenantTable tenants;
  tenants.Put({{.id = kTenant, .settings = {.udp_timeout = 5s}}});
  owner_.slice.SetTenants(tenants);
  owner_.RunAndCommit(6s);
  const std::vector<TenantStatus> statuses = owner_.slice.ListTenants();
  ASSERT_EQ(statuses.size(), 2);
  EXPECT_EQ(statuses[0].ports.bound_count, 0);
  EXPECT_EQ(statuses[1].ports.bound_count, 1);
}

TEST_F(SliceTest, PagesListEachMatchingSessionOnce) {
  SendSyns(5000);
  owner_.ReceiveFromVm(MakeSegment(kSyn), kOtherTenant);
  std::vector<uint16_t> ports;
  for (std::optional<nat::SessionId> cursor = 0; cursor;) {
    const SessionPage page = owner_.slice.ListSessions(owner_.now, {.tenant = kTenant}, *cursor);
    for (const SessionInfo& session : page.sessions) ports.push_back(session.flow.inside.port);
    cursor = page.next_cursor;
  }
  EXPECT_EQ(ports.size(), 5000);
  EXPECT_EQ(std::set(ports.begin(), ports.end()).size(), 5000);
}

TEST_F(SliceTest, SpecialPurposeDestinationAndExpiredTtlOpenNoSession) {
  packet::PacketSpec link_local = MakeDatagram();
  link_local.destination.address = Ipv4Address::FromOctets(169, 254, 0, 1);
  owner_.ReceiveFromVm(link_local);
  packet::PacketSpec last_hop = MakeDatagram();
  last_hop.ttl = 1;
  owner_.ReceiveFromVm(last_hop);

  const SliceStatus status = owner_.slice.GetStatus();
  EXPECT_EQ(status.session_count, 0);
  EXPECT_EQ(status.drops.Get(Drop::kForbiddenDestination), 1);
  EXPECT_EQ(status.drops.Get(Drop::kTtlExpired), 1);
  EXPECT_EQ(owner_.deliveries.size(), 1);
}

TEST(UntaggedFlowTest, OnlyADnsQueryIsAdmitted) {
  for (const uint16_t port : {packet::udp::kDnsPort, kRemote.port}) {
    ScriptedReplica owner(kSliceA);
    owner.StartOwning();
    packet::PacketSpec spec = MakeDatagram();
    spec.destination.port = port;
    owner.ReceivePacket(nat::Direction::kOutbound, {.vm = kVm, .tenant = kTenant},
                        packet::BuildPacket(spec));
    owner.CommitLog();
    owner.CommitLog();
    EXPECT_EQ(owner.egress.size(), port == packet::udp::kDnsPort ? 1 : 0);
  }
}

}  // namespace
}  // namespace shardnat::slice
