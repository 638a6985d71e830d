#include "slice/close_notices.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/concatenate.h"
#include "slice/testing/single_slice_map.h"

namespace shardnat::slice {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using tunnel::CloseNotice;

class CloseNoticesTest : public testing::Test {
 protected:
  CloseNoticesTest() {
    for (ScriptedReplica* replica : {&owner_, &next_home_}) replica->StartOwning();
  }

  static tunnel::ConnectionNumber MakeNumber(uint64_t counter) {
    return tunnel::ConnectionNumber::Make(/*move_counter=*/1, counter);
  }
  static CloseNotice MakeNotice(uint64_t counter, uint16_t inside_port = kInside.port) {
    return {MakeNumber(counter), kRemote.address, inside_port, kRemote.port,
            ToNumber(packet::Protocol::kTcp)};
  }
  static void SendBody(ScriptedReplica& replica, Bytes body, VmId vm = kVm) {
    const tunnel::AttachmentMessage sender{{.vm = vm, .tenant = kTenant}, kInside.address};
    replica.slice.HandleMessage(replica.now, {.topic = tunnel::Topic::kCloseNotices},
                                ConcatenateBytes(wire::EncodeRecord(sender), body));
  }
  static void SendNotices(ScriptedReplica& replica, const std::vector<CloseNotice>& notices,
                          VmId vm = kVm) {
    SendBody(replica, wire::EncodeRecords(notices), vm);
  }
  static void SendSyn(ScriptedReplica& replica, uint64_t counter, bool is_previous_closed = false,
                      uint16_t inside_port = kInside.port) {
    replica.ReceiveFromVm(
        MakeSegment(packet::tcp::kSyn, inside_port),
        {.vm = kVm, .tenant = kTenant, .marks = {MakeNumber(counter), is_previous_closed}});
  }
  void Connect(uint64_t counter, uint16_t inside_port = kInside.port) {
    SendSyn(owner_, counter, /*is_previous_closed=*/false, inside_port);
    owner_.CommitLog(&buddy_);
  }
  // Makes `buddy_` the owner, with a cap of one session.
  void TakeOver() {
    buddy_.now = owner_.now + 1s;
    TenantTable tenants;
    tenants.Put({{.id = kTenant, .settings = {.session_cap = 1}}});
    buddy_.slice.SetTenants(tenants);
    buddy_.StartOwning(replication::OwnershipCause::kTakeover);
  }
  void RunWithOwnLedger() {
    for (int count = 0; count < 8; ++count) {
      buddy_.ReceiveMessages(buddy_);
      buddy_.RunAndCommit(100ms);
    }
  }

