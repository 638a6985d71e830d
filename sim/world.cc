#include "sim/world.h"

namespace shardnat::sim {
namespace {

constexpr size_t kMaxViolationCount = 5;

}  // namespace

void World::ReportViolation(const std::string& description) {
  if (violations_.size() >= kMaxViolationCount) return;
  WriteTrace(TraceLevel::kEvents, "VIOLATION {}", description);
  violations_.push_back(AddTimestamp(description));
}

std::string World::AddTimestamp(const std::string& text) const {
  return FormatTime(now()) + " " + text;
}

std::string FormatTime(Time time) { return fmt::format("{:.6f}", ToSeconds(time - Time())); }

}  // namespace shardnat::sim
