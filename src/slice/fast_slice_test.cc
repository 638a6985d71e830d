#include "slice/fast_slice.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "fastpath/native_fast_path.h"
#include "fastpath/shard_writer.h"
#include "fastpath/testing/test_worker.h"
#include "packet/responses.h"
#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {
namespace {

using fastpath::Counter;
using packet::Direction;
using packet::PacketSpec;
namespace tcp = packet::tcp;

constexpr store::ReplicaId kOwnerId{ShardId{0}, 1};
constexpr store::ReplicaId kBuddyId{ShardId{1}, 1};
constexpr uint8_t kFinAck = tcp::kFin | tcp::kAck;
const nat::IdleTimeouts kTimeouts;

// A replica of slice A on a shard of its own, with the native fast path.
struct Shard {
  explicit Shard(uint32_t session_capacity = 16) : replica(kSliceA, {}, session_capacity) {
    replica.has_idle_buddy = false;
    replica.vm_location = GetVm().GetLocation();
    fastpath::SetClusterKeys(replica.tables, {&fastpath::GetTestKey(), 1});
  }

  static fastpath::TestFlow GetVm() {
    fastpath::TestFlow flow(0, packet::Protocol::kTcp);
    flow.attachment.vm = kVm;
    flow.attachment.tenant = kTenant;
    flow.binding.inside_address = kInside.address;
    return flow;
  }

  // Returns what the fast path makes of the packet, and passes its event to the worker.
  Counter Offer(PacketSpec spec, Direction direction, Endpoint public_endpoint) {
    fast_slice.SetLease(kNever, /*ip_id_parity=*/false);
    const bool is_outbound = direction == Direction::kOutbound;
    if (!is_outbound) spec.source = std::exchange(spec.destination, public_endpoint);
    const packet::PacketBuffer bytes = packet::BuildPacket(spec);
    tunnel::Buffer datagram =
        is_outbound ? GetVm().EncapsulateOutbound(
                          bytes, tunnel::ToCoarseTime(fastpath::ToNanoseconds(replica.now)))
                    : GetVm().EncapsulateInbound(bytes);
    const fastpath::Verdict verdict = path.ProcessDatagram(replica.now, datagram);
    event_count += verdict.has_event;
    if (verdict.has_event) last_event = verdict.event;
    if (verdict.has_event && is_reading_events) HandleEvent(verdict.event);
    return verdict.outcome;
  }
  void HandleEvent(const fastpath::SegmentEvent& event) {
    fast_slice.HandleEvent(replica.now, *replica.session_writer.FindBinding(event), event);
  }

  ScriptedReplica replica;
  FastSlice& fast_slice = replica.fast_slice;
  fastpath::NativeFastPath path{replica.tables, 0};
  int event_count = 0;
  fastpath::SegmentEvent last_event{};
  bool is_reading_events = true;
};

class FastSliceTest : public testing::Test {
 protected:
  FastSliceTest() {
    owner_->replica.now = buddy_->replica.now = Time(1000s);
    owner_->replica.StartOwning();
    RunFor(0s);
  }

  // Exchanges the log and the activity every 100 ms.
  void RunFor(Duration duration, bool is_buddy_answering = true) {
    const Time end = owner_->replica.now + duration;
    for (Duration step = 0s; owner_->replica.now + step <= end; step = 100ms) {
      for (Shard* shard : {owner_, buddy_}) shard->replica.RunFor(step);
      owner_->replica.AnswerReachabilityQueries();
      const Time now = owner_->replica.now;
      const auto ask_buddy = [&](Bytes request) {
        if (!is_buddy_answering) return;
        EXPECT_TRUE(buddy_->fast_slice.HandleMessage(now, kOwnerId, request, [&](Bytes report) {
          EXPECT_TRUE(
              owner_->fast_slice.HandleMessage(now, buddy_id_, report, [](Bytes) { FAIL(); }));
        }));
      };
      while (owner_->fast_slice.Poll(now, buddy_id_, ask_buddy) <= now) {
      }
      owner_->replica.CommitLog(&buddy_->replica);
    }
  }

