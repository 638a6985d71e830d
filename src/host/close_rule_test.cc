#include <gtest/gtest.h>

#include "host/flow_importer.h"
#include "host/flow_packet.h"
#include "packet/testing/packet_builder.h"

namespace shardnat::host {
namespace {

using enum FlowPhase;
namespace tcp = packet::tcp;

constexpr Endpoint kInside{Ipv4Address::FromOctets(10, 0, 0, 2), 40'000};
constexpr Endpoint kRemote{Ipv4Address::FromOctets(203, 0, 113, 1), 443};
constexpr uint8_t kFinAck = tcp::kFin | tcp::kAck;
constexpr uint8_t kSynAck = tcp::kSyn | tcp::kAck;

class CloseRuleTest : public ::testing::Test {
 protected:
  tunnel::PacketMarks SendFromVm(uint8_t flags, uint32_t sequence, uint32_t ack,
                                 std::string payload = "", std::vector<uint8_t> options = {}) {
    const FlowPacket packet = BuildFlowPacket({.source = kInside,
                                               .destination = kRemote,
                                               .tcp_flags = flags,
                                               .sequence = sequence,
                                               .ack = ack,
                                               .payload = std::move(payload),
                                               .tcp_options = std::move(options)},
                                              packet::Direction::kOutbound);
    const FlowVerdict verdict = flows_.TrackOutbound(packet, {ToCoarseTime(now_), 1000});
    if (!verdict.has_entry)
      importer_.RecordPacketWithoutEntry(packet, packet::Direction::kOutbound);
    return verdict.marks;
  }
  bool IsDelivered(packet::PacketSpec spec, bool is_copy = false) {
    spec.source = kRemote;
    spec.destination = kInside;
    FlowPacket packet = BuildFlowPacket(spec, packet::Direction::kInbound);
    packet.is_copy = is_copy;
    const FlowVerdict verdict = flows_.TrackInbound(now_, packet);
    if (!verdict.has_entry) importer_.RecordPacketWithoutEntry(packet, packet::Direction::kInbound);
    return verdict.action == FlowAction::kForward;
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
  // Returns nothing without an entry.
  std::optional<FlowPhase> GetPhase() const {
    const std::optional<FlowSnapshot> entry =
        flows_.FindEntry({attachment_, MakeTuple(kInside.port, kRemote), packet::Protocol::kTcp});
    return entry ? std::optional(entry->GetPhase()) : std::nullopt;
  }
  bool IsLive() const { return GetPhase() == kOpen || GetPhase() == kHalfClosed; }

  void Connect() {
    SendFromVm(tcp::kSyn, 99, 0);
    SendToVm(kSynAck, 499, 100);
    SendFromVm(tcp::kAck, 100, 500);
  }
  void CloseSimultaneously() {
    SendFromVm(kFinAck, 100, 500);
    EXPECT_TRUE(IsLive());
    SendToVm(kFinAck, 500, 100);
    EXPECT_TRUE(IsLive());
    SendFromVm(tcp::kAck, 101, 501);
    EXPECT_TRUE(IsLive());  // The VM may have to retransmit data.
    SendToVm(tcp::kAck, 501, 101);
    EXPECT_EQ(GetPhase(), kClosed);
  }

  void StartMove() {
    exported_flows_ = ExportFlows(flows_, attachment_, /*has_ended=*/true);
    ++attachment_.move_counter;
    importer_.StartImport(now_, attachment_);
  }
  void FinishMove() {
    importer_.ImportFlows(now_, attachment_, exported_flows_);
    importer_.FinishImport(attachment_);
  }

  Time now_{1000s};
  AttachmentKey attachment_ = MakeAttachmentKey(VmId{1}, 0);
  ExportedFlows exported_flows_;
  HostTables tables_;
  FlowStore flows_{tables_, 100, 1};
  FlowImporter importer_{flows_};

 private:
  FlowPacket BuildFlowPacket(const packet::PacketSpec& spec, packet::Direction direction) const {
    const packet::PacketBuffer bytes = packet::BuildPacket(spec);
    return ReadFlowPacket(attachment_, packet::ParsePacket(bytes), direction).value();
  }
};

TEST_F(CloseRuleTest, NumbersEachConnectionAndSaysWhetherThePreviousOneHasClosed) {
  const tunnel::PacketMarks first = SendFromVm(tcp::kSyn, 99, 0);
  EXPECT_TRUE(first.connection_number.IsSet());
  EXPECT_FALSE(first.is_previous_closed);
  EXPECT_EQ(SendFromVm(tcp::kSyn, 99, 0), first);
  SendToVm(kSynAck, 499, 100);
  EXPECT_EQ(SendFromVm(tcp::kSyn, 99, 0), first);  // It has crossed the SYN-ACK.
  EXPECT_EQ(SendFromVm(tcp::kAck, 100, 500),
            tunnel::PacketMarks{.flow_tag = first.connection_number.counter_low});
  CloseSimultaneously();

  const tunnel::PacketMarks second = SendFromVm(tcp::kSyn, 99, 0);
  EXPECT_GT(second.connection_number, first.connection_number);
  EXPECT_TRUE(second.is_previous_closed);
  EXPECT_EQ(SendFromVm(tcp::kSyn, 99, 0), second);

  const tunnel::PacketMarks third = SendFromVm(tcp::kSyn, 7000, 0);
  EXPECT_GT(third.connection_number, second.connection_number);
  EXPECT_TRUE(third.is_previous_closed);  // The second connect had no answer.
}

TEST_F(CloseRuleTest, SynAfterASynAckEndsNoSessionWhileTheVmMayHaveASocket) {
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(kSynAck, 499, 100);
  EXPECT_FALSE(SendFromVm(tcp::kSyn, 7000, 0).is_previous_closed);
}

// A NAT in the VM can give a second socket the tuple of an open connection.
TEST_F(CloseRuleTest, UnansweredSynOnAnOpenConnectionIsNoAbandonedConnect) {
  Connect();
  EXPECT_FALSE(SendFromVm(tcp::kSyn, 900'000'000, 0).is_previous_closed);
  SendToVm(tcp::kAck, 500, 100);
  SendFromVm(tcp::kRst, 900'000'001, 0);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, SynKeepsItsNumberWhileItsSocketResetsThePreviousConnection) {
  Connect();
  const tunnel::PacketMarks marks = SendFromVm(tcp::kSyn, 7000, 0);
  SendToVm(tcp::kAck, 500, 100);
  SendFromVm(tcp::kRst, 100, 0);
  EXPECT_EQ(GetPhase(), kOpening);
  EXPECT_EQ(SendFromVm(tcp::kSyn, 7000, 0), marks);
  SendToVm(kSynAck, 9000, 7001);
  EXPECT_EQ(GetPhase(), kOpen);
  SendToVm(tcp::kRst, 500, 0);
  EXPECT_EQ(GetPhase(), kOpen);
  SendToVm(tcp::kRst, 9001, 0);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, EitherEndpointAbortsAHandshake) {
  SendFromVm(tcp::kSyn, 99, 0);
  SendFromVm(tcp::kRst, 5000, 0);  // The answer to a segment of an earlier connection.
  EXPECT_EQ(GetPhase(), kOpening);
  SendToVm(tcp::kRst | tcp::kAck, 0, 100);
  EXPECT_EQ(GetPhase(), kClosed);
  SendFromVm(tcp::kSyn, 199, 0);
  SendToVm(kSynAck, 499, 200);
  SendFromVm(tcp::kRst, 200, 0);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, ConnectIsIncompleteWhileTheVmIgnoresARetransmittedSynAck) {
  for (const bool retransmits_syn : {false, true}) {
    SendFromVm(tcp::kSyn, 99, 0);
    for (int index = 0; index < 2; ++index) SendToVm(kSynAck, 499, 100);
    EXPECT_EQ(GetPhase(), kOpen);
    now_ += 1s;
    if (retransmits_syn) SendFromVm(tcp::kSyn, 99, 0);
    SendToVm(kSynAck, 499, 100);
    EXPECT_EQ(GetPhase(), kOpening);
    SendFromVm(tcp::kAck, 100, 500);
    EXPECT_EQ(GetPhase(), kOpen);
  }
}

TEST_F(CloseRuleTest, RetransmittedFinCountsAfterAnAckHasPassedIt) {
  Connect();
  SendToVm(kFinAck, 500, 100);
  SendFromVm(tcp::kAck, 101, 501);
  SendFromVm(kFinAck, 100, 501);
  SendToVm(tcp::kAck, 501, 101);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, VmsAckOverrulesTheRefusalOfItsSyn) {
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kRst | tcp::kAck, 0, 100);
  SendToVm(kSynAck, 499, 100);
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, FollowsASimultaneousOpen) {
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kSyn, 499, 0);
  SendFromVm(kSynAck, 99, 500);
  EXPECT_EQ(GetPhase(), kOpen);
  CloseSimultaneously();
}

TEST_F(CloseRuleTest, OneFinInEitherDirectionIsAHalfClose) {
  Connect();
  SendFromVm(kFinAck, 100, 500);
  EXPECT_EQ(GetPhase(), kHalfClosed);
  Connect();
  SendToVm(kFinAck, 500, 100);
  EXPECT_EQ(GetPhase(), kOpen);
  SendFromVm(tcp::kAck, 100, 501);
  EXPECT_EQ(GetPhase(), kHalfClosed);
}

TEST_F(CloseRuleTest, MarksOnlyTheFirstDataOrFin) {
  Connect();
  EXPECT_FALSE(SendFromVm(tcp::kAck, 100, 500).is_first_data);
  EXPECT_TRUE(SendFromVm(kFinAck, 100, 500).is_first_data);
  Connect();
  EXPECT_TRUE(SendFromVm(tcp::kAck, 100, 500, "GET").is_first_data);
  EXPECT_TRUE(SendFromVm(tcp::kAck, 103, 500, " ").is_first_data);
  EXPECT_FALSE(SendFromVm(tcp::kAck, 104, 500, "/").is_first_data);
}

TEST_F(CloseRuleTest, WithholdsOnlyTheCopiesOfDeliveredData) {
  Connect();
  SendFromVm(tcp::kAck, 100, 500, "x");
  const packet::PacketSpec data{.sequence = 500, .ack = 100, .payload = "data"};
  EXPECT_TRUE(IsDelivered(data));
  EXPECT_FALSE(IsDelivered(data, /*is_copy=*/true));
  EXPECT_EQ(CountDeliveriesOfFiveCopies(data), 5);  // Retransmissions.
  EXPECT_TRUE(IsDelivered({.sequence = 500, .ack = 101, .payload = "data"}, /*is_copy=*/true));
  EXPECT_TRUE(IsDelivered({.sequence = 504, .ack = 101, .payload = "more"}, /*is_copy=*/true));
}

TEST_F(CloseRuleTest, DeliversOneOfTheOriginalsThatFollowTheirCopies) {
  Connect();
  const auto count_deliveries = [&](bool is_copy) {
    int count = 0;
    for (uint32_t sequence = 500; sequence < 508; ++sequence) {
      count += IsDelivered({.sequence = sequence, .ack = 100, .payload = "x"}, is_copy);
      SendFromVm(tcp::kAck, 100, is_copy ? sequence + 1 : 508);
    }
    return count;
  };
  EXPECT_EQ(count_deliveries(/*is_copy=*/true), 8);
  EXPECT_EQ(count_deliveries(/*is_copy=*/false), 1);
  now_ += 400ms;  // The server retransmits, because the VM's ACKs were lost.
  EXPECT_EQ(count_deliveries(/*is_copy=*/false), 1);
}

TEST_F(CloseRuleTest, SegmentThatCannotHaveCrossedAResetOverrulesIt) {
  Connect();
  SendToVm(tcp::kRst, 500, 0);
  now_ += 300ms;
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, DelayedAckOverrulesAResetAtThePreviousAck) {
  Connect();
  SendToVm(tcp::kAck, 500, 100, "x");
  SendToVm(tcp::kRst, 500, 0);
  EXPECT_EQ(GetPhase(), kClosed);
  SendFromVm(tcp::kAck, 100, 501);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, CloseThatSpansAMoveIsComplete) {
  Connect();
  SendFromVm(kFinAck, 100, 500);
  SendToVm(tcp::kAck, 500, 101);
  StartMove();
  SendToVm(kFinAck, 500, 101, "response");
  SendFromVm(tcp::kAck, 101, 509);
  EXPECT_EQ(GetPhase(), kOpen);
  FinishMove();
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, VmsResetDuringAMoveClosesTheImportedConnection) {
  for (const bool has_acked : {false, true}) {
    Connect();
    StartMove();
    if (has_acked) SendFromVm(tcp::kAck, 100, 500);
    SendFromVm(tcp::kRst | tcp::kAck, 100, 500);
    EXPECT_NE(GetPhase(), kClosed);
    FinishMove();
    EXPECT_EQ(GetPhase(), kClosed);
  }
}

TEST_F(CloseRuleTest, CrossedCloseDuringAMoveIsComplete) {
  Connect();
  StartMove();
  SendToVm(kFinAck, 500, 100, "late");
  SendFromVm(kFinAck, 100, 500);
  SendFromVm(tcp::kRst, 100, 0);
  EXPECT_EQ(GetPhase(), kOpen);
  FinishMove();
  EXPECT_EQ(GetPhase(), kClosed);
}

// Linux has accepted the first RST, and the RST that answers its last ACK is lost.
TEST_F(CloseRuleTest, LateAckOfNewDataIsNoChallengeOfAResetBehindAGap) {
  Connect();
  for (const uint32_t sequence : {504, 512, 500}) SendToVm(tcp::kAck, sequence, 100, "data");
  for (const uint32_t sequence : {516, 500}) SendToVm(tcp::kRst, sequence, 0);
  for (const uint32_t ack : {500, 508}) SendFromVm(tcp::kAck, 100, ack);
  EXPECT_EQ(GetPhase(), kClosed);
  SendFromVm(tcp::kAck, 100, 508);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, ImportRestoresNoResetThatTheVmHasCancelled) {
  Connect();
  SendToVm(tcp::kRst, 500, 0);
  StartMove();
  SendFromVm(tcp::kAck, 100, 500);
  FinishMove();
  EXPECT_EQ(GetPhase(), kOpen);
}

// The VM's ACK may have crossed the RST, and then no further segment would show the abort.
TEST_F(CloseRuleTest, ResetThatAnImportDoesNotRestoreStartsProbes) {
  Connect();
  SendToVm(tcp::kRst, 500, 0);
  StartMove();
  SendFromVm(tcp::kAck, 100, 500);
  FinishMove();
  EXPECT_TRUE(
      flows_.FindEntry({attachment_, MakeTuple(kInside.port, kRemote), packet::Protocol::kTcp})
          .value()
          .tcp.NeedsProbe());
}

TEST_F(CloseRuleTest, DeliversOneRedundantAckAfterEachOtherSegment) {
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

TEST_F(CloseRuleTest, DeliversEveryDuplicateAckWhileDataIsOutstanding) {
  SendFromVm(tcp::kAck, 100, 500, "data");
  EXPECT_EQ(CountDeliveriesOfFiveCopies({.sequence = 500, .ack = 101}), 5);
}

TEST_F(CloseRuleTest, DeliversEveryRepetitionOfASegmentThatIsMoreThanAnAck) {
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

TEST_F(CloseRuleTest, ForgetsACloseAtTheNextSyn) {
  CloseSimultaneously();
  SendFromVm(tcp::kSyn, 99, 0);
  CloseSimultaneously();
}

TEST_F(CloseRuleTest, ReportsAnAbortAfterARetransmittedSynHasCrossedTheSynAck) {
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kSyn | tcp::kAck, 499, 100);
  SendFromVm(tcp::kSyn, 99, 0);
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(GetPhase(), kOpen);
  SendFromVm(tcp::kRst | tcp::kAck, 100, 500);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, NextHostKnowsTheCloseOnlyAfterTheImport) {
  CloseSimultaneously();
  StartMove();
  EXPECT_EQ(GetPhase(), std::nullopt);
  FinishMove();
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, ResetDuringAMoveClosesTheImportedConnection) {
  SendFromVm(tcp::kAck, 100, 500);
  StartMove();
  SendToVm(tcp::kRst, 500, 0);
  FinishMove();
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, ImportDoesNotCloseATupleThatWasReusedDuringTheMove) {
  for (const auto& [segment_count, delay] : std::initializer_list<std::pair<int, Duration>>{
           {0, 0s}, {100, 0s}, {0, FlowImporter::kImportTimeout}}) {
    SendFromVm(tcp::kSyn, 99, 0);
    SendToVm(tcp::kRst | tcp::kAck, 0, 100);
    ASSERT_EQ(GetPhase(), kClosed);
    StartMove();
    importer_.ExpireImports(now_ + delay);
    for (int index = 0; index < segment_count; ++index) SendToVm(tcp::kRst | tcp::kAck, 0, 100);
    SendFromVm(tcp::kSyn, 199, 0);
    SendToVm(tcp::kSyn | tcp::kAck, 499, 200);
    FinishMove();
    EXPECT_EQ(GetPhase(), kOpen);
  }
}

// A retransmission fills the only gap in a large receive window.
TEST_F(CloseRuleTest, FollowsAnAckThatJumpsByALargeWindow) {
  constexpr uint32_t kWindowEnd = 30'000'000;
  SendFromVm(tcp::kAck, 100, 500);
  SendFromVm(tcp::kAck, 100, kWindowEnd);
  SendToVm(tcp::kRst, 500, 0);
  EXPECT_EQ(GetPhase(), kOpen);
  SendToVm(tcp::kRst, kWindowEnd, 0);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, SpoofedFinDoesNotCloseAHalfClosedConnection) {
  SendFromVm(kFinAck, 100, 500);
  SendToVm(kFinAck, 599, 101);
  SendFromVm(tcp::kAck, 101, 500);
  EXPECT_TRUE(IsLive());
  SendFromVm(tcp::kAck, 101, 600);  // Real data ends where the FIN did.
  SendFromVm(tcp::kAck, 101, 700);
  EXPECT_TRUE(IsLive());
}

TEST_F(CloseRuleTest, FollowsAHandshakeAndOnlyAnExactResetOfTheServer) {
  EXPECT_EQ(GetPhase(), std::nullopt);
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kRst | tcp::kAck, 0, 101);
  EXPECT_EQ(GetPhase(), kOpening);
  SendToVm(tcp::kSyn | tcp::kAck, 499, 100);
  for (const uint32_t sequence : {499, 501, 500}) {
    EXPECT_EQ(GetPhase(), kOpen);
    SendToVm(tcp::kRst, sequence, 0);
  }
  EXPECT_EQ(GetPhase(), kClosed);
  now_ += 1ms;
  SendFromVm(tcp::kAck, 100, 500);  // A firewall in the VM has dropped the RST.
  SendToVm(tcp::kAck, 500, 100);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, FastOpenClosesAfterItsSynWasRetransmittedWithoutData) {
  SendFromVm(tcp::kSyn, 99, 0, "request");
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kSyn | tcp::kAck, 499, 107);
  SendToVm(kFinAck, 500, 107, "response");
  SendFromVm(kFinAck, 107, 509);
  SendToVm(tcp::kAck, 509, 108);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, FastOpenClosesAfterTheHandshakesAckHasOvertakenARetransmittedSyn) {
  SendFromVm(tcp::kSyn, 99, 0, "request");
  SendToVm(kSynAck, 499, 107);
  SendFromVm(tcp::kAck, 107, 500);
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kAck, 500, 107, "response");
  SendFromVm(tcp::kAck, 107, 508);
  SendToVm(tcp::kRst, 508, 0);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, SegmentThatCrossesAResetOverrulesItOnlyByAcknowledgingLaterData) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kRst, 500, 0);
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(GetPhase(), kClosed);
  SendFromVm(tcp::kAck, 100, 501);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, DataThatCrossesADeliveryHidesNoLaterReset) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100, "data");
  SendFromVm(tcp::kAck, 100, 500, "data");
  SendToVm(tcp::kRst, 504, 0);
  EXPECT_EQ(GetPhase(), kClosed);
}

