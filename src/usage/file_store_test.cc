#include "usage/file_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <thread>

#include "base/random.h"
#include "os/file.h"
#include "os/testing/temporary_directory.h"
#include "usage/recorder.h"

namespace shardnat::usage {
namespace {

using ::testing::ElementsAre;
using ::testing::SizeIs;

constexpr Minute kHourStart = 500'000 * kMinutesPerHour;
constexpr ShardId kSource{3};
constexpr Incarnation kRun = 77;
constexpr FileId kFirstHour = {kSource, kRun, kHourStart, false};

class FileStoreTest : public testing::Test {
 protected:
  FileStoreTest() { EXPECT_TRUE(files_.Load().ok()); }

  void AddBytes(Duration offset, uint64_t byte_count) {
    const std::pair<VmKey, Counts> entry = {{TenantId{1}, VmId{2}}, {byte_count}};
    recorder_.AddCounts(GetStartTime(kHourStart) + offset, {&entry, 1});
  }

  static absl::StatusOr<Records> QueryAllFiles(FileStore& files, const Query& query) {
    std::vector<FileName> names;
    for (const StoredFile& file : files.ListFiles()) names.push_back(file.name);
    return files.RunQuery(query, names);
  }

  void MergeFirstHour() {
    const auto [name, content] = files_.MergeHour(kFirstHour).value();
    ASSERT_TRUE(files_.AddSavedFile(name, content).ok());
  }

