#include "flowlog/history.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "flowlog/history_codec.h"
#include "flowlog/log_directory.h"
#include "flowlog/record_codec.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::flowlog {
namespace {

constexpr WallTime kHistoryStart = FromUnixMilliseconds(1'700'000'000'000);

class HistoryTest : public testing::Test {
 protected:
  void WriteLog(size_t shard, std::vector<BindingRecord> records, size_t records_per_segment,
                bool log_destinations = true) {
    std::ranges::stable_sort(records, {}, &BindingRecord::time);
    LogDirectory log = LogDirectory::Open({.directory = directories_[shard].GetPath(),
                                           .log_destinations = log_destinations})
                           .value();
    for (size_t index = 0; index < records.size(); ++index) {
      std::vector<uint8_t> entry(kEntryNumberSize + GetRecordSize(log_destinations));
      const BindingRecord& record = records[index];
      EncodeBinding(record.time, record.start_time, record,
                    MutableBytes(entry).subspan(kEntryNumberSize));
      ASSERT_TRUE(log.AppendEntries(entry).ok());
      if ((index + 1) % records_per_segment == 0) {
        ASSERT_TRUE(log.FinishSegment().ok());
      }
    }
  }

  std::vector<HistoryScan> ScanLogs(const HistoryRequest& request) {
    std::vector<HistoryScan> scans;
    scans.reserve(directories_.size());
    for (const os::TemporaryDirectory& directory : directories_) {
      const auto scan =
          ScanHistory(directory.GetPath(), ParseHistoryRequest(ToJson(request)), cache_);
      scans.push_back(ParseHistoryScan(ToJson(scan.value())).value());
    }
    return scans;
  }

  std::vector<BindingRecord> ListHistory(const HistoryFilter& filter, WallTime from, size_t limit) {
    std::vector<BindingRecord> sessions;
    for (std::optional<HistoryCursor> cursor = HistoryCursor{from}; cursor;) {
      HistoryRequest request{filter, *cursor, limit};
      request.has_margin = std::ranges::any_of(ScanLogs(request), &HistoryScan::needs_margin);
      const HistoryPage page = MergeScans(ScanLogs(request), request);
      EXPECT_LE(page.sessions.size(), limit);
      sessions.insert(sessions.end(), page.sessions.begin(), page.sessions.end());
      if (page.next_cursor == cursor) return ADD_FAILURE() << "no progress", sessions;
      cursor = page.next_cursor;
    }
    return sessions;
  }

  static BindingRecord MakeDeletion(uint32_t number, WallTime start_time, WallTime end_time) {
    constexpr std::array kProtocols = {packet::Protocol::kTcp, packet::Protocol::kUdp,
                                       packet::Protocol::kIcmp};
    return {end_time,
            EventKind::kDeleted,
            start_time,
            {{1 + number % 2}, static_cast<uint16_t>(number)},
            {.tenant = TenantId{number % 3},
             .protocol = kProtocols[number / 3 % 3],
             .inside = {{number % 5}},
             .remote = {{1 + number % 7}, 25}},
            VmId{number},
            static_cast<nat::EndReason>(number % ToNumber(nat::EndReason::kCount))};
  }

