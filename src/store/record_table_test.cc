#include "store/record_table.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace shardnat::store {
namespace {

struct Record {
  uint64_t id = 0;
  uint64_t value = 0;

  bool operator==(const Record&) const = default;
};
using Table = RecordTable<Record>;
using Model = std::map<uint64_t, Record>;

void ApplyDifference(const Table& old_table, const Table& new_table, Model& model) {
  new_table.VisitChangesSince(old_table, [&](const Record* old_record, const Record* new_record) {
    if (old_record != nullptr) {
      EXPECT_EQ(model.extract(old_record->id).mapped(), *old_record);
    }
    if (new_record != nullptr) {
      EXPECT_TRUE(model.emplace(new_record->id, *new_record).second);
    }
  });
}

TEST(RecordTableTest, AgreesWithAMapAndLeavesCopiesUnchanged) {
  Random random(1);
  Table table;
  Model model;
  for (int round = 0; round < 100; ++round) {
    const Table old_table = table;
    const Model old_model = model;
    std::vector<Record> records(random.DrawBelow(round % 10 == 5 ? 1500 : 4));
    for (Record& record : records) {
      record = {random.DrawBelow(10'000), random.DrawBelow(3)};
      model[record.id] = record;
    }
    table.Put(records);

    ASSERT_EQ(table.size(), model.size());
    ASSERT_EQ(Model(table.begin(), table.end()), model);
    ASSERT_EQ(Model(old_table.begin(), old_table.end()), old_model);
    for (uint64_t id = 0; id <= 10'000; ++id) {
      ASSERT_EQ(table.Find(id) != nullptr, model.contains(id));
    }
    Model replayed = old_model;
    ApplyDifference(old_table, table, replayed);
    ASSERT_EQ(replayed, model);
    ApplyDifference(table, old_table, replayed);
    ASSERT_EQ(replayed, old_model);
  }
}

TEST(RecordTableTest, OneChangeCopiesOnlyItsChunk) {
  std::vector<Record> records(100'000);
  for (size_t index = 0; index < records.size(); ++index) records[index].id = index;
  Table old_table;
  old_table.Put(records);
  Table table = old_table;
  table.Put({{.id = 50'000, .value = 1}});
  const auto was_copied = [&](const Record& record) {
    return table.Find(record.id) != old_table.Find(record.id);
  };
  EXPECT_LT(std::ranges::count_if(records, was_copied), 512);
}

}  // namespace
}  // namespace shardnat::store
