#include "flowlog/whois.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "flowlog/log_directory.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::flowlog {
namespace {

using ::testing::HasSubstr;
using Verdict = Attribution::Verdict;

constexpr Ipv4Prefix kWhoisPrefix{Ipv4Address::FromOctets(198, 18, 0, 0), 30};
constexpr Endpoint kEndpoint{kWhoisPrefix.base, 2000};
constexpr Endpoint kRemote{Ipv4Address::FromOctets(203, 0, 113, 1), 443};

WallTime MakeTime(int seconds) { return FromUnixMilliseconds(1'700'000'000'000) + seconds * 1s; }

// Times are seconds after an arbitrary origin.
class WhoisTest : public ::testing::Test {
 protected:
  WhoisTest() { ReopenLog(); }

  void ReopenLog() {
    log_.reset();
    log_ = LogDirectory::Open(settings_).value();
  }
  void AddRecords(size_t count, const std::function<void(MutableBytes)>& encode) {
    const size_t record_size = GetRecordSize(settings_.log_destinations);
    std::vector<uint8_t> entries;
    for (size_t index = 0; index < count; ++index) {
      entries.resize(entries.size() + kEntryNumberSize + record_size);
      encode(MutableBytes(entries).last(record_size));
    }
    ASSERT_TRUE(log_->AppendEntries(entries).ok());
  }
  void AddBinding(const BindingRecord& record, size_t count = 1) {
    AddRecords(count, [&](MutableBytes bytes) {
      EncodeBinding(record.time, record.start_time, record, bytes);
    });
  }
  void AddBinding(int time, EventKind kind, int start, uint32_t tenant,
                  Endpoint endpoint = kEndpoint, size_t count = 1) {
    const BindingRecord record{MakeTime(time),
                               kind,
                               MakeTime(start),
                               endpoint,
                               {.tenant = TenantId{tenant}, .remote = kRemote}};
    AddBinding(record, count);
  }
  void AddCoverage(int time, int table_start = 0, WallTime last_loss_time = {}) {
    AddCoverage({MakeTime(time), kWhoisPrefix, MakeTime(table_start), MakeTime(table_start + 1),
                 last_loss_time, MakeTime(time)});
  }
  void AddCoverage(const CoverageRecord& record) {
    AddRecords(1, [&](MutableBytes bytes) { EncodeCoverage(record, bytes); });
  }
  // Without `confirmed_time`, the records are those of release 0.5.0.
  void AddCoverageRun(int first_time, int last_time, WallTime confirmed_time = {}) {
    for (int time = first_time; time <= last_time; ++time)
      AddCoverage({MakeTime(time), kWhoisPrefix, MakeTime(0), MakeTime(1), {}, confirmed_time});
  }
  void FinishSegment() { ASSERT_TRUE(log_->FinishSegment().ok()); }
  // Adds records of another port for each second. Returns the size of the directory.
  uint64_t FillLog(int first_time, int last_time) {
    for (int time = first_time; time <= last_time; ++time) {
      AddBinding(time, EventKind::kActive, 1, 2, {kWhoisPrefix.base, 3000}, /*count=*/1000);
      AddCoverage(time);
    }
    uint64_t byte_count = 0;
    for (const auto& file : std::filesystem::directory_iterator(settings_.directory))
      byte_count += file.file_size();
    return byte_count;
  }

  absl::StatusOr<Attribution> QueryLog(int time) {
    return FindAttribution(settings_.directory, kEndpoint, {MakeTime(time), MakeTime(time)},
                           /*lease=*/10s);
  }
  Verdict GetVerdict(int time) { return QueryLog(time).value().verdict; }
  uint32_t GetTenant(int time) {
    return ToNumber(QueryLog(time).value().binding.value().flow.tenant);
  }

