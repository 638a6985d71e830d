#include "sim/seeds/usage_checker.h"

#include <gmock/gmock.h>

#include "shard/shard_worker.h"
#include "sim/frames.h"

namespace shardnat::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class UsageCheckerTest : public testing::Test {
 protected:
  static constexpr Node kOwner = Node::Shard(0);
  static constexpr Node kBuddy = Node::Shard(1);

  UsageCheckerTest() { sim_.RunFor(2s); }

  // Returns once `rule` has selected the reply.
  const SentPacket& SendReplyThrough(Network::RuleId rule) {
    sim_.traffic().SendPacket(flow_, Side::kServer);
    EXPECT_TRUE(sim_.RunUntil([&] { return sim_.network().GetMatchCount(rule) > 0; }, 1s));
    return sim_.traffic().packets().back();
  }
  static Selector SelectRelayedReplies(Node from, Node to) {
    return {.from = {from}, .to = {to}, .filter = [](const Message& message) {
              return ContainsFrame(message.datagram, FrameType::kInbound);
            }};
  }

  Simulation sim_{Options()};
  UsageChecker checker_{sim_};
  const Flow& flow_ =
      sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm(), packet::Protocol::kIcmp}, SliceId{0}));
};

TEST_F(UsageCheckerTest, LostCountIsAViolation) {
  ASSERT_TRUE(sim_.ProbeFlow(flow_, Side::kServer, 10ms));
  std::optional<size_t> cursor = 0;
  ASSERT_FALSE(
      sim_.cluster().GetCore<shard::ShardWorker>(kOwner).GetVmWriter().TakeUsage(cursor).empty());
  checker_.CheckCounts();
  EXPECT_THAT(sim_.violations(), ElementsAre(HasSubstr("the shards counted 0 inbound bytes")));
}

TEST_F(UsageCheckerTest, CopyOfAReplyThatABuddyRelaysLateIsNotRequired) {
  sim_.network().DropMessages({.from = {kAllRouters}, .to = {kOwner}});
  ASSERT_TRUE(sim_.ProbeFlow(flow_, Side::kServer));
  sim_.cluster().PauseNode(kOwner);
  const Network::RuleId relay = sim_.network().HoldMessages(SelectRelayedReplies(kBuddy, kOwner));
  const SentPacket& reply = SendReplyThrough(relay);
  checker_.CheckCounts();
  sim_.network().RemoveRule(relay);
  sim_.RunFor(2s);
  ASSERT_NE(reply.delivery_time, kNever);
  sim_.cluster().ResumeNode(kOwner);
  sim_.RunFor(1s);
  EXPECT_THAT(sim_.violations(), IsEmpty());
}

TEST_F(UsageCheckerTest, CopyOfAReplyWhoseRelayIsLostInAHandoffIsNotRequired) {
  const Network::RuleId relay = sim_.network().DropMessages(SelectRelayedReplies(kOwner, kBuddy));
  ASSERT_TRUE(sim_.administrator().EvacuateShard(kOwner).ok());
  ASSERT_TRUE(sim_.RunUntil([&] { return sim_.GetSlice(SliceId{0}).epoch > 1; }, 1s, 10us));
  sim_.network().DropMessages({.from = {kAllShards, kAllRouters}, .to = {kBuddy}});
  const SentPacket& reply = SendReplyThrough(relay);
  sim_.RunFor(2s);
  ASSERT_NE(reply.delivery_time, kNever);
  EXPECT_THAT(sim_.violations(), IsEmpty());
}

}  // namespace
}  // namespace shardnat::sim
