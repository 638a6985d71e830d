#include "nat/paced_queue.h"

#include <algorithm>
#include <array>

namespace shardnat::nat {
namespace {

constexpr Duration kStepInterval = 5ms;
constexpr size_t kStepsPerTable = 20s / kStepInterval;
constexpr size_t kStepsPerBacklog = 1s / kStepInterval;
constexpr size_t kMinStepSize = 4;
constexpr size_t kMaxStepSize = 1024;

}  // namespace

Time PacedQueue::TakeSessions(Time now, absl::FunctionRef<void(Session&)> visit) {
  if (!ids_.IsEmpty() && now >= next_step_time_) {
    next_step_time_ = GetNextMultiple(now, kStepInterval);
    max_backlog_size_ = std::max(max_backlog_size_, ids_.GetSize());
    const size_t count = 1 + (pacing_ == Pacing::kByBacklog ? max_backlog_size_ / kStepsPerBacklog
                                                            : store_.GetIdLimit() / kStepsPerTable);
    std::array<SessionId, kMaxStepSize> buffer;
    for (const SessionId id :
         ids_.TakeIds(std::span(buffer).first(std::clamp(count, kMinStepSize, kMaxStepSize)))) {
      Session& session = *store_.GetSession(id);
      if (session.status == SessionStatus::kLive) visit(session);
    }
  }
  if (!ids_.IsEmpty()) return next_step_time_;
  max_backlog_size_ = 0;
  return kNever;
}

}  // namespace shardnat::nat
