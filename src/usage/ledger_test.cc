#include "usage/ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/random.h"
#include "usage/read_plan.h"
#include "usage/recorder.h"

namespace shardnat::usage {
namespace {

constexpr Minute kLedgerStart = 500'000 * kMinutesPerHour;

// Three shards in memory, each of which copies its files to the next, and a reader.
class LedgerModel {
 public:
  explicit LedgerModel(uint64_t seed) : random_(seed) {
    for (size_t index = 0; index < shards_.size(); ++index) RestartShard(index);
  }

  void RunStep() {
    now_ += std::chrono::seconds(DrawNumber(20) == 0 ? DrawNumber(3000) : DrawNumber(40));
    const size_t index = DrawNumber(shards_.size());
    const uint32_t fault = DrawNumber(40);
    if (fault < 3) silent_index_ = index;
    if (fault == 3) RestartShard(index);
    if (fault == 4) shards_[index].clock_offset = std::chrono::minutes(DrawNumber(200)) - 30min;
    if (fault >= 5 && fault < 9) shards_[index].clock_offset = {};
    if (fault >= 9 && fault < 12) silent_index_.reset();
    for (size_t source = 0; source < shards_.size(); ++source) RecordAndCopy(source, DrawNumber(4));
    if (DrawNumber(3) == 0) SealEndedMinutes();
  }

  void RecoverAndSeal() {
    silent_index_.reset();
    // A wrong clock may have put counts into a minute that is about to begin, where they stay.
    for (int round = 0; round < 2; ++round) {
      now_ += 2min;
      for (size_t index = 0; index < shards_.size(); ++index) {
        shards_[index].clock_offset = {};
        RecordAndCopy(index, 0);
      }
      SealEndedMinutes();
    }
  }

  // Follows the pages. Returns nothing if the plan has a gap.
  std::optional<Records> ReadRecords(Period period, Minute interval_length) {
    Query query = {period, interval_length, {}, false, {}, 2 + DrawNumber(60)};
    const ReadPlan plan = PlanRead(ledger_, ListInventories(), query, ToMinute(now_));
    if (!plan.gaps.empty()) return std::nullopt;
    Records result;
    for (bool is_last = false; !is_last;) {
      Records page;
      for (size_t index = 0; index < shards_.size(); ++index) {
        const auto find_entries = [&](const auto& map) {
          const auto entry = map.find(static_cast<ShardId>(index));
          return entry == map.end() ? decltype(entry->second)() : entry->second;
        };
        const auto answer = shards_[index].files.RunQuery(
            query, find_entries(plan.files), find_entries(plan.corrections), ledger_.sealed.end);
        EXPECT_TRUE(AddEncodedRecords(query, EncodeRecords(answer.value()), page).ok());
      }
      is_last = page.size() < query.limit;
      if (!is_last) query.first_key = page.rbegin()->first;
      result.insert(page.begin(), page.end());
    }
    absl::erase_if(result, [](const auto& record) { return record.second == Counts(); });
    return result;
  }

  const Ledger& GetLedger() const { return ledger_; }
  const Table& GetRecordedCounts() const { return recorded_counts_; }
  uint32_t DrawNumber(size_t count) { return static_cast<uint32_t>(random_() % count); }

 private:
  struct Shard {
    FileStore files{""};
    std::optional<Recorder> recorder;
    Duration clock_offset{};
  };

  void RestartShard(size_t index) {
    Shard& shard = shards_[index];
    shard.recorder.emplace(static_cast<ShardId>(index), random_(), now_ + shard.clock_offset,
                           shard.files);
  }

  void RecordAndCopy(size_t index, uint32_t vm_count) {
    auto& [files, recorder, clock_offset] = shards_[index];
    std::vector<std::pair<VmKey, Counts>> counts(vm_count);
    for (auto& [key, added] : counts) {
      key = {TenantId{DrawNumber(2)}, VmId{DrawNumber(3)}};
      recorded_counts_[key] += added = {1 + DrawNumber(1000), DrawNumber(9), 1, DrawNumber(2)};
    }
    recorder->AddCounts(now_ + clock_offset, counts);
    const auto source = static_cast<ShardId>(index);
    const Minute open_minute = recorder->GetOpenMinute();
    for (const auto& [name, is_damaged] : files.ListFiles({0, open_minute - open_minute % 60})) {
      if (name.id.GetWriter() != WriterId{source, recorder->GetIncarnation()} ||
          name.id.IsPinned() || !files.Lacks({name.id.GetHourFile(), 1})) {
        continue;
      }
      const auto [hour, content] = files.MergeHour(name.id.GetHourFile()).value();
      files.Add(hour, content);
    }
    const size_t partner = (index + 1) % shards_.size();
    if (silent_index_ == index || silent_index_ == partner) return;
    for (const auto& [name, is_damaged] : files.ListFiles()) {
      if (name.id.shard == source)
        shards_[partner].files.Add(name, files.ReadFile(name.id)->second);
    }
  }

