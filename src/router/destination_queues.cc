#include "router/destination_queues.h"

namespace shardnat::router {

bool DestinationQueues::HoldFrame(Time now, const wire::Frame& frame, uint64_t destination) {
  const auto [entry, is_new] = queues_.try_emplace({frame.type, destination}, buffer_);
  wire::Frame held = frame;
  held.history.first_arrival_time = std::min(frame.history.first_arrival_time, now);
  if (entry->second.AppendFrame(now, held, wire::GetAccount(frame))) return true;
  if (is_new) queues_.erase(entry);
  return false;
}

void DestinationQueues::RetryFrames(Time now,
                                    absl::FunctionRef<bool(const wire::Frame&)> try_forward,
                                    absl::FunctionRef<void(const wire::Frame&)> expire) {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    wire::HoldQueue& queue = entry->second;
    for (; !queue.IsEmpty(); queue.RemoveOldestFrames(1)) {
      if (queue.PeekOldestFrame().history.IsExpired(now, max_age_)) {
        expire(queue.PeekOldestFrame());
      } else if (!try_forward(queue.PeekOldestFrame())) {
        break;
      }
    }
    entry = queue.IsEmpty() ? queues_.erase(entry) : std::next(entry);
  }
}

}  // namespace shardnat::router