// The agent delivers reordered data and a RST before it reads the ACKs that Linux sends for those.
TEST_F(CloseRuleTest, LateAcksOfReorderedDataDoNotOverruleAReset) {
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
    EXPECT_EQ(GetPhase(), kClosed) << testing::PrintToString(sequences);
  } while (std::ranges::next_permutation(sequences).found);
}

TEST_F(CloseRuleTest, LateAckOfDataWithTwoGapsDoesNotOverruleAReset) {
  SendFromVm(tcp::kAck, 100, 500);
  for (const uint32_t sequence : {512, 504, 500, 508}) SendToVm(tcp::kAck, sequence, 100, "data");
  SendToVm(tcp::kRst, 516, 0);
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, ChallengeAckOverrulesAResetBehindAGapThatIsNotFilled) {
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
    EXPECT_EQ(GetPhase(), kClosed);
    SendFromVm(tcp::kAck, 100, 500);
    EXPECT_EQ(GetPhase(), kOpen);
  }
}

TEST_F(CloseRuleTest, ImmediateChallengeAckOverrulesAReset) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 900, 100, "data");
  SendToVm(tcp::kRst, 904, 0);
  SendFromVm(tcp::kAck, 100, 500);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, ResetAtTheSequenceNumberOfTheServersFinCloses) {
  for (const bool does_ack_cross_reset : {false, true}) {
    SendFromVm(tcp::kSyn, 99, 0);
    SendFromVm(tcp::kAck, 100, 500);
    SendToVm(tcp::kRst, 499, 0);
    SendToVm(kFinAck, 500, 100);
    EXPECT_EQ(GetPhase(), kOpen);
    if (!does_ack_cross_reset) SendFromVm(tcp::kAck, 100, 501);
    SendToVm(tcp::kRst, 500, 0);
    if (does_ack_cross_reset) SendFromVm(tcp::kAck, 100, 501);
    EXPECT_EQ(GetPhase(), kClosed);
  }
}