  Inventories ListInventories() const {
    Inventories inventories;
    for (size_t index = 0; index < shards_.size(); ++index) {
      if (silent_index_ == index) continue;
      const Shard& shard = shards_[index];
      inventories[static_cast<ShardId>(index)] = {.files = shard.files.ListFiles(),
                                                  .open_minute = shard.recorder->GetOpenMinute(),
                                                  .incarnation = shard.recorder->GetIncarnation()};
    }
    return inventories;
  }

  void SealEndedMinutes() {
    const Inventories inventories = ListInventories();
    SealRequest request = {{0, ToMinute(now_)},
                           ToMinute(now_),
                           ListLatestFiles(inventories, GetOpenPeriod(ledger_, ToMinute(now_)))};
    for (const auto& [shard, inventory] : inventories) {
      request.period.end = std::min(request.period.end, inventory.open_minute);
      request.final_writers.push_back({shard, *inventory.incarnation});
    }
    if (request.period.end <= ledger_.sealed.end) return;
    const Ledger sealed = SealMinutes(ledger_, request);
    ledger_ = DecodeLedger(EncodeLedger(sealed)).value();
    EXPECT_TRUE(ledger_.versions == sealed.versions && ledger_.final_ends == sealed.final_ends);
    EXPECT_THAT(ledger_.moves, testing::SizeIs(sealed.moves.size()));
    const HolderIndex holders = IndexHolders(inventories);
    for (const FileName& name : ListFilesToPin(ledger_)) {
      if (!holders.contains(name)) continue;
      for (const ShardId holder : holders.at(name)) {
        FileStore& files = shards_[ToNumber(holder)].files;
        files.Add(ToPinnedName(name), files.ReadFile(name.id)->second);
      }
    }
  }

  Random random_;
  WallTime now_ = GetStartTime(kLedgerStart);
  std::array<Shard, 3> shards_;
  std::optional<size_t> silent_index_;
  Ledger ledger_;
  Table recorded_counts_;
};

Table SumByVm(const Records& records) {
  Table table;
  for (const auto& [key, counts] : records) table[key.vm] += counts;
  return table;
}

TEST(LedgerTest, CursorGetsEachCountOnceAndSealedMinutesNeverChange) {
  size_t move_count = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    LedgerModel model(seed);
    Records billed;
    Minute cursor = 0;
    const auto follow_cursor = [&] {
      const Minute end = model.GetLedger().sealed.end;
      if (const auto records = model.ReadRecords({cursor, end}, 1)) {
        billed.insert(records->begin(), records->end());
        cursor = end;
      }
    };
    for (int step = 0; step < 200; ++step) {
      model.RunStep();
      if (model.DrawNumber(4) == 0) follow_cursor();
      if (step % 25 != 0) continue;
      ASSERT_TRUE(model.ReadRecords({0, cursor}, 1).value_or(billed) == billed);
    }
    model.RecoverAndSeal();
    follow_cursor();
    ASSERT_TRUE(SumByVm(billed) == model.GetRecordedCounts());
    ASSERT_TRUE(model.ReadRecords({0, cursor}, 1) == billed);
    for (const Minute length : {7U, 60U, UINT32_MAX}) {
      const Minute start = kLedgerStart + model.DrawNumber(2) * model.DrawNumber(200);
      const Period period = {start, start + model.DrawNumber(500)};
      Records expected;
      for (const auto& [key, counts] : billed) {
        if (!period.Contains({key.interval_start, key.interval_start + 1})) continue;
        expected[{GetIntervalStart({period, length}, key.interval_start), key.vm}] += counts;
      }
      ASSERT_TRUE(model.ReadRecords(period, length) == expected) << length;
    }
    move_count += model.GetLedger().moves.size();
  }
  EXPECT_GT(move_count, 100);
}

// The ledger has version 1 of a file, and ends 10 minutes after it.
class LateFileTest : public testing::Test {
 protected:
  static constexpr Minute kSealedEnd = kLedgerStart + 10;
  static constexpr FileId kFileId = {ShardId{0}, 1, kLedgerStart};

  void AddFile(const FileName& name, bool is_damaged = false) {
    Inventory& inventory = inventories_[ShardId{0}];
    inventory.incarnation = 2;
    inventory.files.push_back({name, is_damaged});
  }

  void SealUntil(Minute end) {
    ledger_ = SealMinutes(
        ledger_, {{0, end}, end, ListLatestFiles(inventories_, GetOpenPeriod(ledger_, end))});
  }

  ReadPlan PlanMinute(Minute minute, Minute present) const {
    return PlanRead(ledger_, inventories_, {{minute, minute + 1}}, present);
  }

