// What a replay does to TCP's endpoints and to the conntracks before them.

#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};

int64_t CountDataSegments(Scenario& sim) {
  return std::ranges::count_if(CollectRawPackets(sim), [](const RawPacket& received) {
    return !packet::ParsePacket(received.bytes).GetPayload().empty();
  });
}

// Whether the server gets a copy of the request of a connection that has ended with two FINs, or
// with the server's RST. With SYN cookies it would accept the connection again from that copy.
bool IsRequestReplayed(bool is_reset_by_server) {
  constexpr uint8_t kFinAck = packet::tcp::kFin | packet::tcp::kAck;
  Scenario sim;
  FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kTcp}, kSlice);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const auto send_segment = [&](Side sender, const packet::PacketSpec& segment) {
    flow.SendPacket(sender, flow.BuildPacket(sender, segment));
    sim.RunFor(500us);
  };
  // The owner translates every segment, but confirms none.
  sim.network().DropMessages({.from = {sim.GetOwner(kSlice)}, .to = {kAllRouters}});
  send_segment(Side::kVm, {.sequence = 1, .ack = 1, .payload = "request"});
  if (is_reset_by_server) {
    send_segment(Side::kServer, {.tcp_flags = packet::tcp::kRst, .sequence = 1});
  } else {
    send_segment(Side::kVm, {.tcp_flags = kFinAck, .sequence = 8, .ack = 1});
    send_segment(Side::kServer, {.tcp_flags = kFinAck, .sequence = 1, .ack = 9});
    send_segment(Side::kVm, {.sequence = 9, .ack = 2});
  }
  EXPECT_EQ(sim.traffic().TakeRawPackets().size(), is_reset_by_server ? 2 : 4);

  sim.RunFor(500ms);
  return std::ranges::any_of(CollectRawPackets(sim), [](const auto& copy) {
    return !copy.vm && packet::ParsePacket(copy.bytes).GetTcpSequenceEnd() == 8;
  });
}

TEST(TcpReplayTest, RouterReplaysNoRequestOfAClosedConnection) {
  EXPECT_FALSE(IsRequestReplayed(/*is_reset_by_server=*/false));
}

TEST(TcpReplayTest, RouterReplaysNoRequestThatTheServerHasReset) {
  EXPECT_FALSE(IsRequestReplayed(/*is_reset_by_server=*/true));
}

TEST(TcpReplayTest, HostReplaysNoUnacknowledgedRequestOfAnAbortedConnection) {
  uint64_t replay_count = 0;
  for (const Node router : {Node::Router(0), Node::Router(1)}) {  // The VM's host uses one.
    Scenario sim;
    FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kTcp}, kSlice);
    spec.inside_port = 40'000;
    RawFlow flow(sim, spec);
    sim.RunFor(200ms);
    // The router forwards every segment, but confirms none.
    sim.network().DropMessages({.from = {router}, .to = {kAllHosts}});
    for (const packet::PacketSpec& segment :
         {packet::PacketSpec{.sequence = 1, .ack = 1, .payload = "request"},
          {.tcp_flags = packet::tcp::kRst | packet::tcp::kAck, .sequence = 8, .ack = 1}}) {
      flow.SendPacket(Side::kVm, flow.BuildPacket(Side::kVm, segment));
    }
    sim.RunFor(500ms);
    replay_count += sim.cluster().GetCounter(kAllHosts, "host.link.frames_replayed");
    EXPECT_EQ(CountDataSegments(sim), 1);
  }
  EXPECT_GE(replay_count, 2);
}

// The VM sends data, which is not the connection's first, and its FIN to a crashed owner.
bool IsLastDataDelivered(bool acknowledges_server_fin) {
  constexpr uint8_t kFinAck = packet::tcp::kFin | packet::tcp::kAck;
  Scenario sim;
  FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kTcp}, kSlice);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  EXPECT_TRUE(flow.IsTranslated(Side::kVm, {.sequence = 1, .ack = 1, .payload = "request"}));
  sim.RunFor(1s);  // The router releases its copy of the request.
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.tcp_flags = kFinAck, .sequence = 1, .ack = 8}));
  sim.cluster().CrashNode(sim.GetOwner(kSlice));
  const packet::PacketSpec data{.sequence = 8, .ack = 1, .payload = "last"};
  const packet::PacketSpec fin{
      .tcp_flags = kFinAck, .sequence = 12, .ack = acknowledges_server_fin ? 2U : 1U};
  flow.SendPacket(Side::kVm, flow.BuildPacket(Side::kVm, data));
  flow.SendPacket(Side::kVm, flow.BuildPacket(Side::kVm, fin));
  sim.RunFor(500ms);
  return std::ranges::any_of(CollectRawPackets(sim), [](const auto& copy) {
    return !copy.vm && packet::ParsePacket(copy.bytes).GetTcpSequenceEnd() == 12;
  });
}

