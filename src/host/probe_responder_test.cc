#include "host/probe_responder.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "packet/testing/packet_builder.h"

namespace shardnat::host {
namespace {

using enum packet::ConnectionState;
namespace tcp = packet::tcp;

constexpr wire::Attachment kVm{VmId{1}};
constexpr Endpoint kInside{Ipv4Address::FromOctets(10, 0, 0, 2), 40'000};
constexpr Endpoint kRemote{Ipv4Address::FromOctets(203, 0, 113, 1), 443};
constexpr uint8_t kFinAck = tcp::kFin | tcp::kAck;

bool IsAttached(AttachmentKey attachment) { return ToNumber(GetVmId(attachment)) < 100; }

class ProbeResponderTest : public ::testing::Test {
 protected:
  void SendFromVm(uint8_t flags, uint32_t sequence, uint32_t ack, std::string payload = "",
                  std::vector<uint8_t> options = {}) {
    const packet::PacketBuffer bytes = packet::BuildPacket({.source = kInside,
                                                            .destination = kRemote,
                                                            .tcp_flags = flags,
                                                            .sequence = sequence,
                                                            .ack = ack,
                                                            .payload = std::move(payload),
                                                            .tcp_options = std::move(options)});
    responder_.TrackVmPacket(now_, vm_, packet::ParsePacket(bytes));
  }
  bool IsDelivered(packet::PacketSpec spec) {
    spec.source = kRemote;
    spec.destination = kInside;
    packet::ResponseBuffer buffer;
    return !responder_.AnswerDelivery(now_, vm_, packet::BuildPacket(spec), buffer);
  }
  int CountDeliveriesOfFiveCopies(const packet::PacketSpec& spec) {
    int delivery_count = 0;
    for (int index = 0; index < 5; ++index) delivery_count += IsDelivered(spec);
    return delivery_count;
  }
  void SendToVm(uint8_t flags, uint32_t sequence, uint32_t ack, std::string payload = "") {
    EXPECT_TRUE(IsDelivered(
        {.tcp_flags = flags, .sequence = sequence, .ack = ack, .payload = std::move(payload)}));
  }
  std::optional<packet::ConnectionState> QueryState() { return QueryState(vm_); }
  std::optional<packet::ConnectionState> QueryState(const wire::Attachment& vm) {
    packet::ResponseBuffer query_buffer, buffer;
    const Bytes query = packet::BuildReachabilityMessage(
        packet::IcmpError::kReachabilityQuery, {{}, packet::Protocol::kTcp, kInside, kRemote}, {},
        query_buffer, 0s, packet::ConnectionProbe());
    const Bytes answer = responder_.AnswerDelivery(now_, vm, query, buffer).value();
    if (answer.empty()) return std::nullopt;
    return packet::ReadConnectionProbe(packet::ParsePacket(answer)).value().report.state;
  }
  bool IsKeepaliveReset(const wire::Attachment& vm = kVm) { return QueryState(vm) == kClosed; }
  void CloseSimultaneously() {
    SendFromVm(kFinAck, 100, 500);
    EXPECT_FALSE(IsKeepaliveReset());
    SendToVm(kFinAck, 500, 100);
    EXPECT_FALSE(IsKeepaliveReset());
    SendFromVm(tcp::kAck, 101, 501);
    EXPECT_FALSE(IsKeepaliveReset());  // The VM may have to retransmit data.
    SendToVm(tcp::kAck, 501, 101);
    EXPECT_TRUE(IsKeepaliveReset());
  }

  // Adds `count` other connections of `vm` at intervals of 1 s. With a SYN they stay in kOpening.
  void AddConnections(VmId vm, uint8_t flags, uint16_t count) {
    for (uint16_t port = 1; port <= count; ++port) {
      now_ += 1s;
      const packet::PacketBuffer bytes = packet::BuildPacket(
          {.source = {kInside.address, port}, .destination = kRemote, .tcp_flags = flags});
      responder_.TrackVmPacket(now_, {vm}, packet::ParsePacket(bytes));
    }
  }

  AttachmentKey GetAttachmentKey() const { return MakeAttachmentKey(vm_.vm, vm_.move_counter); }
  void StartMove() {
    exported_connections_ = responder_.connections().ExportConnections(GetAttachmentKey());
    ++vm_.move_counter;
    responder_.connections().StartImport(now_, GetAttachmentKey());
  }
  void FinishMove() {
    responder_.connections().ImportConnections(now_, GetAttachmentKey(), exported_connections_);
    responder_.connections().FinishImport(GetAttachmentKey());
  }

  Time now_;
  wire::Attachment vm_ = kVm;
  std::vector<ExportedConnection> exported_connections_;
  std::array<ConnectionTable::Entry, 8> entries_;
  ProbeResponder responder_{entries_, IsAttached};
};

TEST_F(ProbeResponderTest, ResetsOnlyTheKeepalivesOfTheVmThatHasClosed) {
  CloseSimultaneously();
  SendToVm(tcp::kAck, 501, 101);
  EXPECT_FALSE(IsKeepaliveReset({VmId{2}}));
}

TEST_F(ProbeResponderTest, BusyVmEvictsNoOpenOrRecentlyClosedConnectionOfAnother) {
  SendFromVm(tcp::kAck, 100, 500);
  AddConnections(VmId{2}, tcp::kAck, 100);
  EXPECT_EQ(QueryState(), kOpen);
  CloseSimultaneously();
  AddConnections(VmId{2}, tcp::kAck, 50);
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, ShortConnectionsEvictNoIdleOneOfTheSameVm) {
  SendFromVm(tcp::kAck, 100, 500);
  AddConnections(vm_.vm, tcp::kSyn, 500);
  EXPECT_EQ(QueryState(), kOpen);
}

// Known issue: a full table prefers the connections of the last minute.
TEST_F(ProbeResponderTest, ShortConnectionsEvictNoLongIdleOneOfTheSameVm) {
  SendFromVm(tcp::kAck, 100, 500);
  AddConnections(vm_.vm, tcp::kSyn, 3600);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(QueryState(), kOpen), "QueryState");
}

TEST_F(ProbeResponderTest, ConnectionsOfEndedAttachmentsAreEvictedFirst) {
  SendFromVm(tcp::kAck, 100, 500);
  for (uint32_t vm = 100; vm < 107; ++vm) AddConnections(VmId{vm}, tcp::kAck, 1);
  now_ += 1h;
  AddConnections(vm_.vm, tcp::kAck, 7);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, DeliversOneRedundantAckAfterEachOtherSegment) {
  SendFromVm(tcp::kAck, 100, 500, "x");
  // Timestamps, and a D-SACK block.
  const packet::PacketSpec ack{
      .sequence = 500, .ack = 101, .tcp_options = {8, 10, 0, 0, 0, 1,   0, 0, 0, 1,
                                                   5, 10, 0, 0, 0, 100, 0, 0, 0, 101}};
  EXPECT_EQ(CountDeliveriesOfFiveCopies(ack), 2);
  SendFromVm(tcp::kAck, 100, 500);  // A keepalive or a window probe.
  EXPECT_EQ(CountDeliveriesOfFiveCopies(ack), 1);
  for (const uint16_t window : {0, 1000, 0}) {
    EXPECT_TRUE(IsDelivered({.sequence = 500, .ack = 101, .window = window}));
  }
}

TEST_F(ProbeResponderTest, DeliversEveryDuplicateAckWhileDataIsOutstanding) {
  SendFromVm(tcp::kAck, 100, 500, "data");
  EXPECT_EQ(CountDeliveriesOfFiveCopies({.sequence = 500, .ack = 101}), 5);
}

TEST_F(ProbeResponderTest, DeliversEveryRepetitionOfASegmentThatIsMoreThanAnAck) {
  constexpr uint8_t kMultipathOption = 30;
  SendFromVm(tcp::kAck, 100, 500);
  for (const packet::PacketSpec& spec : std::vector<packet::PacketSpec>{
           {.sequence = 499, .ack = 100},  // A keepalive or a window probe.
           {.sequence = 500, .ack = 100, .tcp_options = {kMultipathOption, 3, 0}},
           {.sequence = 500, .ack = 100, .payload = "x"},
           {.tcp_flags = kFinAck, .sequence = 501, .ack = 100},
           {.tcp_flags = tcp::kRst | tcp::kAck, .sequence = 502, .ack = 100}}) {
    EXPECT_EQ(CountDeliveriesOfFiveCopies(spec), 5) << spec.sequence;
  }
}

TEST_F(ProbeResponderTest, ForgetsACloseAtTheNextSynOrAttachment) {
  CloseSimultaneously();
  EXPECT_FALSE(IsKeepaliveReset({.vm = kVm.vm, .move_counter = 1}));
  SendFromVm(tcp::kSyn, 99, 0);
  CloseSimultaneously();
}

TEST_F(ProbeResponderTest, ReportsAnAbortAfterARetransmittedSynHasCrossedTheSynAck) {
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kSyn | tcp::kAck, 499, 100);
  SendFromVm(tcp::kSyn, 99, 0);
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(QueryState(), kOpen);
  SendFromVm(tcp::kRst | tcp::kAck, 100, 500);
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, NextProcessKnowsTheClose) {
  CloseSimultaneously();
  responder_ = ProbeResponder(entries_, IsAttached);
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, NextHostAnswersOnlyAfterTheImport) {
  CloseSimultaneously();
  StartMove();
  EXPECT_EQ(QueryState(), std::nullopt);
  FinishMove();
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, ResetDuringAMoveClosesTheImportedConnection) {
  SendFromVm(tcp::kAck, 100, 500);
  StartMove();
  SendToVm(tcp::kRst, 500, 0);
  FinishMove();
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, ImportDoesNotCloseATupleThatWasReusedDuringTheMove) {
  for (const auto& [segment_count, delay] : std::initializer_list<std::pair<int, Duration>>{
           {0, 0s}, {100, 0s}, {0, ConnectionTable::kImportTimeout}}) {
    SendFromVm(tcp::kSyn, 99, 0);
    SendToVm(tcp::kRst | tcp::kAck, 0, 100);
    ASSERT_EQ(QueryState(), kClosed);
    StartMove();
    responder_.connections().ExpireImports(now_ + delay);
    for (int index = 0; index < segment_count; ++index) SendToVm(tcp::kRst | tcp::kAck, 0, 100);
    SendFromVm(tcp::kSyn, 199, 0);
    SendToVm(tcp::kSyn | tcp::kAck, 499, 200);
    EXPECT_EQ(QueryState().has_value(), delay > 0s);
    FinishMove();
    EXPECT_EQ(QueryState(), kOpen);
  }
}

// A retransmission fills the only gap in a large receive window.
TEST_F(ProbeResponderTest, FollowsAnAckThatJumpsByALargeWindow) {
  constexpr uint32_t kWindowEnd = 30'000'000;
  SendFromVm(tcp::kAck, 100, 500);
  SendFromVm(tcp::kAck, 100, kWindowEnd);
  SendToVm(tcp::kRst, 500, 0);
  EXPECT_EQ(QueryState(), kOpen);
  SendToVm(tcp::kRst, kWindowEnd, 0);
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, SpoofedFinDoesNotCloseAHalfClosedConnection) {
  SendFromVm(kFinAck, 100, 500);
  SendToVm(kFinAck, 599, 101);
  SendFromVm(tcp::kAck, 101, 500);
  EXPECT_FALSE(IsKeepaliveReset());
  SendFromVm(tcp::kAck, 101, 600);  // Real data ends where the FIN did.
  SendFromVm(tcp::kAck, 101, 700);
  EXPECT_FALSE(IsKeepaliveReset());
}

TEST_F(ProbeResponderTest, FollowsAHandshakeAndOnlyAnExactResetOfTheServer) {
  EXPECT_EQ(QueryState(), kUnknown);
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kRst | tcp::kAck, 0, 101);
  EXPECT_EQ(QueryState(), kOpening);
  SendToVm(tcp::kSyn | tcp::kAck, 499, 100);
  for (const uint32_t sequence : {499, 501, 500}) {
    EXPECT_EQ(QueryState(), kOpen);
    SendToVm(tcp::kRst, sequence, 0);
  }
  EXPECT_EQ(QueryState(), kClosed);
  now_ += 1ms;
  SendFromVm(tcp::kAck, 100, 500);  // A firewall in the VM has dropped the RST.
  SendToVm(tcp::kAck, 500, 100);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, FastOpenClosesAfterItsSynWasRetransmittedWithoutData) {
  SendFromVm(tcp::kSyn, 99, 0, "request");
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kSyn | tcp::kAck, 499, 107);
  SendToVm(kFinAck, 500, 107, "response");
  SendFromVm(kFinAck, 107, 509);
  SendToVm(tcp::kAck, 509, 108);
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, SegmentThatCrossesAResetOverrulesItOnlyByAcknowledgingLaterData) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kRst, 500, 0);
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(QueryState(), kClosed);
  SendFromVm(tcp::kAck, 100, 501);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, DataThatCrossesADeliveryHidesNoLaterReset) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100, "data");
  SendFromVm(tcp::kAck, 100, 500, "data");
  SendToVm(tcp::kRst, 504, 0);
  EXPECT_EQ(QueryState(), kClosed);
}