  void OpenFlow(const PacketSpec& first_packet) {
    owner_->replica.ReceiveFromVm(first_packet);
    RunFor(0s);
    public_endpoint_ = owner_->replica.egress.back().GetView().flow_source;
  }
  // Each side's next sequence number is then 1.
  void Connect() {
    OpenFlow(MakeSegment(tcp::kSyn));
    EXPECT_EQ(SendFromServer(*owner_, tcp::kSyn | tcp::kAck, 0, 1), Counter::kPassedToWorker);
    owner_->replica.ReceiveReply(tcp::kSyn | tcp::kAck);
    RunFor(0s);
    owner_->replica.deliveries.clear();
  }

  static PacketSpec MakeNumberedSegment(uint8_t flags, uint32_t sequence, uint32_t ack) {
    return {.source = kInside,
            .destination = kRemote,
            .tcp_flags = flags,
            .sequence = sequence,
            .ack = ack};
  }
  Counter SendFromVm(Shard& shard, uint8_t flags, uint32_t sequence, uint32_t ack) {
    return shard.Offer(MakeNumberedSegment(flags, sequence, ack), Direction::kOutbound,
                       public_endpoint_);
  }
  Counter SendFromServer(Shard& shard, uint8_t flags, uint32_t sequence, uint32_t ack) {
    return shard.Offer(MakeNumberedSegment(flags, sequence, ack), Direction::kInbound,
                       public_endpoint_);
  }
  Counter SendReply(Shard& shard) {
    return shard.Offer(MakeDatagram(), Direction::kInbound, public_endpoint_);
  }
  bool HasSession() const { return owner_->replica.slice.GetSessionCount() != 0; }
  void ExpectExpiryAfter(Duration timeout) {
    RunFor(timeout - 100ms);
    EXPECT_TRUE(HasSession());
    RunFor(600ms);
    EXPECT_FALSE(HasSession());
  }

  // The host answers the probe that follows a close. An agent of release 0.5.0 reports no `state`.
  void ExpectExpiryAfterAnswer(std::optional<packet::ConnectionState> state) {
    RunFor(6s);
    ASSERT_FALSE(owner_->replica.deliveries.empty());
    const packet::PacketView query = owner_->replica.deliveries.back().GetView();
    std::optional<packet::ConnectionProbe> probe = packet::ReadConnectionProbe(query);
    ASSERT_TRUE(probe);
    if (state) {
      probe->report.state = *state;
    } else {
      probe.reset();
    }
    packet::ResponseBuffer buffer;
    owner_->replica.ReceivePacket(
        nat::Direction::kOutbound, {kVm, kTenant},
        packet::BuildReachabilityMessage(
            packet::IcmpError::kReachabilityAnswer,
            {kTenant, query.flow_protocol, query.flow_destination, query.flow_source}, {}, buffer,
            0s, probe));
    ExpectExpiryAfter(kTimeouts.tcp_closed - 6s);
  }

