#include "shard/hold_queue.h"

#include <algorithm>

namespace shardnat::shard {

bool HoldQueue::AppendFrame(Time now, const wire::Frame& frame) {
  return InsertFrame(entries_.size(), now, frame);
}

bool HoldQueue::ReturnFrame(Time now, const wire::Frame& frame) {
  if (!InsertFrame(returned_count_, IsEmpty() ? now : GetOldestArrival(), frame)) return false;
  ++returned_count_;
  return true;
}

bool HoldQueue::InsertFrame(size_t index, Time arrival, const wire::Frame& frame) {
  const size_t size = sizeof(Entry) + frame.body.size();
  if (byte_count_ + size > max_byte_count_) return false;
  byte_count_ += size;
  entries_.insert(
      entries_.begin() + index,
      Entry{arrival, frame.type, frame.pass_count, {frame.body.begin(), frame.body.end()}});
  return true;
}

std::vector<wire::Frame> HoldQueue::PeekFrames(Time arrival, size_t max_count) {
  std::vector<wire::Frame> frames;
  for (Entry& entry : entries_) {
    if (entry.arrival > arrival || frames.size() == max_count) break;
    frames.push_back({entry.type, entry.pass_count, entry.body});
  }
  return frames;
}

void HoldQueue::RemoveOldestFrames(size_t count) {
  returned_count_ -= std::min(returned_count_, count);
  for (; count > 0; --count) {
    byte_count_ -= sizeof(Entry) + entries_.front().body.size();
    entries_.pop_front();
  }
}

}  // namespace shardnat::shard
