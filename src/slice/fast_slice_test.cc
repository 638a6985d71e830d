#include "slice/fast_slice.h"

#include <gtest/gtest.h>

#include "fastpath/native_fast_path.h"
#include "fastpath/shard_writer.h"
#include "fastpath/testing/test_worker.h"
#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {
namespace {

using fastpath::Counter;
using packet::Direction;
using packet::PacketSpec;
namespace tcp = packet::tcp;

constexpr store::ReplicaId kOwnerId{ShardId{0}, 1};
constexpr store::ReplicaId kBuddyId{ShardId{1}, 1};
const nat::IdleTimeouts kTimeouts;

// A replica of slice A on a shard of its own, with the native fast path.
struct Shard {
  explicit Shard(uint32_t session_capacity = 16) : replica(kSliceA, {}, session_capacity) {
    replica.has_idle_buddy = false;
    replica.vm_location = GetVm().GetLocation();
    fastpath::SetClusterKeys(replica.tables, {&fastpath::GetTestKey(), 1});
    fastpath::ReportWorkerProgress(replica.tables, /*worker_index=*/0, kNever, kNever);
  }

  static fastpath::TestFlow GetVm() {
    fastpath::TestFlow flow(0, packet::Protocol::kTcp);
    flow.attachment.vm = kVm;
    flow.attachment.tenant = kTenant;
    flow.binding.inside_address = kInside.address;
    return flow;
  }

  // Returns what the fast path makes of the packet.
  Counter Offer(PacketSpec spec, Direction direction, Endpoint public_endpoint) {
    fast_slice.SetLease(kNever, /*ip_id_parity=*/false);
    const bool is_outbound = direction == Direction::kOutbound;
    if (!is_outbound) spec.source = std::exchange(spec.destination, public_endpoint);
    const packet::PacketBuffer bytes = packet::BuildPacket(spec);
    tunnel::Buffer datagram =
        is_outbound
            ? GetVm().EncapsulateOutbound(
                  bytes, tunnel::ToCoarseTime(fastpath::ToNanoseconds(replica.now)),
                  spec.protocol == packet::Protocol::kTcp ? tunnel::kUnknownFlowTag : kDatagramTag)
            : GetVm().EncapsulateInbound(bytes);
    return path.ProcessDatagram(replica.now, datagram).outcome;
  }

  ScriptedReplica replica;
  FastSlice& fast_slice = replica.fast_slice;
  fastpath::NativeFastPath path{replica.tables, 0};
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
  Counter SendFromVm(Shard& shard, uint8_t flags) {
    return shard.Offer(MakeSegment(flags), Direction::kOutbound, public_endpoint_);
  }
  Counter SendFromServer(Shard& shard, uint8_t flags) {
    return shard.Offer(MakeSegment(flags), Direction::kInbound, public_endpoint_);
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

TEST_F(FastSliceTest, ConnectionNeedsNoWorkerAndNoRecordAfterItsSyn) {
  OpenFlow(MakeSegment(tcp::kSyn));
  RunFor(2s);
  const replication::LogIndex last_index = owner_->replica.log.last_index;
  for (Shard* shard : {owner_, buddy_}) {
    EXPECT_EQ(SendFromServer(*shard, tcp::kSyn | tcp::kAck), Counter::kInboundTranslated);
    for (const uint8_t flags :
         std::to_array<uint8_t>({tcp::kAck, tcp::kFin | tcp::kAck, tcp::kRst})) {
      EXPECT_EQ(SendFromVm(*shard, flags), Counter::kOutboundTranslated);
      EXPECT_EQ(SendFromServer(*shard, flags), Counter::kInboundTranslated);
    }
  }
  EXPECT_EQ(owner_->replica.log.last_index, last_index);
  ExpectExpiryAfter(kTimeouts.tcp_established);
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

TEST_F(FastSliceTest, PartialTableTranslatesItsSessionsAndDropsNoOtherPacket) {
  OpenFlow(MakeDatagram());
  Shard learner;
  const Time now = learner.replica.now = owner_->replica.now;
  Slice& slice = learner.replica.slice;
  slice.StartStaging(now);
  slice.ActivateStaging(now);
  EXPECT_EQ(SendReply(learner), Counter::kPassedToWorker);
  for (const auto reader = owner_->replica.slice.StartSnapshot(); !reader->IsFinished();) {
    std::array<uint8_t, replication::kMaxRecordSize> chunk;
    const size_t size = reader->ReadChunk(now, chunk);
    ASSERT_TRUE(slice.ApplySnapshotChunk(now, {chunk.data(), size}).ok());
  }
  EXPECT_EQ(SendReply(learner), Counter::kInboundTranslated);
  EXPECT_EQ(SendFromServer(learner, tcp::kAck), Counter::kPassedToWorker);
  slice.InstallStaging(now);
  EXPECT_EQ(SendReply(learner), Counter::kInboundTranslated);
  EXPECT_EQ(SendFromServer(learner, tcp::kAck), Counter::kUnsolicitedPacket);
}

TEST_F(FastSliceTest, ReplacedTableReturnsItsCapacity) {
  OpenFlow(MakeSegment(tcp::kSyn));
  OpenFlow(MakeDatagram());
  Shard learner(/*session_capacity=*/2);
  learner.replica.now = owner_->replica.now;
  for (int count = 0; count < 3; ++count) learner.replica.InstallSnapshot(owner_->replica);
  EXPECT_EQ(SendReply(learner), Counter::kInboundTranslated);
  EXPECT_EQ(learner.replica.pool.GetFreeCapacity(), 0);
}

}  // namespace
}  // namespace shardnat::slice