  os::TemporaryDirectory directory_;
  Settings settings_{.directory = directory_.GetPath(), .max_size_mib = 4};
  std::optional<LogDirectory> log_;
};

TEST_F(WhoisTest, AttributesSuccessiveBindingsWithAndWithoutIndex) {
  for (int time = 1; time <= 300; ++time) {
    if (time == 10) AddBinding(10, EventKind::kCreated, 10, 1);
    if (time == 200) AddBinding(200, EventKind::kDeleted, 10, 1);
    if (time == 220) AddBinding(220, EventKind::kCreated, 220, 2);
    AddCoverage(time);
    if (time % 70 == 0) FinishSegment();
  }
  EXPECT_EQ(GetVerdict(0), Verdict::kNotCovered);
  EXPECT_EQ(GetVerdict(9), Verdict::kUnbound);
  for (const int time : {10, 75, 199}) EXPECT_EQ(GetTenant(time), 1);
  EXPECT_EQ(GetVerdict(215), Verdict::kUnbound);
  EXPECT_EQ(GetTenant(300), 2);
  EXPECT_EQ(GetVerdict(301), Verdict::kNotCovered);
}

TEST_F(WhoisTest, JoinsCreationWithDeletionWhoseStartIsRounded) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  const BindingRecord deletion{
      MakeTime(20), EventKind::kDeleted, MakeTime(10) + 50ms, kEndpoint, {TenantId{1}}};
  AddBinding(deletion);
  AddCoverage(20);
  EXPECT_EQ(QueryLog(10)->binding->start_time, MakeTime(10));
  EXPECT_EQ(QueryLog(10)->binding->time, MakeTime(20));
}

TEST_F(WhoisTest, ReportsTheEndOfASessionWhoseRoundedStartFollowsThePeriod) {
  BindingRecord record{MakeTime(15), EventKind::kActive, MakeTime(10) + 80ms, kEndpoint};
  AddBinding(record);
  record.kind = EventKind::kDeleted;
  record.time = MakeTime(20);
  record.end_reason = nat::EndReason::kClosed;
  AddBinding(record);
  AddCoverage(20, /*table_start=*/15);
  EXPECT_EQ(GetVerdict(10), Verdict::kNotCovered);
  EXPECT_EQ(QueryLog(10)->nearby_end.value().time, MakeTime(20));
  EXPECT_EQ(QueryLog(9)->nearby_end, std::nullopt);
}

TEST_F(WhoisTest, ReportsTheEndOfAPortThatHasOutlastedTheReplica) {
  AddBinding(20, EventKind::kEnded, 10, 1);
  AddCoverage(20);
  EXPECT_EQ(GetVerdict(25), Verdict::kNotCovered);
  EXPECT_EQ(QueryLog(25)->nearby_end.value().time, MakeTime(20));
}

TEST_F(WhoisTest, FindsTheEndBeforeTheReportsOfAKeptPort) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  AddBinding(20, EventKind::kEnded, 10, 1);
  AddCoverage(20);
  FinishSegment();
  for (const int time : {25, 26}) AddBinding(time, EventKind::kActive, 10, 1);  // Snapshots.
  AddCoverage(30);
  AddBinding(40, EventKind::kActive, 40, 1);  // The next connection.
  AddCoverage(50);
  EXPECT_EQ(QueryLog(30)->binding->kind, EventKind::kEnded);
  EXPECT_EQ(QueryLog(30)->binding->time, MakeTime(20));
  EXPECT_EQ(QueryLog(45)->binding->kind, EventKind::kActive);
  EXPECT_TRUE(QueryLog(45)->is_confirmed);
}

TEST_F(WhoisTest, FindsDeletionAfterActiveRecords) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  AddBinding(20, EventKind::kActive, 10, 1);
  AddCoverage(21);
  FinishSegment();
  AddBinding(30, EventKind::kActive, 10, 1);
  AddBinding({MakeTime(40),
              EventKind::kDeleted,
              MakeTime(10),
              kEndpoint,
              {.tenant = TenantId{1}, .remote = kRemote},
              VmId{},
              nat::EndReason::kClosed});
  AddBinding(45, EventKind::kCreated, 45, 1);
  AddBinding(50, EventKind::kDeleted, 45, 1);
  AddCoverage(51);
  const BindingRecord binding = QueryLog(15).value().binding.value();
  EXPECT_EQ(binding.kind, EventKind::kDeleted);
  EXPECT_EQ(binding.time, MakeTime(40));
  EXPECT_EQ(binding.end_reason, nat::EndReason::kClosed);
}