  std::array<os::TemporaryDirectory, 3> directories_;
  BlockRangeCache cache_;
};

TEST_F(HistoryTest, EveryPageSizeListsEachMatchingSessionOnce) {
  Random random(1);
  std::vector<BindingRecord> all;
  std::array<std::vector<BindingRecord>, 3> logs;
  for (uint32_t number = 0; number < 600; ++number) {
    const WallTime end_time = kHistoryStart + random() % 300 * 100ms;
    BindingRecord record =
        all.emplace_back(MakeDeletion(number, end_time - random() % 10 * 1s, end_time));
    const size_t owner = random() % 3;
    logs[owner].push_back(record);
    record.time += random() % 2001 * 1ms;
    if (random() % 10 != 0) logs[(owner + 1) % 3].push_back(record);
  }
  for (size_t shard = 0; shard < logs.size(); ++shard) WriteLog(shard, logs[shard], 60);
  std::ranges::sort(all, {}, [](const BindingRecord& record) {
    return std::pair(record.time, record.public_endpoint);
  });
  for (const size_t limit : {1, 7, 1000}) {
    EXPECT_TRUE(ListHistory({}, {}, limit) == all);
    const HistoryFilter filter = {.tenant = TenantId{1},
                                  .public_address = Ipv4Address{2},
                                  .latest_start_time = kHistoryStart + 15s};
    std::vector<BindingRecord> expected = all;
    std::erase_if(expected, [&](const BindingRecord& record) {
      return ToNumber(record.vm) % 6 != 1 || record.time < kHistoryStart + 10s ||
             record.start_time > filter.latest_start_time + kMaxStartTimeError;
    });
    EXPECT_TRUE(ListHistory(filter, kHistoryStart + 10s, limit) == expected);
  }
}

TEST_F(HistoryTest, ListsEachQuickSessionOfOneTupleOnce) {
  // The logs are of releases with and without stamps.
  for (const auto& [first_has_stamp, second_has_stamp] :
       {std::pair(true, true), std::pair(true, false), std::pair(false, false)}) {
    std::array<std::vector<BindingRecord>, 2> logs;
    for (int index = 0; index < 6; ++index) {
      const WallTime start_time = kHistoryStart + index * 1200ms;
      BindingRecord record = MakeDeletion(1, start_time, start_time + 1100ms);
      record.has_stamp = first_has_stamp;
      logs[0].push_back(record);
      record.has_stamp = second_has_stamp;
      if (!second_has_stamp) record.time += first_has_stamp ? -30ms : 30ms;
      logs[1].push_back(record);
    }
    for (const size_t shard : {0, 1}) {
      std::filesystem::remove_all(directories_[shard].GetPath());
      WriteLog(shard, logs[shard], 4);
    }
    for (const size_t limit : {1, 100}) EXPECT_TRUE(ListHistory({}, {}, limit) == logs[0]);
  }
}

TEST_F(HistoryTest, ListsASessionOnceWhosePortAnEarlierReleaseFreedLater) {
  // The port is freed after its first session, or with the end of its second.
  for (const EventKind last_kind : {EventKind::kReleased, EventKind::kDeleted}) {
    for (const auto delay : {-30ms, 30ms}) {
      const bool is_release = last_kind == EventKind::kReleased;
      BindingRecord end = MakeDeletion(1, kHistoryStart, kHistoryStart + 10s);
      BindingRecord last =
          MakeDeletion(1, kHistoryStart + (is_release ? 0s : 20s), kHistoryStart + 30s);
      end.kind = EventKind::kEnded;
      last.kind = last_kind;
      end.has_stamp = last.has_stamp = true;
      for (const size_t shard : {0, 1}) std::filesystem::remove_all(directories_[shard].GetPath());
      WriteLog(0, {end, last}, 1);
      WriteLog(1, {MakeDeletion(1, kHistoryStart, last.time + delay)}, 1);
      const auto expected = is_release ? std::vector{end} : std::vector{end, last};
      for (const size_t limit : {1, 100}) EXPECT_TRUE(ListHistory({}, {}, limit) == expected);
    }
  }
}

// A known issue: see journal/bug-history-merged-by-time.md.
TEST_F(HistoryTest, ListsASessionOnceWhosePortOnlyAnEarlierReleaseFreed) {
  BindingRecord end = MakeDeletion(1, kHistoryStart, kHistoryStart + 10s);
  end.kind = EventKind::kEnded;
  end.has_stamp = true;
  WriteLog(0, {end}, 1);
  ASSERT_EQ(ListHistory({}, {}, 100).size(), 1);
  WriteLog(1, {MakeDeletion(1, kHistoryStart, kHistoryStart + 30s)}, 1);
  const size_t row_count = ListHistory({}, {}, 100).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, 1), "row_count");
}

TEST_F(HistoryTest, PageAmongSimultaneousEndsTransfersAboutItsOwnSize) {
  constexpr size_t kLimit = 500;
  std::vector<BindingRecord> records;
  for (uint32_t number = 0; number < 10'000; ++number) {
    records.push_back(MakeDeletion(2 * number, kHistoryStart, kHistoryStart + number / 3000 * 1ms));
    records.back().has_stamp = true;
  }
  for (const size_t shard : {0, 1}) WriteLog(shard, records, 9000);
  const BindingRecord& middle = records[5000];
  for (const HistoryScan& scan : ScanLogs({{}, {middle.time, middle.public_endpoint}, kLimit})) {
    EXPECT_LE(scan.deletions.size(), kLimit + 1);
    EXPECT_FALSE(scan.needs_margin);
  }
  EXPECT_TRUE(ListHistory({}, {}, kLimit) == records);
}

