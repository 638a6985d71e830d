#include "nat/paced_queue.h"

#include <algorithm>
#include <array>

namespace shardnat::nat {
namespace {

constexpr Duration kStepInterval = 5ms;
constexpr size_t kStepsPerTable = 20s / kStepInterval;
constexpr size_t kMinStepSize = 4;
constexpr size_t kMaxStepSize = 1024;

}  // namespace

Time PacedQueue::TakeSessions(Time now, absl::FunctionRef<void(Session&)> visit) {
  if (!ids_.IsEmpty() && now >= next_step_time_) {
    next_step_time_ = GetNextMultiple(now, kStepInterval);
    const size_t count = 1 + store_.GetIdLimit() / kStepsPerTable;
    std::array<SessionId, kMaxStepSize> buffer;
    for (const SessionId id :
         ids_.TakeIds(std::span(buffer).first(std::clamp(count, kMinStepSize, kMaxStepSize)))) {
      Session& session = *store_.GetSession(id);
      if (session.CanTranslate()) visit(session);
    }
  }
  return ids_.IsEmpty() ? kNever : next_step_time_;
}

}  // namespace shardnat::nat
