// The rules of fastpath/copy_rules.h, as a worker applies them.

#include "fastpath/copy_rules.h"

#include <gmock/gmock.h>

#include "packet/fragmenter.h"
#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {
namespace {

using packet::tcp::kAck;
using packet::tcp::kSyn;
using replication::OwnershipCause;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr Duration kMargin{fastpath::GetCopyCommitMarginNs(900ms / 1ns)};

class CopyRulesTest : public testing::Test {
 protected:
  CopyRulesTest() { owner_.StartOwning(); }

  static PacketHeader MakeHeader(Time origin_time, bool is_copy = true, VmId vm = kVm) {
    return {.vm = vm, .tenant = kTenant, .history = {origin_time, is_copy}};
  }
  static uint64_t CountUnusableCopies(const ScriptedReplica& replica) {
    return replica.slice.GetStatus().drops.Get(Drop::kUnusableCopy);
  }
  void SetSessionCap(std::optional<uint64_t> cap) {
    TenantTable tenants;
    tenants.Put({{.id = kTenant, .settings = {.session_cap = cap}}});
    owner_.slice.SetTenants(tenants);
  }

  ScriptedReplica owner_{kSliceA};
};

TEST_F(CopyRulesTest, CopyWithoutASessionIsNotAdmittedRefusedOrAnswered) {
  packet::PacketSpec last_hop = MakeDatagram();
  last_hop.ttl = 1;
  for (const std::optional<uint64_t> cap : {std::optional<uint64_t>(), {0}}) {
    SetSessionCap(cap);
    for (const auto& spec : {MakeSegment(kSyn), MakeSegment(kAck), MakeDatagram(), last_hop}) {
      owner_.ReceiveFromVm(spec, MakeHeader(owner_.now));
    }
    owner_.CommitLog();
  }
  EXPECT_EQ(owner_.slice.GetSessionCount(), 0);
  EXPECT_EQ(owner_.GetRefusalCount(Refusal::kSessionCap), 0);
  EXPECT_THAT(owner_.deliveries, IsEmpty());
  EXPECT_EQ(CountUnusableCopies(owner_), 6);
}

TEST_F(CopyRulesTest, SynCopyIsDroppedAlthoughItsFlowHasASession) {
  owner_.ReceiveFromVm(MakeSegment(kSyn));
  owner_.CommitLog();
  owner_.RunFor(500ms);
  owner_.ReceiveFromVm(MakeSegment(kSyn), MakeHeader(owner_.now));
  owner_.CommitLog();
  EXPECT_THAT(owner_.egress, SizeIs(1));
}

TEST_F(CopyRulesTest, RefusedDatagramsCopyDoesNotUseTheSessionOfALaterPacket) {
  SetSessionCap(0);
  const Time refusal_time = owner_.now;
  owner_.ReceiveFromVm(MakeDatagram("refused"), MakeHeader(refusal_time, /*is_copy=*/false));
  owner_.CommitLog();
  ASSERT_EQ(owner_.GetRefusalCount(Refusal::kSessionCap), 1);
  SetSessionCap(std::nullopt);
  owner_.ReceiveFromVm(MakeDatagram("admitted"));
  owner_.CommitLog();
  owner_.RunFor(500ms);
  owner_.ReceiveFromVm(MakeDatagram("refused"), MakeHeader(refusal_time));
  EXPECT_THAT(owner_.egress, SizeIs(1));
  EXPECT_EQ(owner_.GetRefusalCount(Refusal::kSessionCap), 1);
}

TEST_F(CopyRulesTest, DatagramCopyPassesFromTheMarginAfterThisReplicaLearnedOfTheCommit) {
  owner_.ReceiveFromVm(MakeDatagram());
  owner_.CommitLog();
  ScriptedReplica learner(kSliceA);
  learner.now = owner_.now + 1s;
  learner.InstallSnapshot(owner_);
  learner.StartOwning(OwnershipCause::kTakeover);
  const Time commit_time = learner.now;
  learner.RunFor(kMargin);
  learner.ReceiveFromVm(MakeDatagram(), MakeHeader(commit_time + kMargin - 1us));
  EXPECT_THAT(learner.egress, IsEmpty());
  learner.ReceiveFromVm(MakeDatagram(), MakeHeader(commit_time + kMargin));
  EXPECT_THAT(learner.egress, SizeIs(1));
}

TEST_F(CopyRulesTest, AnsweredDatagramsCopyNeedsNoMarginUnlessTheSessionHasBeenReopened) {
  for (const bool is_reopened : {false, true}) {
    ScriptedReplica owner(kSliceA);
    owner.StartOwning();
    PacketHeader header = MakeHeader(owner.now, /*is_copy=*/false);
    header.marks.is_answered = is_reopened;
    owner.ReceiveFromVm(MakeDatagram(), header);
    owner.CommitLog();
    header.history.is_copy = header.marks.is_answered = true;
    owner.ReceiveFromVm(MakeDatagram(), header);
    EXPECT_THAT(owner.egress, SizeIs(is_reopened ? 1 : 2));
  }
}

TEST_F(CopyRulesTest, OnlyACopyOfFirstDataLosesItsPayloadAndFin) {
  owner_.ReceiveFromVm(MakeSegment(kSyn));
  owner_.CommitLog();
  packet::PacketSpec request = MakeSegment(kAck | packet::tcp::kFin);
  request.payload = "request";
  for (const bool is_copy : {false, true}) {
    for (const bool is_first_data : {false, true}) {
      PacketHeader header = MakeHeader(owner_.now, is_copy);
      header.marks.is_first_data = is_first_data;
      owner_.ReceiveFromVm(request, header);
      const packet::PacketView sent = owner_.egress.back().GetView();
      const bool is_whole = !is_copy || !is_first_data;
      EXPECT_TRUE(packet::HasValidChecksums(sent.bytes));
      EXPECT_EQ(sent.GetTcpSequenceEnd(), request.sequence + (is_whole ? 8 : 0));
      EXPECT_EQ(sent.GetTcpAck(), request.ack);
    }
  }
}

TEST_F(CopyRulesTest, PacketWithACopiedFragmentIsACopy) {
  SetSessionCap(0);
  std::vector<packet::PacketBuffer> fragments;
  packet::PacketSpec spec = MakeDatagram(std::string(1000, 'x'));
  spec.dont_fragment = false;
  packet::SplitIntoFragments(packet::BuildPacket(spec), /*mtu=*/600, [&](Bytes bytes) {
    fragments.emplace_back(bytes.begin(), bytes.end());
  });
  // Each original completes one packet.
  for (const auto& [index, is_copy] : {std::pair(0, true), {1, false}, {1, true}, {0, false}}) {
    owner_.ReceivePacket(nat::Direction::kOutbound, MakeHeader(owner_.now, is_copy),
                         fragments.at(index));
  }
  owner_.CommitLog();
  EXPECT_EQ(owner_.GetRefusalCount(Refusal::kSessionCap), 0);
  EXPECT_EQ(CountUnusableCopies(owner_), 2);
}

TEST_F(CopyRulesTest, AnotherVmsCopyEndsNoSession) {
  owner_.ReceiveFromVm(MakeDatagram());
  owner_.CommitLog();
  owner_.RunFor(kMargin + 100ms);
  owner_.ReceiveFromVm(MakeDatagram(), MakeHeader(owner_.now, /*is_copy=*/true, VmId{2}));
  owner_.CommitLog();
  EXPECT_EQ(owner_.slice.GetSessionCount(), 1);
  EXPECT_THAT(owner_.egress, SizeIs(1));
}

TEST_F(CopyRulesTest, CopyFollowsOnePassOfALookup) {
  owner_.ReceiveFromVm(MakeDatagram());
  owner_.CommitLog();
  owner_.RunFor(kMargin + 100ms);
  ScriptedReplica home(kSliceB);
  home.StartOwning();
  home.slice.SetMap(MakeUniformMap(2, kSliceB, {kSliceA}));
  home.ReceiveFromVm(MakeDatagram(), MakeHeader(owner_.now));
  owner_.ReceiveLookup(home);
  EXPECT_THAT(owner_.egress, SizeIs(2));

  home.ReceiveFromVm(MakeSegment(kAck), MakeHeader(owner_.now));
  owner_.ReceiveLookup(home);
  home.ReceiveLookup(owner_);
  EXPECT_THAT(home.lookups, IsEmpty());
  EXPECT_EQ(CountUnusableCopies(home), 1);
}

TEST_F(CopyRulesTest, OnlyTheOriginalCountsWhenBothTimeOut) {
  owner_.log.has_buddy = false;
  for (const auto& spec : {MakeSegment(kSyn), MakeDatagram()}) {
    for (const bool is_copy : {true, false, true}) {
      owner_.ReceiveFromVm(spec, MakeHeader(owner_.now, is_copy));
    }
  }
  owner_.RunFor(Settings().first_packet_timeout);
  EXPECT_EQ(owner_.GetRefusalCount(Refusal::kBuddyUnreachable), 2);
}

}  // namespace
}  // namespace shardnat::slice