// The agent delivers reordered data and a RST before it reads the ACKs that Linux sends for those.
TEST_F(ProbeResponderTest, LateAcksOfReorderedDataDoNotOverruleAReset) {
  std::array<uint32_t, 3> sequences = {50, 54, 58};
  do {
    SendFromVm(tcp::kSyn, 99, 0);
    SendFromVm(tcp::kAck, 100, 50);
    for (const uint32_t sequence : sequences) SendToVm(tcp::kAck, sequence, 100, "data");
    SendToVm(tcp::kRst, 62, 0);
    now_ += 50ms;
    for (int index = 0; index < 2; ++index) {
      SendFromVm(tcp::kAck, 100, 50, "", {1, 1, 5, 10, 0, 0, 0, 58, 0, 0, 0, 62});
    }
    SendFromVm(tcp::kAck, 100, 62);
    EXPECT_EQ(QueryState(), kClosed) << testing::PrintToString(sequences);
  } while (std::ranges::next_permutation(sequences).found);
}

// Known issue: the agent tracks one gap, so it forgets the segment that splits that gap.
TEST_F(ProbeResponderTest, LateAckOfDataWithTwoGapsDoesNotOverruleAReset) {
  SendFromVm(tcp::kAck, 100, 500);
  for (const uint32_t sequence : {512, 504, 500, 508}) SendToVm(tcp::kAck, sequence, 100, "data");
  SendToVm(tcp::kRst, 516, 0);
  SendFromVm(tcp::kAck, 100, 500);
  ASSERT_TRUE(QueryState() == kOpen || QueryState() == kClosed);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(QueryState(), kClosed), "QueryState");
}