  // About 1.6 MB in a file.
  void AddLargeMinute(Minute minute) {
    std::vector<std::pair<VmKey, Counts>> counts(40'000);
    for (uint64_t vm = 0; vm < counts.size(); ++vm) {
      counts[vm] = {{TenantId{1}, VmId{~vm}}, {1, 1ULL << 55, 1ULL << 55, 1ULL << 55}};
    }
    recorder_.AddCounts(GetStartTime(kHourStart + minute) + 30s, counts);
  }

  static std::vector<std::pair<Minute, uint64_t>> ListBytesByMinute(FileStore& files) {
    std::vector<std::pair<Minute, uint64_t>> result;
    const Records records = QueryAllFiles(files, {{kHourStart, UINT32_MAX}}).value();
    for (const auto& [key, counts] : records) {
      result.emplace_back(key.interval_start - kHourStart, counts.outbound_bytes);
    }
    return result;
  }

  std::vector<std::filesystem::path> ListPaths() const {
    return {std::filesystem::directory_iterator(directory_.GetPath()), {}};
  }

  const os::TemporaryDirectory directory_;
  FileStore files_{directory_.GetPath()};
  Recorder recorder_{kSource, kRun, GetStartTime(kHourStart), files_};
};

TEST_F(FileStoreTest, CountsGoToTheMinuteInWhichTheyWereMade) {
  AddBytes(56s, 1);
  AddBytes(60s + 2ms, 10);
  AddBytes(64s, 100);
  AddBytes(10s, 1000);     // The clock has been set back.
  AddBytes(200s, 10'000);  // After a pause.
  EXPECT_THAT(ListBytesByMinute(files_),
              ElementsAre(std::pair(0, 11), std::pair(1, 1100), std::pair(3, 10'000)));
  EXPECT_THAT(recorder_.GetUncopiedFiles(), SizeIs(3));
}

TEST_F(FileStoreTest, CrashBeforeTheDeletionOfReplacedFilesCountsNothingTwice) {
  const os::TemporaryDirectory all_versions;
  const auto save_versions = [&] {
    ASSERT_TRUE(files_.Save().ok());
    for (const auto& path : ListPaths()) {
      copy(path, all_versions.GetPath(), std::filesystem::copy_options::skip_existing);
    }
  };
  for (const Duration offset : {1s, 2s, 70s, 71s, 3700s, 3701s}) {
    AddBytes(offset, 1);
    save_versions();
  }
  MergeFirstHour();
  save_versions();
  EXPECT_THAT(ListPaths(), SizeIs(2));

  FileStore restarted(all_versions.GetPath());
  ASSERT_TRUE(restarted.Load().ok() && restarted.Save().ok());
  EXPECT_THAT(ListBytesByMinute(restarted),
              ElementsAre(std::pair(0, 2), std::pair(1, 2), std::pair(61, 2)));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(all_versions.GetPath()), {}), 2);
  EXPECT_FALSE(restarted.Lacks({{kSource, kRun, kHourStart + 1}, 9}));
}

TEST_F(FileStoreTest, FailedWriteLosesNothing) {
  AddBytes(1s, 5);
  std::filesystem::remove(directory_.GetPath());
  EXPECT_FALSE(files_.Save().ok());
  EXPECT_THAT(ListBytesByMinute(files_), ElementsAre(std::pair(0, 5)));
  std::filesystem::create_directory(directory_.GetPath());
  EXPECT_TRUE(files_.Save().ok());
  EXPECT_THAT(ListPaths(), SizeIs(1));
}

TEST_F(FileStoreTest, EveryDamagedByteIsDetectedAndACopyRepairsIt) {
  AddBytes(1s, 5);
  ASSERT_TRUE(files_.Save().ok());
  const auto [name, content] = files_.ReadFile(recorder_.GetUncopiedFiles().begin()->id).value();
  for (size_t index = 0; index < content->size(); ++index) {
    std::string damaged = *content;
    damaged[index] ^= 1;
    ASSERT_TRUE(os::WriteFileAtomically(ListPaths().at(0), damaged).ok());
    EXPECT_TRUE(absl::IsDataLoss(QueryAllFiles(files_, {name.id.GetPeriod()}).status())) << index;
    ASSERT_TRUE(files_.Lacks(name));
    files_.Add(name, content);
    ASSERT_TRUE(files_.Save().ok());
    EXPECT_THAT(ListBytesByMinute(files_), ElementsAre(std::pair(0, 5)));
  }
}

TEST_F(FileStoreTest, ExpiryDeletesOnlyFilesThatHaveEnded) {
  AddBytes(1s, 1);
  AddBytes(70s, 2);
  for (const Duration offset : {24h, 48h, 72h}) AddBytes(offset + 10s, 3);
  ASSERT_TRUE(files_.Save().ok());
  files_.ExpireFiles(kHourStart + 1, /*retention_days=*/2);
  ASSERT_TRUE(files_.Save().ok());
  EXPECT_EQ(ListBytesByMinute(files_).at(0), (std::pair<Minute, uint64_t>(1, 2)));
  EXPECT_THAT(ListPaths(), SizeIs(4));
}

TEST_F(FileStoreTest, ClockStepBeyondTheRetentionDeletesNothingAndCountsFollowItsCorrection) {
  constexpr Minute kYear = 365 * kMinutesPerDay;
  AddBytes(1s, 1);
  AddBytes(std::chrono::minutes(kYear), 10);
  files_.ExpireFiles(kHourStart + kYear - 2 * kMinutesPerDay, /*retention_days=*/2);
  EXPECT_FALSE(files_.HasExpired(kFirstHour));
  AddBytes(9s, 100);
  EXPECT_THAT(ListBytesByMinute(files_), ElementsAre(std::pair(0, 101), std::pair(kYear, 10)));
  EXPECT_EQ(recorder_.GetOpenMinute(), kHourStart);
}

// A known issue.
TEST_F(FileStoreTest, CountsSurviveAClockThatIsBehindByMoreThanTheRetention) {
  constexpr int kToday = 12;
  constexpr int kRetentionDays = 2;
  const auto count_and_sum_bytes = [&](int day, uint64_t byte_count) {
    AddBytes(day * 24h + 10s, byte_count);
    AddBytes(kToday * 24h + 20s, 0);
    EXPECT_TRUE(files_.Save().ok());
    files_.ExpireFiles(kHourStart + (kToday - kRetentionDays) * kMinutesPerDay, kRetentionDays);
    uint64_t sum = 0;
    for (const auto& [minute, bytes] : ListBytesByMinute(files_)) sum += bytes;
    return sum;
  };
  for (int day = kToday - kRetentionDays; day <= kToday; ++day) AddBytes(day * 24h + 10s, 1);
  ASSERT_EQ(count_and_sum_bytes(kToday - 1, 10), 13);
  const uint64_t byte_count = count_and_sum_bytes(kToday - 10, 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, 113), "byte_count");
}

TEST_F(FileStoreTest, ExpiryFreesADiskThatRefusesWrites) {
  for (const Duration offset : {0h, 24h, 48h}) AddBytes(offset + 10s, 1);
  ASSERT_TRUE(files_.Save().ok());
  AddBytes(72h, 1);
  const auto blocked_path = directory_.GetPath() / ToString(*recorder_.GetUncopiedFiles().rbegin());
  std::filesystem::create_directory(blocked_path);
  files_.ExpireFiles(kHourStart + 1, /*retention_days=*/2);
  EXPECT_FALSE(files_.Save().ok());
  std::filesystem::remove(blocked_path);
  EXPECT_THAT(ListPaths(), SizeIs(2));
}

TEST_F(FileStoreTest, FailedDiskKeepsNoFileOfAnotherShardInMemory) {
  AddBytes(1s, 1);
  const FileContent content = files_.ReadFile({kSource, kRun, kHourStart}).value().second;
  ASSERT_TRUE(files_.Save().ok());
  std::filesystem::remove_all(directory_.GetPath());
  const FileName name = {{ShardId{9}, kRun, kHourStart}, 1};
  EXPECT_FALSE(files_.AddSavedFile(name, content).ok());
  EXPECT_TRUE(files_.Lacks(name));
  EXPECT_EQ(files_.GetUnsavedSize(), 0);
}

TEST_F(FileStoreTest, FailedDiskBoundsTheMemoryAndKeepsEveryUncopiedCount) {
  constexpr Minute kMinuteCount = 50;
  std::filesystem::remove(directory_.GetPath());
  for (Minute minute = 0; minute < kMinuteCount; ++minute) AddLargeMinute(minute);
  EXPECT_LT(files_.GetUnsavedSize(), Recorder::kMaxUnsavedSize + (2 << 20));
  const Query sum_query = {{0, UINT32_MAX}, UINT32_MAX, TenantId{1}, /*merges_vms=*/true};
  EXPECT_EQ(QueryAllFiles(files_, sum_query)->begin()->second.outbound_bytes,
            kMinuteCount * 40'000);

  for (const FileName& name : std::set(recorder_.GetUncopiedFiles())) recorder_.ConfirmCopy(name);
  AddLargeMinute(kMinuteCount);
  EXPECT_LT(files_.GetUnsavedSize(), 4 << 20);
  EXPECT_TRUE(files_.Lacks({{kSource, kRun, kHourStart}, 1}));
}

TEST_F(FileStoreTest, VerificationFindsAChangedOrDeletedFileWithoutAQuery) {
  for (const Duration offset : {1s, 70s, 130s}) AddBytes(offset, 1);
  ASSERT_TRUE(files_.Save().ok() && files_.VerifyFiles(0, {}).ok());
  const std::vector<StoredFile> files = files_.ListFiles();
  std::filesystem::remove(directory_.GetPath() / ToString(files[0].name));
  std::this_thread::sleep_for(20ms);  // The resolution of st_ctim.
  std::filesystem::resize_file(directory_.GetPath() / ToString(files[1].name), 20);
  FileStore restarted(directory_.GetPath());
  ASSERT_TRUE(restarted.Load().ok());
  for (FileStore* store : {&restarted, &files_}) {
    EXPECT_TRUE(absl::IsDataLoss(store->VerifyFiles(0, {})));
    EXPECT_TRUE(store->Lacks(files[0].name) && store->Lacks(files[1].name));
    EXPECT_FALSE(store->Lacks(files[2].name));
  }
}

TEST_F(FileStoreTest, ScrubFindsDamageThatLeavesTheChangeTime) {
  for (const Duration offset : {1s, 70s, 130s}) AddBytes(offset, 1);
  ASSERT_TRUE(files_.Save().ok());
  const FileName name = files_.ListFiles().back().name;
  std::filesystem::resize_file(directory_.GetPath() / ToString(name), 20);
  ASSERT_TRUE(
      os::WriteFileAtomically(directory_.GetPath() / "verified", std::to_string(INT64_MAX)).ok());
  constexpr uint64_t kOneFile = 64 << 10;
  EXPECT_TRUE(files_.VerifyFiles(kOneFile, {}).ok());
  EXPECT_TRUE(files_.VerifyFiles(kOneFile, {}).ok());
  EXPECT_TRUE(absl::IsDataLoss(files_.VerifyFiles(kOneFile, {})));
  EXPECT_TRUE(files_.Lacks(name));
}

TEST_F(FileStoreTest, RandomQueriesEqualASumOverAllCounts) {
  Random random(1);
  const auto draw_number = [&](uint32_t count) { return static_cast<uint32_t>(random() % count); };
  const auto draw_vm = [&] {
    return VmKey{TenantId{draw_number(5)}, VmId{uint64_t{draw_number(400)} << 50}};
  };
  Records all;
  for (Minute minute = 0; minute < 150; minute += 1 + draw_number(9)) {
    std::vector<std::pair<VmKey, Counts>> counts(draw_number(1500));
    for (auto& [key, added] : counts) {
      key = draw_vm();
      all[{kHourStart + minute, key}] += added = {random(), random(), random(), random()};
    }
    recorder_.AddCounts(GetStartTime(kHourStart + minute) + 30s, counts);
  }
  MergeFirstHour();
  ASSERT_TRUE(files_.Save().ok());
  for (int round = 0; round < 200; ++round) {
    const Minute start = kHourStart + (round % 2 == 0 ? 0 : draw_number(90));
    Query query = {{start, start + draw_number(160)},
                   std::array{1U, 7U, 60U, UINT32_MAX}[draw_number(4)]};
    if (draw_number(2) == 0) query.tenant = draw_vm().tenant;
    query.merges_vms = query.tenant && draw_number(3) == 0;
    if (!query.merges_vms)
      query.first_key = {start + (query.interval_length == 7 ? 14 : 0), draw_vm()};
    query.limit = 1 + draw_number(3000);
    Records expected;
    for (auto [key, counts] : all) {
      RecordKey sum_key = key;
      sum_key.interval_start -= (key.interval_start - start) % query.interval_length;
      if (query.merges_vms) sum_key.vm.vm = {};
      if (query.period.Contains({key.interval_start, key.interval_start + 1}) &&
          key.vm.tenant == query.tenant.value_or(key.vm.tenant) && sum_key >= query.first_key) {
        expected[sum_key] += counts;
      }
    }
    while (expected.size() > query.limit) expected.erase(std::prev(expected.end()));
    Records actual;
    const std::string text =
        EncodeRecords(QueryAllFiles(files_, ParseQuery(ToJson(query)).value()).value());
    ASSERT_TRUE(AddEncodedRecords(query, text, actual).ok());
    ASSERT_TRUE(actual == expected) << ToJson(query);
  }
}

TEST(FileNameTest, OnlyTheCanonicalFormIsAccepted) {
  EXPECT_EQ(ParseFileName("shard-3.77.30000000.hour.1.usage"), (FileName{kFirstHour, 1}));
  EXPECT_EQ(ParseFileName("shard-3.77.30000000.hour.1.pinned"), ToPinnedName({kFirstHour, 1}));
  for (const char* text : {"shard-3.77.30000001.hour.1.usage", "shard-3.077.60.hour.1.usage",
                           "../shard-3.77.60.hour.1.usage", "shard-3.77.60.day.1.usage",
                           "shard-3.77.60.hour.0.pinned", ""}) {
    EXPECT_EQ(ParseFileName(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace shardnat::usage