TEST_F(WhoisTest, RevokedDeletionIsNotTheEnd) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  AddBinding(20, EventKind::kDeleted, 10, 1);
  AddBinding(21, EventKind::kActive, 10, 1);
  AddCoverage(22);
  const BindingRecord binding = QueryLog(15).value().binding.value();
  EXPECT_EQ(binding.kind, EventKind::kActive);
  EXPECT_EQ(binding.time, MakeTime(21));
}

TEST_F(WhoisTest, DeletionOfAnotherBindingIsNotTheEnd) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  AddBinding(20, EventKind::kActive, 10, 1);
  AddBinding(50, EventKind::kDeleted, 45, 1);
  AddCoverage(51);
  EXPECT_EQ(QueryLog(15).value().binding.value().kind, EventKind::kActive);
}

TEST_F(WhoisTest, StoresDestinationOnlyIfEnabled) {
  AddBinding(10, EventKind::kDeleted, 1, 1);
  settings_.log_destinations = true;
  ReopenLog();
  AddBinding(50, EventKind::kDeleted, 40, 1);
  AddCoverage(50);
  EXPECT_EQ(QueryLog(5)->binding->flow.remote, Endpoint{});
  EXPECT_EQ(QueryLog(45)->binding->flow.remote, kRemote);
}

TEST_F(WhoisTest, BindingOfDiscardedTableDoesNotOutliveIt) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  AddCoverage(11);
  ReopenLog();
  AddCoverage(50, /*table_start=*/40);
  EXPECT_EQ(GetTenant(11), 1);
  EXPECT_EQ(GetVerdict(30), Verdict::kNotCovered);
  EXPECT_EQ(GetVerdict(45), Verdict::kUnbound);
}

TEST_F(WhoisTest, SnapshotRecordAttributesTimeBeforeCoverage) {
  AddBinding(40, EventKind::kActive, 10, 1);
  AddCoverage(41, /*table_start=*/40);
  EXPECT_EQ(GetTenant(20), 1);
  EXPECT_EQ(GetVerdict(5), Verdict::kNotCovered);
}

TEST_F(WhoisTest, RecordsThatAReplacedBuddyWritesOnResumptionAttributeNothing) {
  AddCoverageRun(1, 30);
  AddBinding(30, EventKind::kCreated, 30, 1);
  AddCoverageRun(31, 32);
  AddCoverageRun(100, 100);
  AddBinding(100, EventKind::kDeleted, 30, 1);
  AddBinding(101, EventKind::kCreated, 101, 3);
  AddCoverageRun(101, 102);
  EXPECT_EQ(GetTenant(32), 1);
  for (const int time : {50, 99, 100, 101, 102}) EXPECT_EQ(GetVerdict(time), Verdict::kNotCovered);
}

TEST_F(WhoisTest, ReplicaThatKeepsItsRoleCoversItsPause) {
  AddCoverageRun(1, 30);
  AddCoverageRun(100, 111);
  EXPECT_EQ(GetVerdict(50), Verdict::kUnbound);
}

TEST_F(WhoisTest, UnboundNeedsALaterConfirmation) {
  AddCoverageRun(20, 29, /*confirmed_time=*/MakeTime(20));
  AddCoverage(40, /*table_start=*/35);
  EXPECT_EQ(GetVerdict(20), Verdict::kUnbound);
  EXPECT_EQ(GetVerdict(21), Verdict::kNotCovered);
}

TEST_F(WhoisTest, LastLeaseOfATableWithoutConfirmationsIsNotCovered) {
  AddCoverageRun(1, 25);
  FinishSegment();
  AddCoverageRun(26, 30);
  EXPECT_EQ(GetVerdict(20), Verdict::kUnbound);
  EXPECT_EQ(GetVerdict(21), Verdict::kNotCovered);
}