TEST_F(ProbeResponderTest, ChallengeAckOverrulesAResetBehindAGapThatIsNotFilled) {
  struct Delivery {
    uint32_t sequence;
    uint32_t ack = 100;
  };
  for (const std::vector<Delivery>& deliveries :
       std::vector<std::vector<Delivery>>{{{508}, {500}, {500}},
                                          {{508}, {504}, {504}},
                                          {{508}, {500}, {505}},
                                          {{508}, {504}, {500, /*ack=*/9000}},
                                          {{504, /*ack=*/9000}, {508}, {500}},
                                          {{504}, {60'000}, {120'000}, {500}}}) {
    SendFromVm(tcp::kSyn, 99, 0);
    SendFromVm(tcp::kAck, 100, 500);
    for (const auto& [sequence, ack] : deliveries) SendToVm(tcp::kAck, sequence, ack, "data");
    SendToVm(tcp::kRst, std::ranges::max(deliveries, {}, &Delivery::sequence).sequence + 4, 0);
    EXPECT_EQ(QueryState(), kClosed);
    SendFromVm(tcp::kAck, 100, 500);
    EXPECT_EQ(QueryState(), kOpen);
  }
}

TEST_F(ProbeResponderTest, ImmediateChallengeAckOverrulesAReset) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 900, 100, "data");
  SendToVm(tcp::kRst, 904, 0);
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, ResetAtTheSequenceNumberOfTheServersFinCloses) {
  for (const bool does_ack_cross_reset : {false, true}) {
    SendFromVm(tcp::kSyn, 99, 0);
    SendFromVm(tcp::kAck, 100, 500);
    SendToVm(tcp::kRst, 499, 0);
    SendToVm(kFinAck, 500, 100);
    EXPECT_EQ(QueryState(), kOpen);
    if (!does_ack_cross_reset) SendFromVm(tcp::kAck, 100, 501);
    SendToVm(tcp::kRst, 500, 0);
    if (does_ack_cross_reset) SendFromVm(tcp::kAck, 100, 501);
    EXPECT_EQ(QueryState(), kClosed);
  }
}

