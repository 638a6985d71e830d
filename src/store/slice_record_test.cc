#include "store/slice_record.h"

#include <gtest/gtest.h>

#include "store/records.pb.h"

namespace shardnat::store {
namespace {

constexpr ReplicaId kOwner{ShardId{1}, 7};
constexpr ReplicaId kBuddy{ShardId{2}, 8};
constexpr FormerReplica kFormerBuddy{SliceId{3}, {ShardId{4}, 9}, /*generation=*/5, 20min};

SliceRecord MakePartialRecord() {
  return {.id = SliceId{3},
          .prefix = {Ipv4Address::FromOctets(198, 18, 0, 0), 30},
          .generation = 5,
          .epoch = 2,
          .owner = kOwner,
          .buddy = kBuddy,
          .is_buddy_partial = true,
          .lease = 20min,
          .former_replicas = {kFormerBuddy}};
}

TEST(SliceRecordTest, PartialBuddyIsStoredAsNoBuddyAndALease) {
  const Transaction::Write write = EncodeRecord(MakePartialRecord());
  EXPECT_EQ(DecodeSliceRecord({write.key, write.value}).value(), MakePartialRecord());

  proto::Envelope envelope;
  proto::Slice message;
  ASSERT_TRUE(envelope.ParseFromString(write.value) && message.ParseFromString(envelope.body()));
  EXPECT_FALSE(message.has_buddy());
  ASSERT_EQ(message.former_replicas_size(), 2);
  EXPECT_EQ(message.former_replicas(1).replica().incarnation(), kBuddy.incarnation);
  EXPECT_EQ(message.former_replicas(1).lease_ms() * 1ms, 20min);
}

// Its forced writes and its resets clear `outgoing_buddy`.
TEST(SliceRecordTest, WriteOfRelease070MakesThePartialBuddyAFormerReplica) {
  const Transaction::Write write = EncodeRecord(MakePartialRecord());
  proto::Envelope envelope;
  proto::Slice message;
  ASSERT_TRUE(envelope.ParseFromString(write.value) && message.ParseFromString(envelope.body()));
  message.clear_outgoing_buddy();
  envelope.set_body(message.SerializeAsString());
  const SliceRecord record = DecodeSliceRecord({write.key, envelope.SerializeAsString()}).value();
  EXPECT_FALSE(record.buddy || record.is_buddy_partial);
  EXPECT_EQ(record.former_replicas.back().replica, kBuddy);
}

TEST(SliceRecordTest, ResetRespectsThePartialBuddysLease) {
  const SliceRecord record = MakeResetRecord(MakePartialRecord(), kOwner);
  EXPECT_FALSE(record.buddy || record.is_buddy_partial);
  EXPECT_EQ(std::ranges::count(record.former_replicas, kBuddy, &FormerReplica::replica), 1);
}

}  // namespace
}  // namespace shardnat::store