  std::array<Shard, 2> shards_;
  Shard* owner_ = &shards_[0];
  Shard* buddy_ = &shards_[1];
  store::ReplicaId buddy_id_ = kBuddyId;
  Endpoint public_endpoint_;
};

TEST_F(FastSliceTest, NeitherReplicaTranslatesBeforeTheCommit) {
  owner_->replica.ReceiveFromVm(MakeDatagram());
  for (const auto& record : std::exchange(owner_->replica.log.unsent_records, {})) {
    ASSERT_TRUE(
        buddy_->replica.slice.ApplyRecord(buddy_->replica.now, record, /*position=*/1).ok());
  }
  for (Shard& shard : shards_) {
    EXPECT_EQ(shard.Offer(MakeDatagram(), Direction::kOutbound, {}), Counter::kPassedToWorker);
  }
  RunFor(0s);
  public_endpoint_ = owner_->replica.egress.back().GetView().flow_source;
  EXPECT_EQ(SendReply(*owner_), Counter::kInboundTranslated);
  EXPECT_EQ(SendReply(*buddy_), Counter::kPassedToWorker);
  buddy_->replica.slice.HandleAppliedCommit(buddy_->replica.now, 1);
  EXPECT_EQ(SendReply(*buddy_), Counter::kInboundTranslated);
}

TEST_F(FastSliceTest, NoDatagramOvertakesTheFirstOneInTheWorkersOutput) {
  ScriptedReplica& replica = owner_->replica;
  replica.ReceiveFromVm(MakeDatagram());
  replica.log.commit_index = replica.log.last_index;
  replica.slice.HandleCommit(replica.now, replica.log.commit_index);
  ASSERT_EQ(replica.egress.size(), 1);
  // The worker flushes its output after a poll.
  EXPECT_EQ(replica.slice.Poll(replica.now, InputState::kDrained), replica.now);
  EXPECT_EQ(owner_->Offer(MakeDatagram(), Direction::kOutbound, {}), Counter::kPassedToWorker);
  replica.slice.Poll(replica.now, InputState::kDrained);
  EXPECT_EQ(owner_->Offer(MakeDatagram(), Direction::kOutbound, {}), Counter::kOutboundTranslated);
}

TEST_F(FastSliceTest, NoReplyOvertakesAWaitingSynAck) {
  OpenFlow(MakeSegment(tcp::kSyn));
  owner_->replica.ReceiveReply(tcp::kSyn | tcp::kAck);
  owner_->replica.RunFor();
  ASSERT_TRUE(owner_->replica.deliveries.empty());
  EXPECT_EQ(SendFromServer(*owner_, tcp::kAck, 1, 1), Counter::kPassedToWorker);
  RunFor(0s);
  EXPECT_EQ(owner_->replica.deliveries.size(), 1);
  EXPECT_EQ(SendFromServer(*owner_, tcp::kAck, 1, 1), Counter::kInboundTranslated);
}

class FastOpenTest : public FastSliceTest {
 protected:
  // The response to the SYN's data arrives before any SYN-ACK.
  FastOpenTest() {
    OpenFlow({.source = kInside,
              .destination = kRemote,
              .tcp_flags = tcp::kSyn,
              .sequence = 0,
              .payload = "get"});
    ReceiveReply(tcp::kAck, 1, "response");
  }