TEST_F(ProbeResponderTest, ResetAtAFinBehindAGapClosesNothing) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(kFinAck, 900, 100);
  SendToVm(tcp::kRst, 900, 0);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, ResetAtTheEndOfTheLastSackBlockClosesUnlessItIsChallenged) {
  const std::vector<uint8_t> sack = {1, 1,  5, 18, 0, 0,  0, 60, 0, 0,
                                     0, 64, 0, 0,  0, 90, 0, 0,  0, 94};
  SendFromVm(tcp::kAck, 100, 50);
  for (const uint32_t sequence : {90, 60}) SendToVm(tcp::kAck, sequence, 100, "data");
  SendFromVm(tcp::kAck, 100, 50, "", sack);
  SendToVm(tcp::kRst, 64, 0);
  EXPECT_EQ(QueryState(), kOpen);
  SendToVm(tcp::kRst, 94, 0);
  EXPECT_EQ(QueryState(), kClosed);
  SendFromVm(tcp::kAck, 100, 50, "", sack);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, ResetAtTheEndOfASackBlockClosesAfterAnAckThatCrossedItsData) {
  SendFromVm(tcp::kAck, 100, 50);
  for (const uint32_t sequence : {50, 58}) SendToVm(tcp::kAck, sequence, 100, "data");
  SendFromVm(tcp::kAck, 100, 54);
  SendFromVm(tcp::kAck, 100, 54, "", {1, 1, 5, 10, 0, 0, 0, 58, 0, 0, 0, 62});
  SendToVm(tcp::kRst, 62, 0);
  EXPECT_EQ(QueryState(), kClosed);
  SendFromVm(tcp::kAck, 100, 54);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, SecondResetThatAnswersAnEarlierAckHidesNoClose) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100, "data");
  for (const uint32_t sequence : {504, 500}) SendToVm(tcp::kRst, sequence, 0);
  SendFromVm(tcp::kAck, 100, 504);
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, LateAcksOfTheDataBeforeAResetDoNotOverruleIt) {
  SendFromVm(tcp::kAck, 100, 500);
  for (const uint32_t sequence : {500, 504}) SendToVm(tcp::kAck, sequence, 100, "data");
  SendToVm(tcp::kRst, 508, 0);
  now_ += 50ms;
  for (const uint32_t ack : {504, 508}) {
    SendFromVm(tcp::kAck, 100, ack);
    EXPECT_EQ(QueryState(), kClosed);
  }
}

