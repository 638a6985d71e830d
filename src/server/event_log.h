#pragma once

#include <chrono>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/node_core.h"

namespace spdlog {
class logger;
namespace details {
class thread_pool;
}
}  // namespace spdlog

namespace shardnat::server {

struct LoggedEvent {
  std::chrono::system_clock::time_point time;
  Event event;
};

// Writes events to standard error and remembers the latest. Thread-safe. A blocked standard error
// loses lines and never blocks the caller.
class EventLog final : public EventSink {
 public:
  static constexpr size_t kMaxRecentEventCount = 256;

  explicit EventLog(const std::string& node_name);

  // Events below `severity` are remembered but not written.
  void SetMinimumSeverity(Event::Severity severity);
  void ReportEvent(Event event) override;
  // Oldest first.
  std::vector<LoggedEvent> GetRecentEvents() const;

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<spdlog::logger> logger_;
  mutable std::mutex mutex_;
  std::deque<LoggedEvent> recent_events_;
};

}  // namespace shardnat::server
