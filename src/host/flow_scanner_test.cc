#include "host/flow_scanner.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "host/flow_importer.h"

namespace shardnat::host {
namespace {

using packet::Protocol;
using tunnel::CloseNotice;
namespace tcp = packet::tcp;

constexpr tunnel::FlowTimeouts kTimeouts{.tcp_opening_ms = 60'000,
                                         .tcp_closed_ms = 10'000,
                                         .answered_dns_ms = 5000,
                                         .tcp_established_ms = 600'000,
                                         .udp_ms = 300'000,
                                         .icmp_ms = 30'000,
                                         .outage_extension_ms = 60'000};
constexpr Duration kMaxPacketAge = 900ms;
constexpr Duration kMaxLateness = 300ms;
// The answers to a probe of OpenConnection().
constexpr TcpSegment kVmReset{100, 100, 0, 0, tcp::kRst};
constexpr TcpSegment kRemoteReset{500, 500, 0, 0, tcp::kRst};
constexpr TcpSegment kRemoteAck{500, 500, 100, 0, tcp::kAck};

class FlowScannerTest : public testing::Test, FlowScanner::Delegate {
 protected:
  FlowScannerTest() { StartAgent(); }

  void StartAgent() {
    flows_.emplace(tables_, 1'000'000, 1);
    scanner_.emplace(*flows_, outages_, kMaxPacketAge, static_cast<FlowScanner::Delegate&>(*this));
    scanner_->SetTimeouts(attachment_, kTimeouts);
  }
  FlowId MakeId(Protocol protocol, uint16_t remote_port) const {
    return {attachment_, MakeTuple(inside_port_, {{1}, remote_port}), protocol};
  }
  tunnel::PacketMarks SendPacket(const FlowPacket& packet) {
    const PacketTime time{ToCoarseTime(now_),
                          tunnel::ToConnectionCounter(now_.time_since_epoch().count())};
    return flows_->TrackOutbound(packet, time).marks;
  }
  tunnel::PacketMarks SendSyn() {
    return SendPacket({MakeId(Protocol::kTcp, 443), {99, 100, 0, 0, tcp::kSyn}});
  }
  void DeliverSegment(const TcpSegment& segment) {
    flows_->TrackInbound(now_, {MakeId(Protocol::kTcp, 443), segment});
  }
  FlowAction SendSegment(const TcpSegment& segment) {
    const FlowPacket packet{MakeId(Protocol::kTcp, 443), segment};
    return flows_->TrackOutbound(packet, {ToCoarseTime(now_)}).action;
  }
  void OpenAndHalfCloseConnection() {
    OpenConnection();
    SendSegment({100, 101, 500, 0, tcp::kFin | tcp::kAck});
    DeliverSegment({500, 500, 101, 77, tcp::kAck});
  }
  tunnel::PacketMarks OpenConnection() {
    const tunnel::PacketMarks marks = SendSyn();
    DeliverSegment({499, 500, 100, 0, tcp::kSyn | tcp::kAck});
    SendPacket({MakeId(Protocol::kTcp, 443), {100, 100, 500, 0, tcp::kAck}});
    return marks;
  }
  tunnel::PacketMarks OpenAndResetConnection() {
    const tunnel::PacketMarks marks = OpenConnection();
    DeliverSegment({500, 500, 0, 0, tcp::kRst});
    if (!vm_answer_) vm_answer_ = kVmReset;
    return marks;
  }
  tunnel::PacketMarks SendQuery(uint16_t id) {
    return SendPacket({.id = MakeId(Protocol::kUdp, 53), .dns_id = id});
  }
  void DeliverResponse(uint16_t id) {
    flows_->TrackInbound(now_, {.id = MakeId(Protocol::kUdp, 53), .dns_id = id});
  }

  // Returns the notices of that time.
  std::vector<CloseNotice> RunFor(Duration duration) {
    const Time end = now_ + duration;
    while (now_ < end) now_ = std::min(end, scanner_->Poll(now_));
    return std::exchange(notices_, {});
  }
  CloseNotice ExpectNoticeAfter(Duration timeout) {
    EXPECT_TRUE(RunFor(timeout).empty());
    const std::vector<CloseNotice> notices = RunFor(kMaxLateness);
    EXPECT_EQ(notices.size(), 1);
    return notices.empty() ? CloseNotice() : notices.front();
  }
  uint32_t GetEntryCount() const { return flows_->header().entry_count; }

  Time now_{1000s};
  AttachmentKey attachment_ = MakeAttachmentKey(VmId{1}, 7);
  uint16_t inside_port_ = 1;
  HostTables tables_;
  OutageHistory outages_;
  std::optional<FlowStore> flows_;
  std::optional<FlowScanner> scanner_;
  size_t datagram_count_ = 0;
  // The answers to probes. By default the endpoints are silent.
  std::optional<TcpSegment> vm_answer_;
  std::optional<TcpSegment> remote_answer_;
  std::function<void()> on_probe_ = [] {};
  std::vector<TcpSegment> vm_probes_;
  std::vector<TcpSegment> remote_probes_;

 private:
  void SendProbe(Time /*now*/, const FlowEntry& entry, packet::Direction direction,
                 const TcpSegment& probe) override {
    const bool is_for_vm = direction == packet::Direction::kInbound;
    (is_for_vm ? vm_probes_ : remote_probes_).push_back(probe);
    on_probe_();
    const std::optional<TcpSegment>& answer = is_for_vm ? vm_answer_ : remote_answer_;
    if (!answer) return;
    const FlowVerdict verdict =
        is_for_vm ? flows_->TrackOutbound({entry.id, *answer}, {ToCoarseTime(now_)})
                  : flows_->TrackInbound(now_, {entry.id, *answer});
    EXPECT_EQ(verdict.action, FlowAction::kConsumeProbeAnswer);
  }
  bool HasAttachment(AttachmentKey attachment) const override { return attachment == attachment_; }
  SliceId SelectNoticeSlice(const FlowEntry& /*entry*/) override { return {}; }
  void SendNotices(Time /*now*/, VmId /*vm*/, SliceId /*slice*/,
                   std::span<const CloseNotice> notices) override {
    EXPECT_LE(notices.size(), tunnel::kMaxCloseNoticeCount);
    ++datagram_count_;
    notices_.insert(notices_.end(), notices.begin(), notices.end());
  }

  std::vector<CloseNotice> notices_;
};

TEST_F(FlowScannerTest, RepeatsANoticeUntilItsAckAlsoAfterARestart) {
  const tunnel::PacketMarks marks = OpenAndResetConnection();
  const CloseNotice notice = ExpectNoticeAfter(10s);
  EXPECT_EQ(notice.connection_number, marks.connection_number);
  EXPECT_EQ(RunFor(4s), std::vector(3, notice));
  StartAgent();
  EXPECT_EQ(RunFor(9s), std::vector(5, notice));
  scanner_->HandleAck(attachment_, notice);
  EXPECT_EQ(GetEntryCount(), 0);
  EXPECT_TRUE(RunFor(20s).empty());
}

TEST_F(FlowScannerTest, RepeatsANoticeForAMinuteAfterTheIdleTimeout) {
  OpenAndResetConnection();
  RunFor(650s);
  EXPECT_FALSE(RunFor(5s).empty());
  RunFor(10s);
  EXPECT_EQ(GetEntryCount(), 0);
}

TEST_F(FlowScannerTest, LateAckErasesNoLaterConnection) {
  OpenAndResetConnection();
  const CloseNotice notice = ExpectNoticeAfter(10s);
  const tunnel::PacketMarks marks = OpenAndResetConnection();
  EXPECT_GT(marks.connection_number, notice.connection_number);
  EXPECT_TRUE(marks.is_previous_closed);
  ExpectNoticeAfter(10s);
  scanner_->HandleAck(attachment_, notice);
  EXPECT_EQ(GetEntryCount(), 1);
}

TEST_F(FlowScannerTest, SynAfterTheNoticeOfItsAbandonedConnectHasANewNumber) {
  SendSyn();
  RunFor(30s);
  SendSyn();
  const CloseNotice notice = ExpectNoticeAfter(60s + kMaxPacketAge);
  const tunnel::PacketMarks marks = SendSyn();
  EXPECT_GT(marks.connection_number, notice.connection_number);
  EXPECT_FALSE(marks.is_previous_closed);
}

TEST_F(FlowScannerTest, IdleFlowsGetNoNoticeAndLoseTheirEntries) {
  OpenConnection();
  SendPacket({.id = MakeId(Protocol::kUdp, 443)});
  SendPacket({.id = MakeId(Protocol::kIcmp, 0)});
  const Time start = now_;
  for (const Duration timeout : {30s, 300s, 660s}) {
    EXPECT_TRUE(RunFor(start + timeout - now_).empty());
    const uint32_t entry_count = GetEntryCount();
    EXPECT_TRUE(RunFor(kMaxLateness).empty());
    EXPECT_EQ(GetEntryCount(), entry_count - 1);
  }
  EXPECT_TRUE(vm_probes_.empty());
}

TEST_F(FlowScannerTest, ResetThatRefreshesAnOverdueSessionFindsItsEntry) {
  OpenConnection();
  RunFor(601s);
  vm_answer_ = kVmReset;
  DeliverSegment({500, 500, 0, 0, tcp::kRst});
  ExpectNoticeAfter(10s);
}

// The segments equal those of a closed socket, whose RST the server has accepted.
TEST_F(FlowScannerTest, LostResetOfAFirewallInTheVmClosesNothing) {
  OpenAndHalfCloseConnection();
  DeliverSegment({500, 505, 100, 0, tcp::kFin | tcp::kAck});
  SendSegment({100, 100, 0, 0, tcp::kRst});
  vm_answer_ = {101, 101, 500, 0, tcp::kAck};
  EXPECT_TRUE(RunFor(700s).empty());
  EXPECT_TRUE(remote_probes_.empty());
  EXPECT_EQ(GetEntryCount(), 0);  // The answers do not delay its expiry.
}

TEST_F(FlowScannerTest, ResetThatTheVmsSocketSurvivesCostsOneProbe) {
  vm_answer_ = {100, 100, 500, 0, tcp::kAck};
  OpenAndResetConnection();
  ++inside_port_;
  OpenConnection();
  SendSegment({70'100, 70'100, 500, 0, tcp::kRst | tcp::kAck});
  EXPECT_TRUE(RunFor(500s).empty());
  EXPECT_EQ(vm_probes_.size(), 2);
}

TEST_F(FlowScannerTest, ServersAckKeepsTheResetConnectionOfASilentVm) {
  OpenConnection();
  DeliverSegment(kRemoteReset);
  ++inside_port_;
  OpenConnection();
  SendSegment({70'100, 70'100, 500, 0, tcp::kRst | tcp::kAck});
  EXPECT_TRUE(RunFor(30s).empty());  // Two probes of each server are lost.
  remote_answer_ = kRemoteAck;
  EXPECT_TRUE(RunFor(10s).empty());
  remote_answer_.reset();
  EXPECT_TRUE(RunFor(700s).empty());
  // No SYN cookie accepts it.
  EXPECT_LT(remote_probes_.at(0).sequence, 100 - packet::kMaxFirstDataOffset);
}

TEST_F(FlowScannerTest, ResetOfEitherSocketOverridesTheServersEarlierAck) {
  for (const bool is_vms_reset : {false, true}) {
    vm_answer_.reset();
    remote_answer_ = kRemoteAck;
    OpenConnection();
    DeliverSegment(kRemoteReset);
    EXPECT_TRUE(RunFor(30s).empty());
    is_vms_reset ? vm_answer_ = kVmReset : remote_answer_ = kRemoteReset;
    scanner_->HandleAck(attachment_, RunFor(10s).at(0));
  }
}

TEST_F(FlowScannerTest, ServerIsAskedAboutAResetOnlyIfTheVmIsSilent) {
  remote_answer_ = kRemoteAck;
  OpenAndResetConnection();
  scanner_->HandleAck(attachment_, ExpectNoticeAfter(10s));
  EXPECT_TRUE(remote_probes_.empty());

  vm_answer_.reset();
  remote_answer_ = kRemoteReset;
  OpenConnection();
  DeliverSegment(kRemoteReset);
  ExpectNoticeAfter(10s);
}

// Both endpoints may be behind firewalls that drop the segments of closed connections.
TEST_F(FlowScannerTest, VmsResetThatNoEndpointContradictsCountsAfterFourProbes) {
  OpenConnection();
  SendSegment({100, 100, 500, 0, tcp::kRst | tcp::kAck});
  EXPECT_TRUE(RunFor(38s).empty());
  EXPECT_FALSE(RunFor(2s).empty());
  EXPECT_EQ(remote_probes_.size(), 3);
}

TEST_F(FlowScannerTest, InboundResetCountsOnlyAfterAnEndpointConfirmsIt) {
  OpenConnection();
  DeliverSegment(kRemoteReset);
  EXPECT_TRUE(RunFor(200s).empty());
  vm_answer_ = kVmReset;
  EXPECT_FALSE(RunFor(200s).empty());
}

// A known issue: see journal/bug-silence-confirms-a-reset.md.
TEST_F(FlowScannerTest, AbortBetweenTwoFirewallsEndsAfterAnAgentsOutage) {
  const auto is_notice_sent = [&](Duration outage) {
    ++inside_port_;
    OpenAndResetConnection();
    // Both conntracks drop the probes from 10 s after the RST on.
    on_probe_ = [&, conntrack_expiry_time = now_ + 10s] {
      vm_answer_ = now_ < conntrack_expiry_time ? std::optional(kVmReset) : std::nullopt;
    };
    now_ += outage;
    StartAgent();
    const std::vector<CloseNotice> notices = RunFor(200s);
    for (const CloseNotice& notice : notices) scanner_->HandleAck(attachment_, notice);
    return !notices.empty();
  };
  ASSERT_TRUE(is_notice_sent(/*outage=*/5s));
  const bool has_ended = is_notice_sent(/*outage=*/12s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_ended), "has_ended");
}

TEST_F(FlowScannerTest, OneSynAckIsWithheldIfItsSynMayHaveCrossedAProbe) {
  for (const auto& [is_answered, delay, is_withheld] :
       {std::tuple(false, 0ms, true), std::tuple(true, 0ms, false),
        std::tuple(false, 400ms, false)}) {
    ++inside_port_;
    OpenAndResetConnection();
    if (!is_answered) vm_answer_.reset();
    for (vm_probes_.clear(); vm_probes_.empty();) RunFor(1ms);
    now_ += delay;
    SendSegment({7000, 7001, 0, 0, tcp::kSyn});
    const FlowPacket syn_ack{MakeId(Protocol::kTcp, 443),
                             {899, 900, 7001, 0, tcp::kSyn | tcp::kAck}};
    EXPECT_EQ(flows_->TrackInbound(now_, syn_ack).action == FlowAction::kWithhold, is_withheld);
    EXPECT_EQ(flows_->TrackInbound(now_, syn_ack).action, FlowAction::kForward);
    SendSegment({7001, 7001, 900, 0, tcp::kAck});
  }
}

TEST_F(FlowScannerTest, ServersSegmentOfAConnectionWithoutAnEntryStartsProbes) {
  vm_answer_ = kVmReset;
  remote_answer_ = kRemoteReset;
  DeliverSegment({500, 501, 100, 0, tcp::kFin | tcp::kAck});
  SendSegment(kVmReset);
  const CloseNotice notice = RunFor(20s).at(0);
  EXPECT_EQ(std::tie(remote_probes_.at(0).sequence, remote_probes_[0].ack), std::tuple(99U, 500U));
  EXPECT_GT(SendSyn().connection_number, notice.connection_number);
}

// The segment may be stale or forged, and the VM's RSTs those of a NAT.
TEST_F(FlowScannerTest, ConnectionWithoutAnEntryEndsOnlyAtTheServersReset) {
  for (const auto& vm_answer : {std::optional<TcpSegment>(), std::optional(kVmReset)}) {
    for (const auto& remote_answer : {std::optional<TcpSegment>(), std::optional(kRemoteAck)}) {
      vm_answer_ = vm_answer;
      remote_answer_ = remote_answer;
      for (const uint8_t flags : {tcp::kAck, uint8_t{tcp::kRst | tcp::kAck}}) {
        DeliverSegment({500, 500, 100, 0, flags});
        SendSegment(kVmReset);
      }
      EXPECT_TRUE(RunFor(700s).empty());
    }
  }
}

TEST_F(FlowScannerTest, VmsAckReplacesTheNumbersOfASegmentWithoutAnEntry) {
  DeliverSegment({900'000'500, 900'000'500, 900'000'100, 0, tcp::kAck});
  vm_answer_ = {100, 100, 500, 0, tcp::kAck};
  EXPECT_TRUE(RunFor(100s).empty());
  EXPECT_EQ(vm_probes_.size(), 1);
  DeliverSegment(kRemoteAck);
  DeliverSegment(kRemoteReset);
  vm_answer_ = kVmReset;
  EXPECT_FALSE(RunFor(50s).empty());
}

TEST_F(FlowScannerTest, TupleThatIsReusedDuringABatchOfProbesGetsNone) {
  OpenAndResetConnection();
  ++inside_port_;
  OpenAndResetConnection();
  on_probe_ = [&] { SendSyn(); };
  RunFor(3s);
  EXPECT_EQ(vm_probes_.size(), 1);
}

TEST_F(FlowScannerTest, NoSynAckIsWithheldForAProbeThatWasNotSent) {
  OpenAndResetConnection();
  ++inside_port_;
  OpenAndResetConnection();
  on_probe_ = [&] { SendSyn(); };
  RunFor(3s);
  const FlowPacket syn_ack{MakeId(Protocol::kTcp, 443), {899, 900, 100, 0, tcp::kSyn | tcp::kAck}};
  EXPECT_EQ(flows_->TrackInbound(now_, syn_ack).action, FlowAction::kForward);
}

TEST_F(FlowScannerTest, CloseWithTwoFinsNeedsNoProbe) {
  OpenAndHalfCloseConnection();
  DeliverSegment({500, 501, 101, 0, tcp::kFin | tcp::kAck});
  SendSegment({101, 101, 501, 0, tcp::kAck});
  ExpectNoticeAfter(10s);
  EXPECT_TRUE(vm_probes_.empty());
}

// The VM's conntrack has forgotten the connection, and drops its FIN.
TEST_F(FlowScannerTest, SocketThatVanishesAfterTheServersFinEnds) {
  OpenConnection();
  DeliverSegment({500, 501, 100, 0, tcp::kFin | tcp::kAck});
  SendSegment({100, 100, 501, 0, tcp::kAck});
  vm_answer_ = {100, 100, 501, 0, tcp::kAck};
  remote_answer_ = {501, 501, 0, 0, tcp::kRst};
  EXPECT_TRUE(RunFor(30s).empty());
  vm_answer_.reset();
  EXPECT_FALSE(RunFor(60s).empty());
}

TEST_F(FlowScannerTest, OrphanThatTimesOutEndsIfItsServerHasNoSocket) {
  OpenAndHalfCloseConnection();
  vm_answer_ = {101, 101, 500, 0, tcp::kAck};
  EXPECT_TRUE(RunFor(30s).empty());
  ASSERT_EQ(vm_probes_.size(), 3);
  const TcpSegment& probe = vm_probes_.back();
  EXPECT_EQ(std::tie(probe.sequence, probe.ack, probe.window), std::tuple(499U, 101U, 77));
  vm_answer_ = {101, 101, 0, 0, tcp::kRst};
  remote_answer_ = {500, 500, 0, 0, tcp::kRst};
  EXPECT_FALSE(RunFor(60s).empty());
}

TEST_F(FlowScannerTest, VmsResetOfAProbeEndsNothing) {
  OpenAndHalfCloseConnection();
  vm_answer_ = {101, 101, 0, 0, tcp::kRst};
  remote_answer_ = {500, 500, 101, 0, tcp::kAck};
  EXPECT_TRUE(RunFor(700s).empty());

  SendSyn();
  DeliverSegment({499, 500, 100, 0, tcp::kSyn | tcp::kAck});
  vm_answer_ = {100, 100, 0, 0, tcp::kRst};
  ExpectNoticeAfter(60s + kMaxPacketAge);
}

TEST_F(FlowScannerTest, ServerThatHasSentItsFinIsProbedAlthoughItHasAcknowledgedOnlyTheSyn) {
  OpenConnection();
  DeliverSegment({500, 501, 100, 0, tcp::kFin | tcp::kAck});
  SendSegment({101, 101, 501, 0, tcp::kAck});  // Its device has dropped its FIN.
  remote_answer_ = {501, 501, 0, 0, tcp::kRst};
  EXPECT_FALSE(RunFor(20s).empty());
}

TEST_F(FlowScannerTest, ConnectionOfASilentVmEndsOnlyAtTheServersReset) {
  OpenAndHalfCloseConnection();
  EXPECT_TRUE(RunFor(10s).empty());
  remote_answer_ = {500, 500, 101, 0, tcp::kAck};
  EXPECT_TRUE(RunFor(50s).empty());
  ASSERT_EQ(remote_probes_.size(), 3);
  EXPECT_EQ(std::tie(remote_probes_[0].sequence, remote_probes_[0].ack), std::tuple(100U, 500U));
  remote_answer_ = {500, 500, 0, 0, tcp::kRst};
  EXPECT_FALSE(RunFor(30s).empty());
}

TEST_F(FlowScannerTest, SilenceEndsNoEstablishedConnection) {
  OpenAndHalfCloseConnection();
  EXPECT_TRUE(RunFor(700s).empty());
  EXPECT_EQ(remote_probes_.size(), 4);  // Each refreshes the session, so they stop early.
}

TEST_F(FlowScannerTest, ServerGetsNoProbeWhileASynCookieMayBeValid) {
  tunnel::FlowTimeouts timeouts = kTimeouts;
  timeouts.tcp_established_ms = 8'400'000;
  scanner_->SetTimeouts(attachment_, timeouts);
  OpenConnection();
  SendSegment({100, 110, 500, 0, tcp::kAck});
  RunFor(100s);
  EXPECT_FALSE(vm_probes_.empty());
  EXPECT_TRUE(remote_probes_.empty());
  remote_answer_ = {500, 500, 0, 0, tcp::kRst};
  EXPECT_FALSE(RunFor(70s).empty());
}

TEST_F(FlowScannerTest, LoneSynAckThatTheVmIgnoresIsAnAbandonedConnect) {
  SendSyn();
  DeliverSegment({499, 500, 100, 0, tcp::kSyn | tcp::kAck});
  scanner_->HandleAck(attachment_, ExpectNoticeAfter(60s + kMaxPacketAge));

  SendSyn();
  DeliverSegment({499, 500, 100, 0, tcp::kSyn | tcp::kAck});
  vm_answer_ = {100, 100, 500, 0, tcp::kAck};  // Its device has dropped the first ACK.
  EXPECT_TRUE(RunFor(700s).empty());
}

TEST_F(FlowScannerTest, UnansweredProbeConsumesNoDataKeepaliveOrAbort) {
  for (const TcpSegment& segment :
       std::vector<TcpSegment>{{100, 101, 500, 0, tcp::kAck},
                               {99, 99, 500, 0, tcp::kAck},
                               {100, 100, 500, 0, tcp::kAck | tcp::kPsh},
                               {100, 100, 500, 0, tcp::kRst | tcp::kAck}}) {
    ++inside_port_;
    OpenAndResetConnection();
    RunFor(3s);
    EXPECT_EQ(SendSegment(segment), FlowAction::kForward);
    EXPECT_EQ(SendSegment({100, 100, 500, 0, tcp::kAck}), FlowAction::kForward);
  }
}

TEST_F(FlowScannerTest, AnswerToAProbeReachesAServerThatHasRepeatedItsSynAck) {
  constexpr TcpSegment kVmAck{100, 100, 500, 0, tcp::kAck};
  OpenConnection();
  DeliverSegment({500, 501, 100, 0, tcp::kAck});  // Fast Open data that the VM has dropped.
  DeliverSegment({499, 500, 100, 0, tcp::kSyn | tcp::kAck});
  const auto answer_next_probe = [&] {
    vm_probes_.clear();
    for (const Time end = now_ + 60s; vm_probes_.empty() && now_ < end;) RunFor(10ms);
    EXPECT_EQ(vm_probes_.size(), 1);
    return SendSegment(kVmAck);
  };
  EXPECT_EQ(answer_next_probe(), FlowAction::kForward);
  EXPECT_NE(answer_next_probe(), FlowAction::kForward);
}

TEST_F(FlowScannerTest, HalfClosedTimeoutAppliesToExistingConnectionsOnceItIsSet) {
  OpenConnection();
  SendPacket({MakeId(Protocol::kTcp, 443), {100, 101, 500, 0, tcp::kFin | tcp::kAck}});
  EXPECT_TRUE(RunFor(100s).empty());
  tunnel::FlowTimeouts timeouts = kTimeouts;
  timeouts.tcp_half_closed_ms = 120'000;
  scanner_->SetTimeouts(attachment_, timeouts);
  ExpectNoticeAfter(20s + kMaxPacketAge);
}

TEST_F(FlowScannerTest, NoticeWaitsUntilNoSynCanBeInFlight) {
  tunnel::FlowTimeouts timeouts = kTimeouts;
  timeouts.tcp_closed_ms = 1;
  scanner_->SetTimeouts(attachment_, timeouts);
  OpenAndResetConnection();
  ExpectNoticeAfter(kMaxPacketAge + 134ms);
}

TEST_F(FlowScannerTest, DnsFlowEndsOnlyOnceEveryQueryHasItsResponse) {
  const tunnel::PacketMarks marks = SendQuery(1);
  EXPECT_EQ(SendQuery(2), marks);
  for (const uint16_t id : {1, 1, 3}) DeliverResponse(id);
  EXPECT_TRUE(RunFor(20s).empty());
  DeliverResponse(2);
  EXPECT_EQ(ExpectNoticeAfter(5s + kMaxPacketAge).connection_number, marks.connection_number);
  EXPECT_GT(SendQuery(1).connection_number, marks.connection_number);
  EXPECT_TRUE(RunFor(20s).empty());
}

TEST_F(FlowScannerTest, DnsFlowWithARepeatedIdOrManyQueriesGetsNoNotice) {
  for (const int id_step : {0, 1}) {
    ++inside_port_;
    for (int index = 0; index < (id_step == 0 ? 2 : DnsExchange::kMaxQueryCount + 1); ++index) {
      SendQuery(index * id_step);
      DeliverResponse(index * id_step);
    }
  }
  EXPECT_TRUE(RunFor(400s).empty());
}

TEST_F(FlowScannerTest, OnlyTheNextHostSendsTheNoticesOfAMovedVm) {
  const tunnel::PacketMarks marks = OpenAndResetConnection();
  SendQuery(1);
  DeliverResponse(1);
  const AttachmentKey previous = std::exchange(attachment_, MakeAttachmentKey(VmId{1}, 8));
  scanner_->CheckAllEntries();
  scanner_->SetTimeouts(attachment_, kTimeouts);
  EXPECT_TRUE(RunFor(20s).empty());

  FlowImporter importer(*flows_);
  importer.StartImport(now_, attachment_);
  importer.ImportFlows(now_, attachment_, ExportFlows(*flows_, previous, /*has_ended=*/true));
  scanner_->HandleAck(attachment_, ExpectNoticeAfter(5s + kMaxPacketAge));
  const CloseNotice notice = ExpectNoticeAfter(5s - kMaxPacketAge - kMaxLateness);
  EXPECT_EQ(notice.connection_number, marks.connection_number);
  scanner_->HandleAck(attachment_, notice);
  EXPECT_GT(SendSyn().connection_number, notice.connection_number);
  RunFor(FlowScanner::kReleaseDelay - 20s);
  EXPECT_EQ(GetEntryCount(), 1);
}

TEST_F(FlowScannerTest, AgentThatWasAbsentWaitsForThePacketsThatItHasLost) {
  OpenAndResetConnection();
  RunFor(1s);
  now_ += 30s;
  StartAgent();
  ExpectNoticeAfter(10s - 100ms);
}

TEST_F(FlowScannerTest, OutageDelaysTheExpiryOfAnEntry) {
  SendPacket({.id = MakeId(Protocol::kIcmp, 0)});
  for (int second = 0; second < 20; ++second) {
    RunFor(1s);
    outages_.RecordOutage(now_);
  }
  RunFor(29s);
  EXPECT_EQ(GetEntryCount(), 1);
  RunFor(2s);
  EXPECT_EQ(GetEntryCount(), 0);
}

TEST_F(FlowScannerTest, SpreadsAndBatchesTheNoticesOfManyConnections) {
  constexpr size_t kCount = 30'000;
  for (; inside_port_ <= kCount; ++inside_port_) OpenAndResetConnection();
  EXPECT_TRUE(RunFor(10s).empty());
  std::set<uint16_t> ports;
  for (int step = 0; step < 60; ++step) {
    const std::vector<CloseNotice> notices = RunFor(10ms);
    EXPECT_LE(notices.size(), 1280);
    for (const CloseNotice& notice : notices) ports.insert(notice.inside_port);
  }
  EXPECT_EQ(ports.size(), kCount);
  EXPECT_LT(datagram_count_, kCount / 20);
}

}  // namespace
}  // namespace shardnat::host