TEST_F(ProbeResponderTest, StaleSocketOnTheSameTupleClosesNothing) {
  constexpr uint32_t kStaleNumber = 900'000'000;
  SendFromVm(tcp::kRst | tcp::kAck, kStaleNumber, kStaleNumber);
  EXPECT_EQ(QueryState(), kUnknown);
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100);
  SendFromVm(kFinAck, kStaleNumber, kStaleNumber);
  SendFromVm(tcp::kRst | tcp::kAck, kStaleNumber + 1, kStaleNumber);
  EXPECT_EQ(QueryState(), kOpen);
  SendToVm(tcp::kRst, 500, 0);
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, ResetAtNumbersThatNoServerHasConfirmedClosesNothing) {
  SendFromVm(tcp::kAck, 100, 500);
  for (const uint8_t ack_flag : {uint8_t{0}, tcp::kAck}) SendFromVm(tcp::kRst | ack_flag, 100, 500);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, BareResetThatTheServerIgnoresClosesNothing) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100);
  SendFromVm(tcp::kAck, 200, 500);
  SendFromVm(tcp::kRst, 100, 0);
  EXPECT_EQ(QueryState(), kClosed);
  SendToVm(tcp::kAck, 500, 200);
  EXPECT_EQ(QueryState(), kOpen);
}

TEST_F(ProbeResponderTest, BareResetAtTheVmsAcknowledgedFinClosesOnlyAfterTheServersFin) {
  for (const uint8_t flags : {tcp::kAck, kFinAck}) {
    SendFromVm(kFinAck, 100, 500);
    SendToVm(tcp::kAck, 505, 101);
    SendToVm(flags, 500, 100, "late");
    SendFromVm(tcp::kRst, 100, 0);
    EXPECT_EQ(QueryState(), flags == kFinAck ? kClosed : kOpen);
  }
  SendFromVm(tcp::kAck, 101, 504);  // The RST came from a NAT in the VM.
  EXPECT_EQ(QueryState(), kOpen);
}

// A known issue: the segments equal those of a closed socket, whose RST the server has accepted.
TEST_F(ProbeResponderTest, LostResetOfAFirewallInTheVmClosesNothing) {
  SendFromVm(kFinAck, 100, 500);
  SendToVm(tcp::kAck, 505, 101);
  SendToVm(kFinAck, 500, 100, "late");
  ASSERT_EQ(QueryState(), kOpen);
  SendFromVm(tcp::kRst, 100, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(QueryState(), kClosed), "QueryState");
}

TEST_F(ProbeResponderTest, AbortAfterUnseenDataClosesAndTheRejectionOfASynDoesNot) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100);
  SendFromVm(tcp::kRst | tcp::kAck, 0, 7001);
  EXPECT_EQ(QueryState(), kOpen);
  SendFromVm(tcp::kRst | tcp::kAck, 300, 500);
  EXPECT_EQ(QueryState(), kClosed);
}

TEST_F(ProbeResponderTest, KeepaliveSegmentOfAnOlderShardReachesNoVm) {
  packet::PacketBuffer keepalive = packet::BuildPacket({.source = kRemote, .destination = kInside});
  Store16(&keepalive[keepalive.size() - 2], 0x4b41);
  packet::ResponseBuffer buffer;
  EXPECT_TRUE(responder_.AnswerDelivery(now_, vm_, keepalive, buffer).value().empty());
}

}  // namespace
}  // namespace shardnat::host