  ScriptedReplica owner_{kSliceA};
  ScriptedReplica buddy_{kSliceA};
  ScriptedReplica next_home_{kSliceB};
};

TEST_F(CloseNoticesTest, BatchIsAckedInOneMessageAfterItsCommit) {
  std::vector<CloseNotice> notices;
  for (uint16_t port = 1; port <= tunnel::kMaxCloseNoticeCount; ++port) {
    if (port % 2 == 0) Connect(/*counter=*/port, port);
    notices.push_back(MakeNotice(/*counter=*/port, port));
  }
  SendNotices(owner_, notices);
  owner_.slice.HandleCommit(owner_.now, owner_.log.commit_index);
  owner_.RunFor(10ms);
  EXPECT_THAT(owner_.close_acks, IsEmpty());
  owner_.CommitLog(&buddy_);
  EXPECT_THAT(owner_.close_acks, ElementsAre(notices));
  EXPECT_EQ(owner_.slice.GetSessionCount() + buddy_.slice.GetSessionCount(), 0);
}

TEST_F(CloseNoticesTest, NoticeOfAnEarlierConnectionOrAnotherVmEndsNothing) {
  Connect(5);
  SendNotices(owner_, {MakeNotice(4)});
  SendNotices(owner_, {MakeNotice(6)}, VmId{2});
  owner_.CommitLog(&buddy_);
  EXPECT_THAT(owner_.close_acks, ElementsAre(testing::SizeIs(2)));
  EXPECT_EQ(buddy_.slice.GetSessionCount(), 1);
}

TEST_F(CloseNoticesTest, HigherNumberIsCommittedBeforeItsSynIsTranslated) {
  Connect(5);
  SendSyn(owner_, 6);
  SendSyn(owner_, 6);
  EXPECT_EQ(owner_.egress.size(), 1);
  owner_.CommitLog(&buddy_);
  EXPECT_EQ(owner_.egress.size(), 3);
  TakeOver();
  SendNotices(buddy_, {MakeNotice(5)});
  buddy_.RunAndCommit(15s);
  EXPECT_EQ(buddy_.close_acks.size(), 1);
  EXPECT_EQ(buddy_.slice.GetSessionCount(), 1);
}

TEST_F(CloseNoticesTest, SynAfterACloseIsANewFlowButItsRetransmissionIsNot) {
  Connect(5);
  for (int count = 0; count < 2; ++count) {
    SendSyn(owner_, 6, /*is_previous_closed=*/true);
    owner_.RunAndCommit(200ms);
    EXPECT_EQ(owner_.slice.GetStatus().activity.Get(Activity::kSessionCreated), 2);
  }
  EXPECT_EQ(owner_.egress.size(), 3);
}

TEST_F(CloseNoticesTest, OwnerWithoutABuddyEndsAndAcksNothing) {
  Connect(5);
  owner_.log.has_buddy = false;
  SendNotices(owner_, {MakeNotice(5)});
  owner_.CommitLog();
  EXPECT_THAT(owner_.close_acks, IsEmpty());
  EXPECT_EQ(owner_.slice.GetSessionCount(), 1);
}

TEST_F(CloseNoticesTest, NoticeFollowsTheLookupToAPreviousHolder) {
  Connect(5);
  next_home_.slice.SetMap(MakeUniformMap(2, kSliceB, {kSliceA}));
  SendNotices(next_home_, {MakeNotice(5)});
  next_home_.CommitLog();
  owner_.ReceiveLookup(next_home_);
  owner_.CommitLog(&buddy_);
  EXPECT_THAT(next_home_.close_acks, IsEmpty());
  EXPECT_THAT(owner_.close_acks, ElementsAre(ElementsAre(MakeNotice(5))));
  EXPECT_EQ(buddy_.slice.GetSessionCount(), 0);
  EXPECT_EQ(owner_.egress.size(), 1);
}

TEST_F(CloseNoticesTest, HomeAcksAMissOnlyAfterEachHolderHasConfirmedIt) {
  next_home_.slice.SetMap(MakeUniformMap(2, kSliceB, {kSliceA}));
  SendNotices(next_home_, {MakeNotice(5)});
  owner_.ReceiveLookup(next_home_);
  next_home_.ReceiveLookup(owner_);
  owner_.ReceiveLookup(next_home_);
  next_home_.CommitLog();
  EXPECT_THAT(next_home_.close_acks, IsEmpty());
  ASSERT_THAT(owner_.lookups, IsEmpty());
  owner_.CommitLog();
  next_home_.ReceiveLookup(owner_);
  next_home_.CommitLog();
  EXPECT_THAT(next_home_.close_acks, ElementsAre(ElementsAre(MakeNotice(5))));
}

TEST_F(CloseNoticesTest, InheritedSessionIsRevivedOnItsPortOnlyBelowTheCap) {
  constexpr uint16_t kOtherPort = 7;
  Connect(5);
  buddy_.slice.SetMap(MakeSingleSliceMap());
  TakeOver();
  SendNotices(buddy_, {MakeNotice(5)});
  SendSyn(buddy_, 6, /*is_previous_closed=*/false, kOtherPort);
  RunWithOwnLedger();
  ASSERT_EQ(buddy_.egress.size(), 1);

  SendSyn(buddy_, 7);
  RunWithOwnLedger();
  EXPECT_EQ(buddy_.GetRefusalCount(Refusal::kSessionCap), 1);
  SendNotices(buddy_, {MakeNotice(6, kOtherPort)});
  RunWithOwnLedger();
  SendSyn(buddy_, 7);
  RunWithOwnLedger();
  buddy_.RunAndCommit(15s);
  ASSERT_EQ(buddy_.egress.size(), 2);
  EXPECT_EQ(buddy_.egress[1].GetView().flow_source, owner_.egress[0].GetView().flow_source);
  EXPECT_EQ(buddy_.slice.GetSessionCount(), 1);
}

TEST_F(CloseNoticesTest, MalformedBatchIsDroppedWhole) {
  Connect(5);
  CloseNotice ping = MakeNotice(5);
  ping.protocol = ToNumber(packet::Protocol::kIcmp);
  SendNotices(owner_, {MakeNotice(5), ping});
  SendNotices(owner_, std::vector(tunnel::kMaxCloseNoticeCount + 1, MakeNotice(5)));
  SendBody(owner_, ConcatenateBytes(wire::EncodeRecord(MakeNotice(5)), AsBytes("x")));
  owner_.CommitLog();
  EXPECT_EQ(owner_.slice.GetStatus().drops.Get(Drop::kMalformedSliceMessage), 3);
  EXPECT_EQ(owner_.slice.GetSessionCount(), 1);
}

}  // namespace
}  // namespace shardnat::slice
