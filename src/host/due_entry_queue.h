#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "host/datapath/tables.h"

namespace shardnat::host {

// The flow entries that await a check. Each FlowShare has a queue, and the queues take turns, so
// one VM's backlog delays no other VM.
class DueEntryQueue {
 public:
  bool IsEmpty() const { return queues_.empty(); }

  // An entry that is already queued keeps its position, unless another share has reused `index`.
  void PushEntry(uint32_t share_index, FlowIndex index) {
    if (index >= queued_shares_.size()) queued_shares_.resize(index + 1, kNotQueued);
    if (queued_shares_[index] == share_index) return;
    queued_shares_[index] = share_index;
    queues_[share_index].push_back(index);
  }

  // The queue must not be empty. Returns kNoFlow if the next entry has moved to another share.
  FlowIndex PopEntry() {
    auto queue = queues_.upper_bound(last_share_index_);
    if (queue == queues_.end()) queue = queues_.begin();
    last_share_index_ = queue->first;
    const FlowIndex index = queue->second.front();
    queue->second.pop_front();
    if (queue->second.empty()) queues_.erase(queue);
    if (queued_shares_[index] != last_share_index_) return kNoFlow;
    queued_shares_[index] = kNotQueued;
    return index;
  }

 private:
  static constexpr uint32_t kNotQueued = UINT32_MAX;

  std::map<uint32_t, std::deque<FlowIndex>> queues_;  // By share index. None is empty.
  std::deque<uint32_t> queued_shares_;                // By entry.
  uint32_t last_share_index_ = 0;
};

}  // namespace shardnat::host