TEST_F(CloseRuleTest, ResetAtAFinBehindAGapClosesNothing) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(kFinAck, 900, 100);
  SendToVm(tcp::kRst, 900, 0);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, ResetAtTheEndOfTheLastSackBlockClosesUnlessItIsChallenged) {
  const std::vector<uint8_t> sack = {1, 1,  5, 18, 0, 0,  0, 60, 0, 0,
                                     0, 64, 0, 0,  0, 90, 0, 0,  0, 94};
  SendFromVm(tcp::kAck, 100, 50);
  for (const uint32_t sequence : {90, 60}) SendToVm(tcp::kAck, sequence, 100, "data");
  SendFromVm(tcp::kAck, 100, 50, "", sack);
  SendToVm(tcp::kRst, 64, 0);
  EXPECT_EQ(GetPhase(), kOpen);
  SendToVm(tcp::kRst, 94, 0);
  EXPECT_EQ(GetPhase(), kClosed);
  SendFromVm(tcp::kAck, 100, 50, "", sack);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, ResetAtTheEndOfASackBlockClosesAfterAnAckThatCrossedItsData) {
  SendFromVm(tcp::kAck, 100, 50);
  for (const uint32_t sequence : {50, 58}) SendToVm(tcp::kAck, sequence, 100, "data");
  SendFromVm(tcp::kAck, 100, 54);
  SendFromVm(tcp::kAck, 100, 54, "", {1, 1, 5, 10, 0, 0, 0, 58, 0, 0, 0, 62});
  SendToVm(tcp::kRst, 62, 0);
  EXPECT_EQ(GetPhase(), kClosed);
  SendFromVm(tcp::kAck, 100, 54);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, SecondResetThatAnswersAnEarlierAckHidesNoClose) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100, "data");
  for (const uint32_t sequence : {504, 500}) SendToVm(tcp::kRst, sequence, 0);
  SendFromVm(tcp::kAck, 100, 504);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, LateAcksOfTheDataBeforeAResetDoNotOverruleIt) {
  SendFromVm(tcp::kAck, 100, 500);
  for (const uint32_t sequence : {500, 504}) SendToVm(tcp::kAck, sequence, 100, "data");
  SendToVm(tcp::kRst, 508, 0);
  now_ += 50ms;
  for (const uint32_t ack : {504, 508}) {
    SendFromVm(tcp::kAck, 100, ack);
    EXPECT_EQ(GetPhase(), kClosed);
  }
}