  Ledger ledger_ = SealMinutes({}, {{0, kSealedEnd}, kSealedEnd, {{kFileId, 1}}});
  Inventories inventories_;
};

TEST_F(LateFileTest, QueryAndSealGiveLateCountsTheSameMinute) {
  constexpr Minute kPresent = kSealedEnd + 5;
  AddFile(ToPinnedName({kFileId, 1}));
  AddFile({kFileId, 2});
  const auto list_target_minutes = [&] {
    std::vector<Minute> minutes;
    for (Minute minute = kSealedEnd; minute <= kPresent; ++minute) {
      if (!PlanMinute(minute, kPresent).corrections.empty()) minutes.push_back(minute);
    }
    return minutes;
  };
  EXPECT_THAT(list_target_minutes(), testing::ElementsAre(kSealedEnd));
  SealUntil(kPresent);
  EXPECT_THAT(list_target_minutes(), testing::ElementsAre(kSealedEnd));
}

TEST_F(LateFileTest, DamagedFileFailsOnlyAnUnsealedMinuteOfItsOwn) {
  AddFile(ToPinnedName({kFileId, 1}));
  AddFile({kFileId, 2}, /*is_damaged=*/true);
  AddFile({{ShardId{0}, 1, kSealedEnd + 1}, 1}, /*is_damaged=*/true);
  AddFile({{ShardId{0}, 1, kSealedEnd + 600}, 1}, /*is_damaged=*/true);
  for (const Minute present : {kSealedEnd + 3, kSealedEnd + 4}) {
    for (Minute minute = kLedgerStart; minute <= present; ++minute) {
      EXPECT_EQ(PlanMinute(minute, present).gaps.empty(), minute != kSealedEnd + 1) << minute;
    }
    SealUntil(present);
  }
}

TEST_F(LateFileTest, LateVersionOfALostFileFailsNoOtherMinute) {
  AddFile({kFileId, 2});
  SealUntil(kSealedEnd + 1);
  const bool is_readable = PlanMinute(kSealedEnd, kSealedEnd + 1).gaps.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
}

TEST_F(LateFileTest, CountsKeepTheirMinuteAfterAllClocksWereAhead) {
  constexpr Minute kMinute = kSealedEnd + 1;
  AddFile({kFileId, 1});
  SealUntil(kSealedEnd + 30 * kMinutesPerDay);
  AddFile({{ShardId{0}, 2, kMinute}, 1});
  EXPECT_THAT(PlanMinute(kLedgerStart, kMinute + 1).gaps, testing::IsEmpty());
  const ReadPlan plan = PlanMinute(kMinute, kMinute + 1);
  // The query must fail while it subtracts the counts.
  EXPECT_EQ(plan.gaps.empty(), plan.corrections.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(plan.gaps.empty()), "plan.gaps");
}

TEST(LedgerTest, HundredDaysOf64ShardsTakeLittleSpace) {
  constexpr Minute kEnd = kLedgerStart + 100 * kMinutesPerDay;
  SealRequest request = {{kLedgerStart, kEnd}, kEnd};
  for (uint16_t shard = 0; shard < 64; ++shard) {
    for (Minute start = kLedgerStart; start < kEnd; start += kMinutesPerHour) {
      request.files.push_back({{ShardId{shard}, UINT64_MAX, start, false}, 1});
    }
  }
  const Ledger ledger = SealMinutes({}, request);
  EXPECT_EQ(ledger.versions.size(), request.files.size());
  EXPECT_LT(EncodeLedger(ledger).size(), 4000);
}

TEST(LedgerTest, CrashLoopShortensThePeriodInsteadOfExceedingTheSize) {
  constexpr Minute kEnd = kLedgerStart + 40'000;
  SealRequest request = {{kLedgerStart, kEnd}, kEnd};
  for (Minute start = kLedgerStart; start < kEnd; ++start) {
    request.files.push_back({{ShardId{1}, UINT64_MAX - start, start}, 1});
  }
  const Ledger ledger = SealMinutes({}, request);
  EXPECT_LE(EncodeLedger(ledger).size(), kMaxLedgerSize);
  EXPECT_THAT(ledger.sealed.start,
              testing::AllOf(testing::Gt(kLedgerStart), testing::Lt(kEnd - 15'000)));
  EXPECT_EQ(ledger.versions.size(), kEnd - ledger.sealed.start);
}

TEST(LedgerTest, EveryDamagedCharacterIsDetected) {
  const std::string text =
      EncodeLedger(SealMinutes({}, {{0, 70}, 70, {{{ShardId{1}, 2, 3}, 4}}, {{ShardId{1}, 2}}}));
  for (size_t index = 0; index + 4 < text.size(); ++index) {
    std::string damaged = text;
    damaged[index] = damaged[index] == 'A' ? 'B' : 'A';
    EXPECT_TRUE(absl::IsDataLoss(DecodeLedger(damaged).status())) << index;
  }
}

}  // namespace
}  // namespace shardnat::usage