TEST_F(HistoryTest, FindsAnEndThatWasCommittedLate) {
  std::vector<BindingRecord> records;
  for (uint32_t number = 0; number < 8; ++number) {
    records.push_back(MakeDeletion(number, kHistoryStart, kHistoryStart + number * 1min));
    records.back().has_stamp = true;
  }
  records[1].kind = EventKind::kEnded;
  BindingRecord release = records[1];
  release.kind = EventKind::kReleased;
  release.time += 20min;
  WriteLog(0, {records[0], records[2], records[3], records[4], records[5], records[6]}, 1);
  WriteLog(0, {records[1], records[7], release}, 1);
  for (const size_t limit : {1, 100}) EXPECT_TRUE(ListHistory({}, {}, limit) == records);
  EXPECT_EQ(ListHistory({}, records[2].time, 1).size(), 6);
}

TEST_F(HistoryTest, SearchFollowsALongSessionAndThenStops) {
  const BindingRecord deletion = MakeDeletion(1, kHistoryStart, kHistoryStart + 5h + 1min);
  std::vector<BindingRecord> records = {deletion};
  for (int hour = 1; hour < 12; ++hour) {
    records.push_back(MakeDeletion(4, kHistoryStart + hour * 1h, kHistoryStart + hour * 1h));
    if (hour > 5) continue;
    records.push_back(deletion);
    records.back().time = kHistoryStart + hour * 1h;
    records.back().kind = EventKind::kActive;
  }
  WriteLog(0, records, 1);
  // A search that reached the last segment would fail.
  std::filesystem::resize_file(GetSegmentPaths(directories_[0].GetPath(), records.size()).index, 1);
  EXPECT_TRUE(ListHistory({.latest_start_time = kHistoryStart}, kHistoryStart, 10) ==
              std::vector{deletion});
}

TEST_F(HistoryTest, ScanTellsOfDeletedSegmentsAndLostRecords) {
  const std::filesystem::path& directory = directories_[0].GetPath();
  WriteLog(0,
           {MakeDeletion(1, kHistoryStart, kHistoryStart),
            MakeDeletion(2, kHistoryStart, kHistoryStart + 1s)},
           1);
  EXPECT_EQ(ScanLogs({.limit = 10})[0].retention_start, WallTime());
  EXPECT_EQ(ScanLogs({.limit = 10})[0].loss_time, WallTime());

  std::filesystem::remove(GetSegmentPaths(directory, 1).entries);
  std::vector<uint8_t> entry(kEntryNumberSize + kRecordSize);
  EncodeCoverage({.time = kHistoryStart + 3s, .last_loss_time = kHistoryStart + 2s},
                 MutableBytes(entry).last(kRecordSize));
  ASSERT_TRUE(LogDirectory::Open({.directory = directory}).value().AppendEntries(entry).ok());
  EXPECT_EQ(ScanLogs({.limit = 10})[0].retention_start, kHistoryStart + 1s);
  EXPECT_EQ(ScanLogs({.limit = 10})[0].loss_time, kHistoryStart + 2s);
}

TEST_F(HistoryTest, SearchByDestinationCountsTheRecordsWithoutOne) {
  WriteLog(0, {MakeDeletion(1, kHistoryStart, kHistoryStart)}, 1, /*log_destinations=*/false);
  const auto scan =
      ScanHistory(directories_[0].GetPath(), {{.remote_address = Ipv4Address{2}}, {}, 1}, cache_);
  EXPECT_EQ(scan.value().undecided_count, 1);
}

TEST_F(HistoryTest, DeletionsOfTheFirstFormatHaveAnUnknownReason) {
  std::filesystem::copy("src/flowlog/testdata/0.1.0", directories_[0].GetPath());
  const std::vector<BindingRecord> sessions = ListHistory({}, {}, 100);
  EXPECT_FALSE(sessions.empty());
  for (const BindingRecord& session : sessions)
    EXPECT_EQ(session.end_reason, nat::EndReason::kUnknown);
}

}  // namespace
}  // namespace shardnat::flowlog
