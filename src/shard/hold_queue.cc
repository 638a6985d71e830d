#include "shard/hold_queue.h"

namespace shardnat::shard {

bool HoldQueue::InsertInput(std::deque<Entry>& entries, Time arrival_time, const SliceInput& input,
                            Account account) {
  const size_t byte_count = StoredInput::GetByteCount(input);
  const auto held = byte_counts_.find(account);
  const size_t held_byte_count = held == byte_counts_.end() ? 0 : held->second;
  if (held_byte_count + 2 * byte_count > free_byte_count_) return false;
  byte_counts_[account] += byte_count;
  free_byte_count_ -= byte_count;
  arrival_times_.AddPacket(input.header.history);
  entries.push_back({StoredInput(input), arrival_time, account});
  return true;
}

void HoldQueue::RemoveOldest() {
  const Entry& entry = GetOldest();
  const size_t byte_count = StoredInput::GetByteCount(entry.input.GetView());
  if ((byte_counts_[entry.account] -= byte_count) == 0) byte_counts_.erase(entry.account);
  free_byte_count_ += byte_count;
  arrival_times_.RemovePacket(entry.input.GetView().header.history);
  (returned_.empty() ? appended_ : returned_).pop_front();
}

}  // namespace shardnat::shard
