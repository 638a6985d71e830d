#include "router/hold_queue.h"

namespace shardnat::router {

bool HoldQueue::HoldFrame(Time now, const wire::Frame& frame, uint64_t destination,
                          uint64_t account) {
  const size_t size = sizeof(HeldFrame) + frame.body.size();
  const auto entry = byte_counts_.find(account);
  if ((entry == byte_counts_.end() ? 0 : entry->second) + 2 * size > free_byte_count_) return false;
  byte_counts_[account] += size;
  free_byte_count_ -= size;
  queues_[{frame.type, destination}].push_back(
      {{frame.body.begin(), frame.body.end()}, now, account, frame.pass_count});
  return true;
}

void HoldQueue::RetryFrames(Time now, absl::FunctionRef<bool(const wire::Frame&)> try_forward,
                            absl::FunctionRef<void(const wire::Frame&)> expire) {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    std::deque<HeldFrame>& queue = entry->second;
    for (; !queue.empty(); queue.pop_front()) {
      HeldFrame& held = queue.front();
      const wire::Frame frame{entry->first.first, held.pass_count, held.body};
      if (now - held.arrival >= max_age_) {
        expire(frame);
      } else if (!try_forward(frame)) {
        break;
      }
      ReleaseBytes(held);
    }
    entry = queue.empty() ? queues_.erase(entry) : std::next(entry);
  }
}

void HoldQueue::ReleaseBytes(const HeldFrame& held) {
  const size_t size = sizeof(HeldFrame) + held.body.size();
  free_byte_count_ += size;
  if ((byte_counts_[held.account] -= size) == 0) byte_counts_.erase(held.account);
}

}  // namespace shardnat::router