TEST(TcpReplayTest, RouterReplaysDataThatTheServersFinHasCrossed) {
  EXPECT_TRUE(IsLastDataDelivered(/*acknowledges_server_fin=*/false));
  EXPECT_TRUE(IsLastDataDelivered(/*acknowledges_server_fin=*/true));
}

TEST(TcpReplayTest, TakeoverRepeatsNoAnsweredFastOpenRequest) {
  using packet::tcp::kSyn;
  Scenario sim;
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kTcp}, kSlice);
  const packet::PacketBuffer syn = packet::BuildPacket({.source = {spec.vm.address, 40'000},
                                                        .destination = spec.remote,
                                                        .tcp_flags = kSyn,
                                                        .payload = "request"});
  const Node owner = sim.GetOwner(kSlice);
  sim.network().DropMessages({.from = {owner}, .to = {kAllRouters}});
  sim.cluster().SendFromVm(spec.vm.id, syn);
  sim.RunFor(2ms);
  const Endpoint public_endpoint =
      packet::ParsePacket(sim.traffic().TakeRawPackets().at(0).bytes).flow_source;
  sim.cluster().SendFromInternet(packet::BuildPacket({.source = spec.remote,
                                                      .destination = public_endpoint,
                                                      .tcp_flags = kSyn | packet::tcp::kAck,
                                                      .ack = 8}));
  sim.RunFor(2ms);
  ASSERT_EQ(sim.traffic().TakeRawPackets().size(), 1);
  sim.cluster().CrashNode(owner);
  sim.RunFor(500ms);
  EXPECT_EQ(
      std::ranges::count_if(CollectRawPackets(sim), [](const auto& copy) { return !copy.vm; }), 0);
}

struct ReplayResult {
  int64_t copy_count = 0;           // At the receiver of the data.
  int64_t duplicate_ack_count = 0;  // At its sender.
  uint64_t withheld_copy_count = 0;
  std::vector<RawPacket> later_packets;  // Once both endpoints have fallen silent.
};

// Crashes the VM's router, or else the slice's owner, after it has forwarded five segments of
// `sender` and confirmed none. The receiver answers each copy with a duplicate ACK.
ReplayResult ReplayDeliveredSegments(bool crashes_router, bool are_acknowledged,
                                     Side sender = Side::kVm) {
  const Side receiver = sender == Side::kVm ? Side::kServer : Side::kVm;
  ReplayResult result;
  for (const Node router : {Node::Router(0), Node::Router(1)}) {
    Scenario sim;
    FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kTcp}, kSlice);
    spec.inside_port = 40'000;
    RawFlow flow(sim, spec);
    const auto send_ack = [&] {
      flow.SendPacket(receiver, flow.BuildPacket(receiver, {.sequence = 1, .ack = 6}));
      sim.RunFor(500us);
      return std::ssize(sim.traffic().TakeRawPackets());
    };
    sim.RunFor(200ms);
    const Node node = crashes_router ? router : Node(sim.GetOwner(kSlice));
    sim.network().DropMessages({.from = {node}, .to = {crashes_router ? kAllHosts : kAllRouters}});
    for (uint32_t sequence = 1; sequence <= 5; ++sequence) {
      flow.SendPacket(sender,
                      flow.BuildPacket(sender, {.sequence = sequence, .ack = 1, .payload = "x"}));
    }
    sim.RunFor(500us);
    EXPECT_EQ(sim.traffic().TakeRawPackets().size(), 5);
    int64_t ack_count = are_acknowledged ? send_ack() : 0;
    sim.cluster().CrashNode(node);
    sim.RunFor(500ms);
    result.copy_count = std::ranges::count_if(CollectRawPackets(sim), [&](const auto& copy) {
      return copy.vm.has_value() == (receiver == Side::kVm);
    });
    if (!are_acknowledged) ack_count = send_ack();
    EXPECT_EQ(ack_count, 1);
    for (int64_t index = 0; index < result.copy_count; ++index) {
      result.duplicate_ack_count += send_ack();
    }
    result.withheld_copy_count = sim.cluster().GetCounter(kAllHosts, "host.copies_withheld");
    sim.RunFor(1s);
    result.later_packets = sim.traffic().TakeRawPackets();
    if (result.copy_count > 0) break;  // Otherwise the VM's host uses the other router.
  }
  return result;
}