TEST_F(CloseRuleTest, RetransmittedSynThatDataHasOvertakenDelaysNoClose) {
  Connect();
  SendFromVm(tcp::kAck, 100, 500, "data");
  SendFromVm(tcp::kSyn, 99, 0);
  SendToVm(tcp::kAck, 500, 104);
  EXPECT_EQ(GetPhase(), kOpen);
  SendToVm(tcp::kRst, 500, 0);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, OneSynAckIsWithheldBetweenTheResetOfAStaleSegmentAndTheNextSyn) {
  const packet::PacketSpec syn_ack{.tcp_flags = kSynAck, .sequence = 499, .ack = 100};
  for (const bool repeats_syn : {false, true}) {
    ++attachment_.move_counter;
    SendFromVm(tcp::kSyn, 99, 0);
    SendFromVm(tcp::kRst, 7'000'000, 0);
    if (repeats_syn) SendFromVm(tcp::kSyn, 99, 0);
    EXPECT_EQ(IsDelivered(syn_ack), repeats_syn);
    EXPECT_TRUE(IsDelivered(syn_ack));
  }
}

TEST_F(CloseRuleTest, StaleSocketOnTheSameTupleClosesNothing) {
  constexpr uint32_t kStaleNumber = 900'000'000;
  SendFromVm(tcp::kRst | tcp::kAck, kStaleNumber, kStaleNumber);
  EXPECT_EQ(GetPhase(), std::nullopt);
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100);
  SendFromVm(kFinAck, kStaleNumber, kStaleNumber);
  SendFromVm(tcp::kRst | tcp::kAck, kStaleNumber + 1, kStaleNumber);
  EXPECT_EQ(GetPhase(), kOpen);
  SendToVm(tcp::kRst, 500, 0);
  EXPECT_EQ(GetPhase(), kClosed);
}