  void ReceiveReply(uint8_t flags, uint32_t sequence, const char* payload) {
    owner_->replica.ReceivePacket(Direction::kInbound, {},
                                  packet::BuildPacket({.source = kRemote,
                                                       .destination = public_endpoint_,
                                                       .tcp_flags = flags,
                                                       .sequence = sequence,
                                                       .ack = 4,
                                                       .payload = payload}));
  }
};

TEST_F(FastOpenTest, ResponseWaitsForTheSynAckThatItHasOvertaken) {
  owner_->replica.RunFor(5ms);
  ReceiveReply(tcp::kSyn | tcp::kAck, 0, "");
  RunFor(0s);
  ASSERT_EQ(owner_->replica.deliveries.size(), 2);
  EXPECT_TRUE(owner_->replica.deliveries.front().GetView().HasTcpFlag(tcp::kSyn));
}

TEST_F(FastOpenTest, ResponseIsDeliveredIfNoSynAckFollows) {
  owner_->replica.RunFor(20ms);
  EXPECT_EQ(owner_->replica.deliveries.size(), 1);
}

// A server with SYN cookies resets a connection whose second segment overtakes the first.
TEST_F(FastSliceTest, VmsAnswerToTheSynAckNeedsNoWorker) {
  OpenFlow(MakeSegment(tcp::kSyn));
  ScriptedReplica& replica = owner_->replica;
  replica.ReceiveReply(tcp::kSyn | tcp::kAck);
  replica.log.commit_index = replica.log.last_index;
  replica.slice.HandleCommit(replica.now, replica.log.commit_index);
  ASSERT_EQ(replica.deliveries.size(), 1);
  EXPECT_EQ(SendFromVm(*owner_, tcp::kAck, 1, 1), Counter::kOutboundTranslated);
}

TEST_F(FastSliceTest, PreviousOwnerTranslatesASessionWhoseSynAckWaitedThere) {
  OpenFlow(MakeSegment(tcp::kSyn));
  owner_->replica.ReceiveReply(tcp::kSyn | tcp::kAck);
  owner_->replica.slice.StopOwning(owner_->replica.now);
  EXPECT_EQ(SendFromServer(*owner_, tcp::kAck, 1, 1), Counter::kInboundTranslated);
}

TEST_F(FastSliceTest, PacketsOnEitherReplicaKeepASessionAlive) {
  OpenFlow(MakeDatagram());
  for (Shard* shard : {owner_, buddy_, buddy_, owner_, buddy_}) {
    RunFor(kTimeouts.udp - 1s);
    EXPECT_EQ(SendReply(*shard), Counter::kInboundTranslated);
  }
  ExpectExpiryAfter(kTimeouts.udp);
  for (Shard& shard : shards_) EXPECT_EQ(SendReply(shard), Counter::kUnsolicitedPacket);
}

TEST_F(FastSliceTest, NoSessionExpiresWhileTheBuddysActivityIsUnknown) {
  OpenFlow(MakeDatagram());
  RunFor(2 * kTimeouts.udp, /*is_buddy_answering=*/false);
  EXPECT_TRUE(HasSession());
  RunFor(500ms);
  EXPECT_FALSE(HasSession());
}

TEST_F(FastSliceTest, LossOfTheBuddyExtendsEveryDeadline) {
  OpenFlow(MakeDatagram());
  RunFor(kTimeouts.udp - 1s);
  buddy_id_.shard = ShardId{2};
  RunFor(kTimeouts.udp);
  EXPECT_TRUE(HasSession());
  RunFor(11s);
  EXPECT_FALSE(HasSession());
}

TEST_F(FastSliceTest, PacketBetweenABuddysSnapshotAndItsReplacementKeepsASessionAlive) {
  OpenFlow(MakeDatagram());
  RunFor(kTimeouts.udp - 1s);
  buddy_->replica.InstallSnapshot(owner_->replica);
  ASSERT_EQ(SendReply(*buddy_), Counter::kInboundTranslated);

  // The first request after the snapshot is for the replaced buddy's last report.
  buddy_id_.shard = ShardId{2};
  const Time now = owner_->replica.now;
  owner_->fast_slice.Poll(now, buddy_id_, [&](Bytes request) {
    EXPECT_TRUE(buddy_->fast_slice.HandleMessage(now, kOwnerId, request, [&](Bytes report) {
      EXPECT_TRUE(owner_->fast_slice.HandleMessage(now, kBuddyId, report, [](Bytes) { FAIL(); }));
    }));
  });
  Shard new_buddy;
  new_buddy.replica.now = now;
  new_buddy.replica.InstallSnapshot(owner_->replica);
  buddy_ = &new_buddy;

  RunFor(kTimeouts.udp - 100ms);
  EXPECT_TRUE(HasSession());
  RunFor(11s);
  EXPECT_FALSE(HasSession());
}

TEST_F(FastSliceTest, HandoffCarriesThePreviousOwnersActivity) {
  OpenFlow(MakeDatagram());
  RunFor(kTimeouts.udp - 1s);
  SendReply(*owner_);
  owner_->replica.slice.StopOwning(owner_->replica.now);
  std::swap(owner_, buddy_);
  owner_->replica.StartOwning(replication::OwnershipCause::kHandoff);
  ExpectExpiryAfter(kTimeouts.udp);
}

TEST_F(FastSliceTest, BuddyReportsAResetWhoseEventIsStillQueued) {
  Connect();
  RunFor(1s);
  buddy_->is_reading_events = false;
  EXPECT_EQ(SendFromVm(*buddy_, tcp::kRst | tcp::kAck, 1, 1), Counter::kOutboundTranslated);
  RunFor(nat::Settings().first_probe_delay + 1s);
  ASSERT_EQ(owner_->replica.deliveries.size(), 1);
}

TEST_F(FastSliceTest, CloseIsVerifiedAfterGigabytesThatTheWorkerHasNotSeen) {
  Connect();
  RunFor(3s);
  constexpr uint32_t kVmNext = 3'000'000'000;
  constexpr uint32_t kServerNext = 50'000'000;
  EXPECT_EQ(SendFromVm(*owner_, tcp::kAck, kVmNext, kServerNext), Counter::kOutboundTranslated);
  EXPECT_EQ(SendFromServer(*owner_, tcp::kAck, kServerNext, kVmNext), Counter::kInboundTranslated);
  EXPECT_EQ(owner_->event_count, 0);
  SendFromVm(*owner_, kFinAck, kVmNext, kServerNext);
  SendFromServer(*owner_, tcp::kAck, kServerNext, kVmNext + 1);
  SendFromServer(*owner_, tcp::kAck, kServerNext + 100'000, kVmNext + 1);  // Half-closed.
  SendFromVm(*owner_, tcp::kAck, kVmNext + 1, kServerNext + 100'000);
  EXPECT_EQ(owner_->event_count, 2);
  SendFromServer(*owner_, kFinAck, kServerNext + 101'000, kVmNext + 1);
  EXPECT_EQ(SendFromVm(*owner_, tcp::kAck, kVmNext + 1, kServerNext + 101'001),
            Counter::kOutboundTranslated);
  ExpectExpiryAfter(kTimeouts.tcp_closed);
}

TEST_F(FastSliceTest, CopiesOfThePreviousConnectionsSegmentsCloseNothing) {
  Connect();
  constexpr uint32_t kOldSequence = 900'000'000;
  SendFromVm(*owner_, tcp::kAck, kOldSequence, kOldSequence);
  SendFromVm(*owner_, tcp::kRst | tcp::kAck, kOldSequence, kOldSequence);
  RunFor(2 * kTimeouts.tcp_closed);
  EXPECT_TRUE(HasSession());
}

TEST_F(FastSliceTest, OnlyAResetAtTheVmsAcknowledgmentClosesAConnection) {
  Connect();
  SendFromVm(*owner_, tcp::kAck, 100'000, 200'000);
  SendFromServer(*owner_, tcp::kAck, 200'500, 100'000);  // Spoofed, like the RST.
  SendFromServer(*owner_, tcp::kRst, 200'500, 0);
  RunFor(2s);
  EXPECT_EQ(SendFromVm(*owner_, tcp::kAck, 100'000, 200'000), Counter::kOutboundTranslated);
  SendFromServer(*owner_, tcp::kRst, 200'000, 0);
  ExpectExpiryAfterAnswer(packet::ConnectionState::kUnknown);
}

TEST_F(FastSliceTest, DoubtfulCloseEndsOnTimeBehindAnAgentThatSendsNoReport) {
  Connect();
  SendFromVm(*owner_, tcp::kFin | tcp::kAck, 1, 1);
  SendFromVm(*owner_, tcp::kRst | tcp::kAck, 2, 1);
  ExpectExpiryAfterAnswer(std::nullopt);
}

// RunFor() answers only the queries without a probe, whose answers have no report either.
TEST_F(FastSliceTest, AnswerToAReachabilityQueryVerifiesNoClose) {
  Connect();
  RunFor(kTimeouts.tcp_established / 5);
  SendFromServer(*owner_, tcp::kRst, 500, 0);
  SendFromServer(*owner_, tcp::kRst, 1, 0);
  RunFor(kTimeouts.tcp_established / 5);
  EXPECT_TRUE(HasSession());
}

// A known issue: the close may be stale, so it waits for its probe however late the answer is.
TEST_F(FastSliceTest, DoubtfulCloseEndsOnTimeWithoutAnAnswer) {
  Connect();
  SendFromVm(*owner_, tcp::kAck, 100'000, 200'000);
  SendFromServer(*owner_, tcp::kRst, 200'500, 0);
  SendFromServer(*owner_, tcp::kRst, 200'000, 0);
  RunFor(kTimeouts.tcp_closed + 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(HasSession()), "HasSession");
}

TEST_F(FastSliceTest, CloseOnTheBuddyMakesTheOwnerAskTheHost) {
  Connect();
  RunFor(60s);
  EXPECT_TRUE(owner_->replica.deliveries.empty());
  EXPECT_EQ(SendFromServer(*buddy_, tcp::kRst, 1, 0), Counter::kInboundTranslated);
  ExpectExpiryAfterAnswer(packet::ConnectionState::kClosed);
}

// The VM has data beyond the RST, and acknowledges it only after the RST has passed.
class IgnoredResetTest : public FastSliceTest {
 protected:
  IgnoredResetTest() {
    Connect();
    SendFromVm(*owner_, tcp::kAck, 100, 200);
  }
  void ExpectSessionToOutliveClosedTimeout() {
    RunFor(2 * kTimeouts.tcp_closed);
    EXPECT_TRUE(HasSession());
  }
};

TEST_F(IgnoredResetTest, AckThroughTheWorkerKeepsTheSession) {
  SendFromServer(*owner_, tcp::kRst, 200, 0);
  ASSERT_EQ(SendFromVm(*owner_, tcp::kAck, 100, 300), Counter::kPassedToWorker);
  owner_->replica.ReceiveFromVm(MakeNumberedSegment(tcp::kAck, 100, 300));
  ExpectSessionToOutliveClosedTimeout();
}

TEST_F(IgnoredResetTest, AckThatTheBuddyTranslatesKeepsTheSession) {
  SendFromServer(*owner_, tcp::kRst, 200, 0);
  ASSERT_EQ(SendFromVm(*buddy_, tcp::kAck, 100, 300), Counter::kOutboundTranslated);
  ExpectSessionToOutliveClosedTimeout();
}

TEST_F(IgnoredResetTest, AckThatPrecedesTheResetsEventKeepsTheSession) {
  owner_->is_reading_events = false;
  SendFromServer(*owner_, tcp::kRst, 200, 0);
  const fastpath::SegmentEvent event = owner_->last_event;
  ASSERT_EQ(SendFromVm(*owner_, tcp::kAck, 100, 300), Counter::kOutboundTranslated);
  owner_->replica.now += 500ms;
  owner_->HandleEvent(event);
  ExpectSessionToOutliveClosedTimeout();
}

TEST_F(FastSliceTest, AnsweredDnsQueryHasTheShortTimeout) {
  PacketSpec query = MakeDatagram("ID query");
  query.destination.port = 53;
  OpenFlow(query);
  EXPECT_EQ(owner_->Offer(query, Direction::kInbound, public_endpoint_),
            Counter::kInboundTranslated);
  ExpectExpiryAfter(kTimeouts.answered_dns);
}

TEST_F(FastSliceTest, LostEventOfAnotherSessionDelaysNoExpiry) {
  PacketSpec query = MakeDatagram("ID query");
  query.destination.port = 53;
  OpenFlow(query);
  owner_->Offer(query, Direction::kInbound, public_endpoint_);
  for (Shard* shard : {owner_, buddy_}) shard->fast_slice.HandleLostEvents(owner_->replica.now);
  ExpectExpiryAfter(kTimeouts.answered_dns);
}

TEST_F(FastSliceTest, DnsQueriesOverTheRateMakeNoEventAndRestoreTheUdpTimeout) {
  PacketSpec query = MakeDatagram("ID query");
  query.destination.port = 53;
  for (Shard* shard : {owner_, buddy_}) {
    ++query.source.port;
    OpenFlow(query);
    owner_->Offer(query, Direction::kInbound, public_endpoint_);
    shard->is_reading_events = false;
    for (int count = 0; count < 50'000; ++count) {
      ASSERT_EQ(shard->Offer(query, Direction::kOutbound, {}), Counter::kOutboundTranslated);
    }
    EXPECT_LT(shard->event_count, 25'000);
    shard->is_reading_events = true;
    shard->fast_slice.HandleLostEvents(shard->replica.now);
    RunFor(1s);
    buddy_->fast_slice.Poll(buddy_->replica.now, kBuddyId, [](Bytes) {});
    ExpectExpiryAfter(kTimeouts.udp - 1s);
  }
}

TEST_F(FastSliceTest, SnapshotTranslatesOnceItIsInstalled) {
  OpenFlow(MakeDatagram());
  Shard learner;
  learner.replica.now = owner_->replica.now;
  EXPECT_EQ(SendReply(learner), Counter::kUnsolicitedPacket);
  learner.replica.InstallSnapshot(owner_->replica);
  EXPECT_EQ(SendReply(learner), Counter::kInboundTranslated);
  learner.replica.slice.Clear();
  EXPECT_EQ(SendReply(learner), Counter::kUnsolicitedPacket);
}

TEST_F(FastSliceTest, SessionBeyondTheCapacityIsLeftToTheWorker) {
  Shard small_buddy(/*session_capacity=*/1);
  small_buddy.replica.now = owner_->replica.now;
  buddy_ = &small_buddy;
  OpenFlow(MakeSegment(tcp::kSyn));
  OpenFlow(MakeDatagram());
  EXPECT_EQ(SendReply(small_buddy), Counter::kPassedToWorker);
}

}  // namespace
}  // namespace shardnat::slice
