#include "flowlog/flow_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "os/clock.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::flowlog {
namespace {

using Verdict = Attribution::Verdict;

constexpr Ipv4Prefix kPrefix{Ipv4Address::FromOctets(198, 18, 0, 0), 30};

bool WaitUntil(absl::FunctionRef<bool()> condition) {
  for (const Time deadline = os::ReadClock() + 15s; os::ReadClock() < deadline;) {
    if (condition()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

class FlowLogTest : public ::testing::Test, public EventSink {
 protected:
  void ReportEvent(Event event) override { event_names_.push_back(event.name); }

  void StartLog(const Settings& settings) {
    log_ = FlowLog::Start(settings, ShardId{4}, 2, *this).value();
  }
  void ReportBinding(uint16_t port, EventKind kind = EventKind::kCreated, bool is_owner = true) {
    log_->GetSink(1)->ReportFlowEvent(
        os::ReadClock(),
        {.kind = kind, .is_owner = is_owner, .public_endpoint = {kPrefix.base, port}});
  }
  void StopWithCoverage() {
    const Time end = os::ReadClock() + 50s;
    log_->GetSink(1)->ReportCoverage(end, {kPrefix, start_, start_, end});
    query_time_ = ReadWallClock() + 1s;
    log_.reset();
  }
  Verdict GetVerdict(uint16_t port) {
    return FindAttribution(directory_.GetPath(), {kPrefix.base, port}, {query_time_, query_time_},
                           /*lease=*/10s)
        .value()
        .verdict;
  }

  const Time start_ = os::ReadClock();
  WallTime query_time_;
  os::TemporaryDirectory directory_;
  std::vector<std::string> event_names_;
  std::unique_ptr<FlowLog> log_;
};

TEST_F(FlowLogTest, WritesQueuedEventsBeforeStopping) {
  StartLog({.directory = directory_.GetPath()});
  for (uint16_t port = 1; port <= 10'000; ++port) ReportBinding(port);
  StopWithCoverage();
  EXPECT_EQ(GetVerdict(10'000), Verdict::kBound);
  EXPECT_EQ(GetVerdict(10'001), Verdict::kUnbound);
}

TEST_F(FlowLogTest, DiskFailureIsCountedReportedAndAdmittedByQuery) {
  StartLog({.directory = directory_.GetPath()});
  std::filesystem::remove(directory_.GetPath());
  ReportBinding(1);
  ASSERT_TRUE(WaitUntil([&] { return log_->GetStatus().lost_record_count == 1; }));
  std::filesystem::create_directory(directory_.GetPath());
  ASSERT_TRUE(WaitUntil([&] {
    ReportBinding(2);
    return log_->GetStatus().written_record_count > 0;
  }));
  StopWithCoverage();
  EXPECT_THAT(event_names_, ::testing::ElementsAre("flow_log_failed", "flow_log_recovered"));
  EXPECT_EQ(GetVerdict(1), Verdict::kIncomplete);
  EXPECT_EQ(GetVerdict(2), Verdict::kBound);
}

TEST_F(FlowLogTest, ExportsOnlyOwnersCreationsAndDeletions) {
  const auto collector = io::UdpSocket::Open({Ipv4Address::FromOctets(127, 0, 0, 1), 0}).value();
  StartLog({.ipfix_collector = collector.GetLocalEndpoint()});
  ReportBinding(1, EventKind::kCreated, /*is_owner=*/false);
  ReportBinding(2, EventKind::kActive);
  ReportBinding(3, EventKind::kDeleted);
  io::ReceiveBatch batch;
  ASSERT_TRUE(WaitUntil([&] { return log_->GetStatus().exported_record_count > 0; }));
  ASSERT_TRUE(WaitUntil([&] {
    batch.ReadSocket(collector, SocketIndex::kPrimary);
    return !batch.GetDatagrams().empty();
  }));
  EXPECT_EQ(Load16(batch.GetDatagrams()[0].bytes.last(2).data()), 3);
  EXPECT_EQ(log_->GetStatus().exported_record_count, 1);
}

TEST_F(FlowLogTest, RepeatedExportIsNotLogged) {
  const auto collector = io::UdpSocket::Open({Ipv4Address::FromOctets(127, 0, 0, 1), 0}).value();
  StartLog({.directory = directory_.GetPath(), .ipfix_collector = collector.GetLocalEndpoint()});
  ReportBinding(1);
  log_->GetSink(1)->ExportFlowEvent(os::ReadClock(), {.public_endpoint = {kPrefix.base, 2}});
  ReportBinding(3);
  ASSERT_TRUE(WaitUntil([&] { return log_->GetStatus().exported_record_count == 3; }));
  StopWithCoverage();
  EXPECT_EQ(GetVerdict(1), Verdict::kBound);
  EXPECT_EQ(GetVerdict(2), Verdict::kUnbound);
  EXPECT_EQ(GetVerdict(3), Verdict::kBound);
}

TEST_F(FlowLogTest, RestartWithoutSegmentsIsALossOnlyAfterARecord) {
  const auto restart_and_get_loss_time = [&](bool has_predecessor) {
    log_.reset();
    StartLog({.directory = directory_.GetPath()});
    EXPECT_TRUE(log_->RecordRegistration(has_predecessor).ok());
    return log_->ScanHistory({.limit = 1}).value().loss_time;
  };
  EXPECT_EQ(restart_and_get_loss_time(/*has_predecessor=*/false), WallTime());
  EXPECT_EQ(restart_and_get_loss_time(/*has_predecessor=*/true), WallTime());
  ReportBinding(1);
  EXPECT_EQ(restart_and_get_loss_time(/*has_predecessor=*/true), WallTime());

  const SegmentPaths paths = GetSegmentPaths(directory_.GetPath(), 1);
  ASSERT_TRUE(std::filesystem::remove(paths.entries) && std::filesystem::remove(paths.index));
  const WallTime loss_time = restart_and_get_loss_time(/*has_predecessor=*/true);
  EXPECT_GT(loss_time, WallTime());
  EXPECT_EQ(restart_and_get_loss_time(/*has_predecessor=*/true), loss_time);
}

TEST_F(FlowLogTest, DisabledLogHasNoSink) {
  StartLog({});
  EXPECT_EQ(log_->GetSink(0), nullptr);
}

}  // namespace
}  // namespace shardnat::flowlog
