// Usage: flowlog_benchmark DIRECTORY [EVENT_COUNT]
// Logs events, by default 100 million, whose times end now and follow a shard's peak rate, and
// prints their cost.

#include <fmt/core.h>

#include <ctime>

#include "absl/strings/numbers.h"
#include "base/check.h"
#include "base/random.h"
#include "flowlog/flow_log.h"
#include "os/clock.h"

namespace shardnat::flowlog {
namespace {

constexpr int64_t kEventsPerBatch = 12'500;  // One batch for each coverage report.
constexpr Ipv4Prefix kPrefix{Ipv4Address::FromOctets(198, 18, 0, 0), 27};

class EventPrinter : public EventSink {
  void ReportEvent(Event event) override { fmt::print(stderr, "{}\n", event.message); }
};

nat::FlowEvent DrawEvent(Random& random, EventKind kind) {
  const auto address_offset = static_cast<uint32_t>(random.DrawBelow(kPrefix.GetAddressCount()));
  const auto port = static_cast<uint16_t>(1024 + random.DrawBelow(64'512));
  return {.kind = kind, .public_endpoint = {{kPrefix.base.value + address_offset}, port}};
}

void WriteLog(const std::filesystem::path& directory, uint64_t event_count) {
  EventPrinter printer;
  const auto log = FlowLog::Start({.directory = directory}, ShardId{0}, 1, printer).value();
  nat::FlowEventSink& sink = *log->GetSink(0);
  Random random(1);
  const Time start = os::ReadClock() - static_cast<int64_t>(event_count) / kEventsPerBatch *
                                           nat::kCoverageReportInterval;
  Time now = start;
  for (uint64_t count = 0; count < event_count; count += kEventsPerBatch) {
    for (int index = 0; index < kEventsPerBatch; index += 2) {
      sink.ReportFlowEvent(now, DrawEvent(random, EventKind::kCreated));
      sink.ReportFlowEvent(now, DrawEvent(random, EventKind::kDeleted));
    }
    now += nat::kCoverageReportInterval;
    sink.ReportCoverage(now, {kPrefix, start, start, now});
    constexpr uint64_t kMaxBacklog = 16 * kEventsPerBatch;  // Fits in the queue.
    while (log->GetStatus().written_record_count + kMaxBacklog < count) {
      SHARDNAT_CHECK(log->GetStatus().lost_record_count == 0);
      std::this_thread::sleep_for(1ms);
    }
  }
}

}  // namespace
}  // namespace shardnat::flowlog

int main(int argc, char** argv) {
  uint64_t event_count = 100'000'000;
  if (argc < 2 || argc > 3 || (argc == 3 && !absl::SimpleAtoi(argv[2], &event_count))) {
    fmt::print(stderr, "Usage: flowlog_benchmark DIRECTORY [EVENT_COUNT]\n");
    return 1;
  }
  shardnat::flowlog::WriteLog(argv[1], event_count);
  fmt::print("{:.1f} ns of CPU for each event\n",
             1e9 * std::clock() / CLOCKS_PER_SEC / static_cast<double>(event_count));
}
