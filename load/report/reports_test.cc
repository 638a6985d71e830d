#include "load/report/reports.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <limits>

namespace shardnat::load {
namespace {

using testing::HasSubstr;

Summary SummarizeTwoSeeds() {
  const Workload workload{.name = "<script>",
                          .bounds = {{.metric = Metric::kInboundStallMs, .limit = 100}}};
  std::vector<RunResult> runs(2, {.workload = workload, .verdict = {.timeline = {{}, {}}}});
  runs[0].verdict.metrics = {{Metric::kInboundStallMs, 100},
                             {Metric::kConnectSuccessFractionPerS, 0.5}};
  runs[1].verdict.metrics = {
      {Metric::kInboundStallMs, 101},
      {Metric::kConnectSuccessFractionPerS, 1},
      {Metric::kSteadyFirstPacketP99Ms, std::numeric_limits<double>::infinity()}};
  runs[1].verdict.examples[Metric::kInboundStallMs] = {"the slow probe"};
  return SummarizeRuns(std::move(runs));
}

TEST(ReportsTest, WorstSeedCounts) {
  const nlohmann::json report = BuildJsonReport(SummarizeTwoSeeds());
  EXPECT_EQ(report["valid"], true);
  EXPECT_EQ(report["failed_bounds"], nlohmann::json::array({"max_inbound_stall_ms"}));
  EXPECT_EQ(report["metrics"]["inbound_stall_ms"], 101);
  EXPECT_EQ(report["metrics"]["connect_success_fraction_per_s"], 0.5);
  EXPECT_EQ(report["metrics"]["steady_first_packet_p99_ms"], std::numeric_limits<double>::max());
}

TEST(ReportsTest, TextExplainsAFailureAndMarksAnInvalidRun) {
  Summary summary = SummarizeTwoSeeds();
  EXPECT_THAT(FormatTextReport(summary), HasSubstr("inbound_stall_ms: the slow probe"));
  EXPECT_THAT(FormatTextReport(summary), testing::EndsWith("FAILED"));
  summary.runs[0].verdict.invalid_reasons = {"too slow"};
  EXPECT_THAT(FormatTextReport(summary), testing::EndsWith("INVALID"));
}

TEST(ReportsTest, HtmlEscapesTheWorkloadsText) {
  const std::string html = FormatHtmlReport(SummarizeTwoSeeds());
  EXPECT_THAT(html, HasSubstr("&lt;script&gt;"));
  EXPECT_THAT(html, testing::Not(HasSubstr("<script>")));
}

}  // namespace
}  // namespace shardnat::load