TEST_F(WhoisTest, LossMakesAnswerUnknownUntilEverySessionIsReportedAgain) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  AddCoverage(15);
  for (const int time : {50, 5000}) AddCoverage(time, 0, /*last_loss_time=*/MakeTime(20));
  EXPECT_EQ(GetTenant(15), 1);
  EXPECT_EQ(GetVerdict(50), Verdict::kIncomplete);
  EXPECT_EQ(GetVerdict(5000), Verdict::kUnbound);
}

TEST_F(WhoisTest, MissingSegmentDoesNotExtendEarlierBinding) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  FinishSegment();
  AddBinding(20, EventKind::kDeleted, 10, 1);
  FinishSegment();
  AddCoverage(50);
  std::filesystem::remove(GetSegmentPaths(settings_.directory, 2).entries);
  EXPECT_EQ(GetVerdict(50), Verdict::kIncomplete);
}

TEST_F(WhoisTest, LogWithoutMaxSizeGrowsUntilDiskSpaceIsLowAndKeepsItsMinSize) {
  settings_ = {.directory = directory_.GetPath(), .min_size_mib = 4, .min_free_percent = 1};
  ReopenLog();
  AddBinding(10, EventKind::kCreated, 10, 1);
  EXPECT_GT(FillLog(11, 300), 8 << 20);
  EXPECT_EQ(GetTenant(20), 1);

  settings_.min_free_percent = 100;
  ReopenLog();
  const uint64_t byte_count = FillLog(301, 800);
  EXPECT_LE(byte_count, 4 << 20);
  EXPECT_GT(byte_count, 3 << 20);
}

TEST_F(WhoisTest, EmptySegmentDoesNotHideLaterOnes) {
  for (int time = 100; time <= 900; time += 100) {
    AddBinding(time, EventKind::kDeleted, time - 10, time);
    AddCoverage(time);
    FinishSegment();
  }
  std::filesystem::resize_file(GetSegmentPaths(settings_.directory, 5).entries, 0);
  std::filesystem::remove(GetSegmentPaths(settings_.directory, 5).index);
  for (const int time : {100, 400, 600, 900}) EXPECT_EQ(GetTenant(time - 5), time);
}

TEST_F(WhoisTest, RotationBoundsSizeAndDeletedRecordsAreUnknown) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  const uint64_t byte_count = FillLog(11, 300);
  EXPECT_LE(byte_count, 4 << 20);
  EXPECT_GT(byte_count, 3 << 20);
  EXPECT_EQ(GetVerdict(20), Verdict::kNotCovered);
  EXPECT_EQ(GetVerdict(300), Verdict::kIncomplete);
}

TEST_F(WhoisTest, ReadsSegmentWithTornEnd) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  for (const int time : {11, 12}) AddCoverage(time);
  const auto path = GetSegmentPaths(settings_.directory, 1).entries;
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  ReopenLog();
  EXPECT_EQ(GetTenant(11), 1);
  EXPECT_EQ(GetVerdict(12), Verdict::kNotCovered);
}

TEST_F(WhoisTest, ReportsDamagedSegmentAndUnsupportedVersion) {
  AddBinding(10, EventKind::kCreated, 10, 1);
  FinishSegment();
  const auto path = GetSegmentPaths(settings_.directory, 1).entries;
  std::filesystem::resize_file(path, kSegmentHeaderSize + 1);
  EXPECT_THAT(QueryLog(10).status().ToString(), HasSubstr("is truncated"));
  std::filesystem::resize_file(path, 100);
  EXPECT_THAT(QueryLog(10).status().ToString(), HasSubstr("is corrupt"));
  std::ofstream(path) << "SNATFLW4....";
  EXPECT_THAT(QueryLog(10).status().ToString(), HasSubstr("not a flow log of format SNATFLW3"));
}

TEST_F(WhoisTest, SecondWriterIsRefused) {
  EXPECT_THAT(LogDirectory::Open(settings_).status().ToString(), HasSubstr("only one shard"));
}

}  // namespace
}  // namespace shardnat::flowlog
