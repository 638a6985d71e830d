// A shard's fixed tables hold the largest input that the store accepts.

#include <gtest/gtest.h>

#include <limits>
#include <memory>

#include "fastpath/slice_writer.h"
#include "fastpath/table_reader.h"
#include "replication/lease.h"
#include "replication/saved_replica.h"
#include "store/actions.h"

namespace shardnat::shard {
namespace {

TEST(TableLimitsTest, OneShardHoldsAllAddressesOfACluster) {
  for (const uint8_t prefix_length : {18, 24, 28}) {
    Random random(prefix_length);
    nat::Arena arena;
    const auto tables = fastpath::TableSet::Allocate({.session_capacity = 1024}, random, arena);
    std::vector<Ipv4Prefix> prefixes;
    const uint32_t size = 1U << (32 - prefix_length);
    while (prefixes.size() * size < store::kMaxClusterAddressCount) {
      prefixes.push_back({{static_cast<uint32_t>(random()) / size * size}, prefix_length});
    }
    fastpath::SliceWriter slice(tables, SliceId{1}, prefixes.front());
    for (const Ipv4Prefix prefix : prefixes) slice.AddPrefix(prefix);
    for (const Ipv4Prefix prefix : prefixes) {
      ASSERT_EQ(fastpath::TableReader(tables, tables.shard()).FindSlice(prefix.base), SliceId{1});
    }
  }
}

TEST(TableLimitsTest, LargestSliceRecordsAreSaved) {
  constexpr uint32_t kMax32 = std::numeric_limits<uint32_t>::max();
  constexpr uint64_t kMax64 = std::numeric_limits<uint64_t>::max();
  constexpr SliceId kSlice{0xfffe};
  constexpr store::ReplicaId kReplica{ShardId{0xffff}, std::numeric_limits<Incarnation>::max()};
  const store::SliceRecord record{
      .id = kSlice,
      .prefix = {{kMax32}, 32},
      .native_shard = kReplica.shard,
      .generation = kMax64,
      .epoch = kMax32,
      .owner = kReplica,
      .buddy = store::ReplicaId{ShardId{0xfffe}, kReplica.incarnation},
      .outgoing_buddy = kReplica,
      .initial_epoch = kMax32,
      .reset_count = kMax32,
      .inherits_lost_flows = true,
      .has_unused_addresses = true,
      .kind = store::SliceKind::kDedicatedGroup,
      .lease = replication::kMaxLease,
      .former_replicas = {store::kMaxFormerReplicaCount,
                          {kSlice, kReplica, kMax64, replication::kMaxLease}}};
  const replication::SavedReplica replica{record, kMax32, kMax32, kMax64, {kMax32, kMax32}, record};
  const auto block = std::make_unique<nat::Block>();
  nat::SavedBytes& saved = block->GetBody<nat::SliceHeader>().replica;
  for (int copy_index = 0; copy_index < 2; ++copy_index) {
    saved.Store(AsBytes(replication::EncodeSavedReplica(replica)));
    EXPECT_TRUE(replication::DecodeSavedReplica(kSlice, saved.Load().value()).value() == replica);
  }
}

}  // namespace
}  // namespace shardnat::shard