TEST_F(CloseRuleTest, ResetAtNumbersThatNoServerHasConfirmedClosesNothing) {
  SendFromVm(tcp::kAck, 100, 500);
  for (const uint8_t ack_flag : {uint8_t{0}, tcp::kAck}) SendFromVm(tcp::kRst | ack_flag, 100, 500);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, AbortOfAStaleSocketWithNearbyNumbersClosesNothing) {
  Connect();
  SendToVm(tcp::kAck, 500, 100);
  const uint32_t stale_sequence = 5'000'100;
  const uint32_t stale_ack = 500U - 600'000U;
  SendFromVm(tcp::kAck, stale_sequence, stale_ack);
  SendFromVm(tcp::kRst | tcp::kAck, stale_sequence, stale_ack);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, BareResetThatTheServerIgnoresClosesNothing) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100);
  SendFromVm(tcp::kAck, 200, 500);
  SendFromVm(tcp::kRst, 100, 0);
  EXPECT_EQ(GetPhase(), kClosed);
  SendToVm(tcp::kAck, 500, 200);
  EXPECT_EQ(GetPhase(), kOpen);
}

TEST_F(CloseRuleTest, BareResetAtTheVmsAcknowledgedFinClosesOnlyIfALiveServerWouldRetransmit) {
  for (const uint8_t flags : {tcp::kAck, kFinAck}) {
    Connect();
    SendFromVm(kFinAck, 100, 500);
    SendToVm(tcp::kAck, 504, 101);
    SendToVm(tcp::kAck, 496, 100, "old.");
    SendFromVm(tcp::kRst, 100, 0);
    EXPECT_EQ(GetPhase(), kHalfClosed);
    SendToVm(flags, 500, 100, "late");
    SendFromVm(tcp::kRst, 100, 0);
    EXPECT_EQ(GetPhase(), kClosed);
    SendFromVm(tcp::kAck, 101, 504);  // The RST came from a NAT in the VM.
    EXPECT_TRUE(IsLive());
  }
}

TEST_F(CloseRuleTest, AbortAfterUnseenDataClosesAndTheRejectionOfASynDoesNot) {
  SendFromVm(tcp::kAck, 100, 500);
  SendToVm(tcp::kAck, 500, 100);
  SendFromVm(tcp::kRst | tcp::kAck, 0, 7001);
  EXPECT_EQ(GetPhase(), kOpen);
  SendFromVm(tcp::kRst | tcp::kAck, 300, 500);
  EXPECT_EQ(GetPhase(), kClosed);
}

}  // namespace
}  // namespace shardnat::host