TEST(TcpReplayTest, HostReplaysNoAcknowledgedData) {
  EXPECT_EQ(ReplayDeliveredSegments(/*crashes_router=*/true, /*are_acknowledged=*/true).copy_count,
            0);
}

// After its third duplicate ACK, a VM's conntrack shortens the connection's timeout to 300 s.
TEST(TcpReplayTest, HostReplayCausesFewerThanThreeDuplicateAcks) {
  const ReplayResult result =
      ReplayDeliveredSegments(/*crashes_router=*/true, /*are_acknowledged=*/false);
  EXPECT_EQ(result.copy_count, 5);
  EXPECT_LT(result.duplicate_ack_count, 3);
}

TEST(TcpReplayTest, RouterReplayCausesFewerThanThreeDuplicateAcks) {
  const ReplayResult result =
      ReplayDeliveredSegments(/*crashes_router=*/false, /*are_acknowledged=*/false);
  EXPECT_GE(result.copy_count, 5);  // The SYN can have a copy too.
  EXPECT_LT(result.duplicate_ack_count, 3);
}

// A conntrack at the server sees the duplicate ACKs before any agent does. Any other segment
// restores its timeout.
TEST(TcpReplayTest, OneAckFollowsTheDuplicateAcksOfTheServer) {
  // A host replays no acknowledged data.
  for (const auto& [crashes_router, are_acknowledged] :
       {std::pair{false, false}, {false, true}, {true, false}}) {
    const ReplayResult result = ReplayDeliveredSegments(crashes_router, are_acknowledged);
    ASSERT_EQ(result.later_packets.size(), 1);
    EXPECT_FALSE(result.later_packets.front().vm);
    const packet::PacketView ack = packet::ParsePacket(result.later_packets.front().bytes);
    EXPECT_EQ(ack.tcp_flags, packet::tcp::kAck);
    EXPECT_EQ(ack.GetTcpSequence(), 6);
    EXPECT_EQ(ack.GetTcpSequenceEnd(), 6);
    EXPECT_EQ(ack.GetTcpAck(), 1);
  }
}

TEST(TcpReplayTest, ReplayedRepliesCauseFewerThanThreeDuplicateAcks) {
  const ReplayResult result =
      ReplayDeliveredSegments(/*crashes_router=*/false, /*are_acknowledged=*/true, Side::kServer);
  EXPECT_GE(result.withheld_copy_count, 5);
  EXPECT_EQ(result.duplicate_ack_count, result.copy_count);
  EXPECT_LT(result.duplicate_ack_count, 3);
}

TEST(TcpReplayTest, OriginalsThatFollowTheirCopiesCauseFewerThanThreeDuplicateAcks) {
  Scenario sim;
  FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kTcp}, kSlice);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(200ms);
  const auto originals =
      sim.network().HoldMessages({.from = {kAllRouters}, .to = {sim.GetOwner(kSlice)}});
  for (uint32_t sequence = 1; sequence <= 5; ++sequence) {
    flow.SendPacket(
        Side::kServer,
        flow.BuildPacket(Side::kServer, {.sequence = sequence, .ack = 1, .payload = "x"}));
  }
  sim.RunFor(10ms);
  EXPECT_EQ(CountDataSegments(sim), 5);
  flow.ExchangePacket(Side::kVm, {.sequence = 1, .ack = 6});
  sim.network().RemoveRule(originals);
  EXPECT_LE(CountDataSegments(sim), 1);
}

}  // namespace
}  // namespace shardnat::sim
