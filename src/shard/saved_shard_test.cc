#include "shard/saved_shard.h"

#include <gtest/gtest.h>

#include "store/testing/test_store.h"

namespace shardnat::shard {
namespace {

class ShardSaverTest : public testing::Test {
 protected:
  void AttachVm(uint64_t number) {
    store_.Apply(store::PlanVmRecord(store_.state().vms, {VmId{number}, /*write_time_us=*/1}));
  }
  void SaveState() {
    const auto state = std::make_shared<const store::ClusterState>(store_.state());
    saver_.SaveClusterState(state, state);
  }
  absl::StatusOr<SavedShard> ReadShard() const {
    return SavedShard::Read(tables_.GetTable<nat::Block>(), tables_.GetTable<nat::Session>());
  }
  // A rewrite of the copy takes blocks of the other kind.
  std::vector<nat::BlockKind> ListLogBlocks() const {
    std::vector<nat::BlockKind> kinds;
    for (const nat::Block& block : tables_.GetBlockMemory(std::nullopt).blocks) {
      const std::optional<nat::BlockLabel> label = block.ReadLabel();
      if (!label) break;
      if (label->kind >= nat::BlockKind::kEvenLog) kinds.push_back(label->kind);
    }
    return kinds;
  }

  Random random_{1};
  nat::Arena arena_;
  const fastpath::TableSet tables_ = fastpath::TableSet::Allocate({}, random_, arena_);
  nat::BlockPool worker_blocks_{tables_.GetBlockMemory(0)};
  ShardSaver saver_{tables_, {.settings = {.worker_count = 1}}};
  store::TestStore store_;
};

TEST_F(ShardSaverTest, AppendsChangesAndRewritesOnlyAfterGrowth) {
  store_.AddShard(0);
  for (uint64_t number = 0; number < 500; ++number) AttachVm(number);
  SaveState();
  int rewrite_count = 0;
  for (uint64_t number = 500; number < 2500; ++number) {
    const nat::BlockKind previous_kind = ListLogBlocks().front();
    AttachVm(number);
    SaveState();
    rewrite_count += ListLogBlocks().front() != previous_kind;
  }
  EXPECT_GE(rewrite_count, 1);
  EXPECT_LE(rewrite_count, 5);

  const store::ClusterStatePointer saved = ReadShard().value().cluster_state;
  EXPECT_EQ(saved->revision, store_.state().revision);
  EXPECT_EQ(saved->map->version(), 1);
  store::VisitTablePairs(store_.state(), *saved, [](const auto& expected, const auto& table) {
    EXPECT_TRUE(std::equal(expected.begin(), expected.end(), table.begin(), table.end()));
  });
}

TEST_F(ShardSaverTest, ForgetsTheGrantsThatTheStateHasLost) {
  store_.AddShard(0);
  for (uint64_t number = 0; number < 500; ++number) AttachVm(number);
  auto seed = std::make_shared<store::ClusterState>(store_.state());
  seed->rules.Put({{.id = store::RuleId{1}, .generation = 1}});
  saver_.SaveClusterState(seed, seed);
  ASSERT_EQ(ReadShard().value().cluster_state->rules.size(), 1);
  SaveState();
  EXPECT_EQ(ReadShard().value().cluster_state->rules.size(), 0);
}

TEST_F(ShardSaverTest, OnlyASupersededSliceIsDiscarded) {
  constexpr SliceId kSupersededSlice{1};
  store_.AddShard(0);
  SavedShard saved{.identity = {.incarnation = 100},
                   .cluster_state = std::make_shared<store::ClusterState>(store_.state()),
                   .slices = {{}}};
  for (const auto& [id, record] : store_.state().slices) {
    SavedHostedSlice slice{.resumption = {{record}}, .table = nat::SavedTable()};
    slice.resumption.saved.record.epoch += 2;
    saved.slices[0].push_back(std::move(slice));
  }
  store_.AddShard(1);
  for (const SliceId id : {kSupersededSlice, SliceId{2}}) {
    store_.Apply(store::PlanSliceReset(store_.state(), id, ShardId{1}));
  }
  store_.Apply(store::PlanSliceReopening(store_.state(), kSupersededSlice, /*initial_epoch=*/2));
  const store::ClusterState& restored = store_.state();

  EXPECT_EQ(saved.DiscardSupersededSlices(restored), std::vector{kSupersededSlice});
  EXPECT_EQ(saved.slices[0].size(), 3);
  EXPECT_EQ(*saved.cluster_state->slices.Find(kSupersededSlice),
            *restored.slices.Find(kSupersededSlice));
  EXPECT_TRUE(saved.IsNeeded(restored));
}

TEST_F(ShardSaverTest, ObsoleteTablesAreNotRead) {
  store_.AddShard(0);
  SaveState();
  saver_.MarkObsolete("etcd has a new cluster");
  EXPECT_EQ(ReadShard().status().message(), "etcd has a new cluster");
}

}  // namespace
}  // namespace shardnat::shard
