#include "server/event_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "base/ids.h"

namespace shardnat::server {
namespace {

constexpr size_t kMaxQueuedLineCount = 1024;

spdlog::level::level_enum GetLevel(Event::Severity severity) {
  constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  return kLevels[ToNumber(severity)];
}

}  // namespace

EventLog::EventLog(const std::string& node_name)
    : writer_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1)),
      logger_(std::make_shared<spdlog::async_logger>(
          node_name, std::make_shared<spdlog::sinks::stderr_sink_st>(), writer_,
          spdlog::async_overflow_policy::overrun_oldest)) {
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n %v", spdlog::pattern_time_type::utc);
}

void EventLog::SetMinimumSeverity(Event::Severity severity) {
  logger_->set_level(GetLevel(severity));
}

void EventLog::ReportEvent(Event event) {
  // A message may quote input, which must not forge a line or control a terminal.
  std::replace_if(event.message.begin(), event.message.end(), absl::ascii_iscntrl, ' ');
  logger_->log(GetLevel(event.severity), "{}: {}", event.name, event.message);
  const std::lock_guard lock(mutex_);
  if (recent_events_.size() == kMaxRecentEventCount) recent_events_.pop_front();
  recent_events_.push_back({std::chrono::system_clock::now(), std::move(event)});
}

std::vector<LoggedEvent> EventLog::GetRecentEvents() const {
  const std::lock_guard lock(mutex_);
  return {recent_events_.begin(), recent_events_.end()};
}

}  // namespace shardnat::server
