// A shard of release 0.1.0 wrote the files in testdata/0.1.0. Segment 1 is complete. Segment 2 has
// destinations, and no index because the shard crashed. sessions.txt is from `session list`,
// without the destinations of the sessions that ended in segment 1.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>

#include "flowlog/log_directory.h"
#include "flowlog/segment_reader.h"
#include "flowlog/whois.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::flowlog {
namespace {

class ReleasedFormatTest : public ::testing::Test {
 protected:
  struct ListedSession {
    WallTimeRange time;
    Endpoint public_endpoint;
    std::string description;
  };

  ReleasedFormatTest() {
    std::filesystem::copy("src/flowlog/testdata/0.1.0", directory_.GetPath());
    std::ifstream file(directory_.GetPath() / "sessions.txt");
    for (std::string time, endpoint, description;
         std::getline(file >> time >> endpoint >> std::ws, description);) {
      sessions_.push_back(
          {ParseWallTime(time).value(), ParseEndpoint(endpoint).value(), description});
    }
  }

  os::TemporaryDirectory directory_;
  std::vector<ListedSession> sessions_;
};

TEST_F(ReleasedFormatTest, ReadsEveryRecord) {
  for (const int number : {1, 2}) {
    const SegmentPaths paths = GetSegmentPaths(directory_.GetPath(), number);
    const SegmentReader reader = SegmentReader::Open(paths).value();
    size_t record_count = reader.FindRecords(kCoverageKey).value().size();
    for (const ListedSession& session : sessions_) {
      record_count += reader.FindRecords(session.public_endpoint).value().size();
    }
    const size_t entry_size = kEntryNumberSize + GetRecordSize(/*has_destination=*/number == 2);
    EXPECT_EQ(kSegmentHeaderSize + record_count * entry_size,
              std::filesystem::file_size(paths.entries));
  }
}

TEST_F(ReleasedFormatTest, AttributesEverySessionAfterTheLogIsContinued) {
  ASSERT_EQ(sessions_.size(), 18);
  std::vector<uint8_t> entry(kEntryNumberSize + kRecordSize);
  EncodeCoverage({.time = sessions_.back().time.last + 10s}, MutableBytes(entry).last(kRecordSize));
  LogDirectory log = LogDirectory::Open({.directory = directory_.GetPath()}).value();
  ASSERT_TRUE(log.AppendEntries(entry).ok());

  for (const auto& [time, endpoint, description] : sessions_) {
    const BindingRecord binding =
        FindAttribution(directory_.GetPath(), endpoint, time, /*lease=*/10s)
            .value()
            .binding.value();
    EXPECT_EQ(fmt::format("vm {} {}", ToNumber(binding.vm), ToString(binding.flow)), description);
  }
}

}  // namespace
}  // namespace shardnat::flowlog
