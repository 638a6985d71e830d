#include "nat/tcp_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "packet/testing/packet_builder.h"

namespace shardnat::nat {
namespace {

using packet::tcp::kAck;
using packet::tcp::kFin;
using packet::tcp::kRst;
using packet::tcp::kSyn;

// Sequence numbers are relative, so each SYN has 0. The VM's numbers wrap around after 16 bytes.
class TcpTrackerTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kVmBase = 0xffff'fff0;
  static constexpr uint32_t kServerBase = 0x7fff'fff0;

  void SendFromVm(uint8_t flags, uint32_t sequence, uint32_t ack = 0, size_t size = 0) {
    TrackSegment(Direction::kOutbound, flags, kVmBase + sequence, kServerBase + ack, size);
  }
  void SendFromServer(uint8_t flags, uint32_t sequence, uint32_t ack = 0, size_t size = 0) {
    TrackSegment(Direction::kInbound, flags, kServerBase + sequence, kVmBase + ack, size);
  }
  void CompleteHandshake() {
    SendFromVm(kSyn, 0);
    SendFromServer(kSyn | kAck, 0, 1);
    SendFromVm(kAck, 1, 1);
  }

  TcpTracker tracker_;
  FlowState state_ = 0;

 private:
  void TrackSegment(Direction direction, uint8_t flags, uint32_t sequence, uint32_t ack,
                    size_t size) {
    const auto bytes = packet::BuildPacket(
        {.tcp_flags = flags, .sequence = sequence, .ack = ack, .payload = std::string(size, 'x')});
    state_ = tracker_.TrackSegment(state_, packet::ParsePacket(bytes), direction);
  }
};

TEST_F(TcpTrackerTest, OnlyMatchingSynAckEstablishes) {
  SendFromVm(kSyn, 0);
  SendFromServer(kSyn | kAck, 0, 2);
  EXPECT_EQ(state_, 0);
  SendFromServer(kSyn | kAck, 0, 1);
  EXPECT_EQ(state_, kAnswered);
}

TEST_F(TcpTrackerTest, ResetOfThePreviousConnectionDoesNotCloseAReusedTuple) {
  CompleteHandshake();
  SendFromVm(kSyn, 1'000'000);
  SendFromVm(kRst | kAck, 1, 1);
  EXPECT_FALSE(IsClosed(state_));
  EXPECT_TRUE(tracker_.HasUnverifiedClose());
}

TEST_F(TcpTrackerTest, CloseMayBeStaleIfAnotherSynPrecedesTheSynAck) {
  CompleteHandshake();
  EXPECT_FALSE(tracker_.MayBeStaleClose(state_ | kReset));
  tracker_ = TcpTracker(kVmBase + 1'000'000);
  state_ = 0;
  CompleteHandshake();
  SendFromVm(kRst | kAck, 1, 1);
  ASSERT_TRUE(IsClosed(state_));
  EXPECT_TRUE(tracker_.MayBeStaleClose(state_));
}

TEST_F(TcpTrackerTest, CloseMayBeStaleIfAnAckHasRestartedTheTracking) {
  constexpr uint32_t kOtherStart = 0x6000'0000;
  CompleteHandshake();
  SendFromVm(kSyn, 1'000'000);
  SendFromServer(kSyn | kAck, kOtherStart, kOtherStart + 1);
  SendFromVm(kAck, kOtherStart + 1, kOtherStart + 1);
  SendFromVm(kRst | kAck, kOtherStart + 1, kOtherStart + 1);
  ASSERT_TRUE(IsClosed(state_));
  EXPECT_TRUE(tracker_.MayBeStaleClose(state_));
}

TEST_F(TcpTrackerTest, ReportMakesAResetAfterMissedDataAcceptable) {
  CompleteHandshake();
  tracker_.MarkInherited();
  state_ = tracker_.ApplyReport(state_,
                                {packet::ConnectionState::kOpen, kVmBase + 101, kServerBase + 201});
  SendFromVm(kRst | kAck, 101, 201);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, RecognizesACopyOfTheSynBeforeItHasTrackedThatCopy) {
  const auto copy = packet::BuildPacket({.tcp_flags = kSyn, .sequence = kVmBase});
  const auto other = packet::BuildPacket({.tcp_flags = kSyn, .sequence = kVmBase + 50});
  CompleteHandshake();
  SendFromVm(kAck, 1, 1, 100);
  SendFromServer(kAck, 1, 101);
  EXPECT_TRUE(tracker_.IsStartedBy(packet::ParsePacket(copy)));
  EXPECT_FALSE(tracker_.HasTrackedSyn(packet::ParsePacket(copy)));
  EXPECT_FALSE(tracker_.IsCopyOfLastSyn(packet::ParsePacket(other)));

  SendFromVm(kSyn, 0);
  EXPECT_TRUE(tracker_.IsCopyOfLastSyn(packet::ParsePacket(copy)));
  EXPECT_FALSE(tracker_.IsStartedBy(packet::ParsePacket(copy)));
  EXPECT_TRUE(tracker_.HasTrackedSyn(packet::ParsePacket(copy)));
}

TEST_F(TcpTrackerTest, FastOpenEstablishesWhetherOrNotDataIsAccepted) {
  for (const uint32_t ack : {1, 101}) {
    state_ = 0;
    SendFromVm(kSyn, 0, 0, 100);
    SendFromServer(kSyn | kAck, 0, ack);
    EXPECT_EQ(state_, kAnswered);
  }
}

TEST_F(TcpTrackerTest, FastOpenClosesAfterItsSynWasRetransmittedWithoutData) {
  SendFromVm(kSyn, 0, 0, 100);
  SendFromVm(kSyn, 0);
  SendFromServer(kSyn | kAck, 0, 101);
  SendFromServer(kFin | kAck, 1, 101, 50);
  SendFromVm(kFin | kAck, 101, 52);
  SendFromServer(kAck, 52, 102);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, SimultaneousOpenEstablishesAndCloses) {
  SendFromVm(kSyn, 0);
  SendFromServer(kSyn, 0);
  SendFromVm(kSyn | kAck, 0, 1);
  SendFromServer(kSyn | kAck, 0, 1);
  EXPECT_EQ(state_, kAnswered);
  SendFromVm(kFin | kAck, 1, 1);
  SendFromServer(kFin | kAck, 1, 1);
  SendFromVm(kAck, 2, 2);
  EXPECT_FALSE(IsClosed(state_));
  SendFromServer(kAck, 2, 2);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, RefusalMustAcknowledgeSyn) {
  SendFromVm(kSyn, 0);
  SendFromServer(kRst | kAck, 0, 99);
  SendFromServer(kRst, 0, 1);
  EXPECT_FALSE(IsClosed(state_));
  SendFromServer(kRst | kAck, 0, 1);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, ResetOfChallengeAckLeavesHandshakeOpen) {
  SendFromVm(kSyn, 0);
  SendFromServer(kAck, 500, 900);
  SendFromVm(kRst, 900);
  EXPECT_EQ(state_, 0);
}

TEST_F(TcpTrackerTest, HalfCloseStaysOpenUntilSecondFinIsAcknowledged) {
  CompleteHandshake();
  SendFromVm(kFin | kAck, 1, 1, 50);
  SendFromServer(kAck, 1, 52, 100);
  EXPECT_EQ(state_, kAnswered | kOutboundFinished);
  SendFromServer(kFin | kAck, 77'777, 52);
  EXPECT_FALSE(IsClosed(state_));
  SendFromServer(kFin | kAck, 101, 52);
  EXPECT_FALSE(IsClosed(state_));
  SendFromVm(kAck, 52, 102);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, AckCountsEvenIfItOvertookItsFin) {
  CompleteHandshake();
  SendFromVm(kFin | kAck, 1, 1);
  SendFromVm(kAck, 2, 2);
  EXPECT_FALSE(IsClosed(state_));
  SendFromServer(kFin | kAck, 1, 2);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, FinThatItsSendersNextSegmentOvertookStillNeedsAnAck) {
  state_ = kAnswered;
  SendFromServer(kFin | kAck, 1, 1);
  SendFromVm(kAck, 2, 2);
  SendFromVm(kFin | kAck, 1, 2);
  EXPECT_FALSE(IsClosed(state_));
  SendFromServer(kAck, 2, 2);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, FinAfterGapCountsOnceAcknowledged) {
  CompleteHandshake();
  SendFromServer(kFin | kAck, 101, 1);
  SendFromServer(kAck, 1, 1, 100);
  EXPECT_EQ(state_, kAnswered);
  SendFromVm(kAck, 1, 102);
  EXPECT_EQ(state_, kAnswered | kInboundFinished);
}

TEST_F(TcpTrackerTest, ResetNeedsExactSequenceEvenAfterSpoofedData) {
  CompleteHandshake();
  SendFromServer(kAck, 1, 1, 100);
  SendFromVm(kAck, 1, 101);
  SendFromServer(kAck, 10'000'000, 1, 100);
  for (const uint32_t sequence : {1, 100, 102, 10'000'100}) {
    SendFromServer(kRst, sequence);
    EXPECT_EQ(state_, kAnswered) << sequence;
  }
  SendFromServer(kRst, 101);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, OnlyAnAckBeyondTheServersResetRevertsIt) {
  for (const uint32_t reset_sequence : {1, 101}) {
    tracker_ = TcpTracker();
    state_ = 0;
    CompleteHandshake();
    SendFromServer(kAck, 1, 1, 100);
    SendFromServer(kRst, reset_sequence);
    EXPECT_TRUE(IsClosed(state_));
    SendFromVm(kAck, 1, 101);
    EXPECT_EQ(IsClosed(state_), reset_sequence == 101);
    EXPECT_EQ(tracker_.HasUnverifiedClose(), reset_sequence == 1);
  }
}

TEST_F(TcpTrackerTest, OnlyTrafficInBothDirectionsRevertsReset) {
  CompleteHandshake();
  SendFromServer(kRst, 1);
  SendFromVm(kAck, 1, 1, 100);
  SendFromVm(kFin | kAck, 101, 1);
  EXPECT_TRUE(IsClosed(state_));
  SendFromServer(kAck, 1, 102);
  EXPECT_FALSE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, StaleSegmentsDoNotRevertReset) {
  CompleteHandshake();
  SendFromVm(kAck, 1, 1, 100);
  SendFromServer(kAck, 1, 101, 100);
  SendFromVm(kAck, 101, 101);
  SendFromServer(kRst, 101);
  for (const uint32_t sequence : {1, 900'000'000}) {
    SendFromVm(kAck, sequence, sequence);
    SendFromServer(kAck, sequence, sequence);
    EXPECT_TRUE(IsClosed(state_)) << sequence;
  }
}

TEST_F(TcpTrackerTest, InheritedTrackerOfAnEarlierConnectionLearnsOnlyFromTheVm) {
  CompleteHandshake();
  tracker_.MarkInherited();
  const auto bytes = packet::BuildPacket({.sequence = 900'000'000, .ack = 900'000'000});
  for (const Direction direction : {Direction::kInbound, Direction::kOutbound}) {
    state_ = tracker_.VerifyConnection(state_, packet::ParsePacket(bytes), direction);
    SendFromVm(kAck, 900'000'000, 900'000'000);
    SendFromServer(kRst, 900'000'000);
    EXPECT_EQ(IsClosed(state_), direction == Direction::kOutbound);
  }
}

TEST_F(TcpTrackerTest, UnmatchedSynAckKeepsTheSequenceNumbers) {
  CompleteHandshake();
  SendFromVm(kSyn, 900'000'000);
  SendFromServer(kSyn | kAck, 5, 5);
  SendFromVm(kRst, 900'000'001);
  EXPECT_FALSE(IsClosed(state_));
  // The SYN was an old duplicate.
  state_ =
      tracker_.ApplyReport(state_, {packet::ConnectionState::kOpen, kVmBase + 1, kServerBase + 1});
  SendFromServer(kRst, 1);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, FollowsUnmatchedSynAckThatTheVmAccepts) {
  CompleteHandshake();
  for (const uint32_t sequence : {900'000'000, 77}) SendFromVm(kSyn, sequence);
  SendFromServer(kSyn | kAck, 500'000'000, 900'000'001);
  SendFromVm(kAck, 900'000'001, 500'000'001);
  SendFromServer(kRst, 1);
  EXPECT_FALSE(IsClosed(state_));
  SendFromServer(kRst, 500'000'001);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, ResetIsAcceptedAfterDuplicateHandshake) {
  for (const uint32_t acked : {1, 101}) {
    state_ = 0;
    CompleteHandshake();
    SendFromServer(kAck, 1, acked);
    SendFromVm(kSyn, 0);
    SendFromServer(kSyn | kAck, 0, 1);
    SendFromServer(kRst, 1);
    EXPECT_TRUE(IsClosed(state_));
  }
}

TEST_F(TcpTrackerTest, DuplicatesOfPreviousConnectionDoNotClose) {
  for (const bool is_handshake_complete : {true, false}) {
    for (const uint32_t old_sequence : {-70'000, -900'000'000, 900'000'000}) {
      tracker_ = TcpTracker();
      state_ = 0;
      SendFromVm(kSyn, 0);
      if (is_handshake_complete) CompleteHandshake();
      SendFromVm(kFin | kAck, old_sequence, old_sequence);
      SendFromServer(kFin | kAck, old_sequence, old_sequence + 1);
      SendFromServer(kRst, old_sequence);
      SendFromVm(kRst, old_sequence + 1);
      EXPECT_EQ(state_, kAnswered) << old_sequence;
    }
  }
}

TEST_F(TcpTrackerTest, FollowsAcknowledgmentsAcrossLargeGaps) {
  CompleteHandshake();
  SendFromVm(kAck, 1, 500'000'000);
  SendFromVm(kAck, 5'000'000, 505'000'000);
  SendFromServer(kRst, 505'000'000);
  EXPECT_TRUE(IsClosed(state_));
}

TEST_F(TcpTrackerTest, NewHandshakeOnHalfClosedTupleStartsAgain) {
  CompleteHandshake();
  SendFromVm(kFin | kAck, 1, 1);
  SendFromVm(kSyn, -5000);
  EXPECT_EQ(state_, kAnswered);
  SendFromServer(kSyn | kAck, -9000, -4999);
  SendFromVm(kAck, -4999, -8999);
  EXPECT_EQ(state_, kAnswered);
  SendFromServer(kRst, -8999);
  EXPECT_TRUE(IsClosed(state_));
}

}  // namespace
}  // namespace shardnat::nat
