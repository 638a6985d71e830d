#include "fabric/hold_queue.h"

#include <algorithm>
#include <iterator>

namespace shardnat::fabric {
namespace {

// Probes and heartbeats get their turn between two batches.
constexpr int kBatchSize = 128;

}  // namespace

bool HoldQueue::TryAdd(HeldDatagram datagram) {
  if (byte_count_ + GetByteCount(datagram) > max_byte_count_) return false;
  byte_count_ += GetByteCount(datagram);
  due_datagrams_.push_back(std::move(datagram));
  return true;
}

void HoldQueue::HandleRouteChange() {
  due_datagrams_.insert(due_datagrams_.begin(), std::make_move_iterator(waiting_datagrams_.begin()),
                        std::make_move_iterator(waiting_datagrams_.end()));
  waiting_datagrams_.clear();
}

Time HoldQueue::SendDueDatagrams(Time now, Sender try_send) {
  const auto has_expired = [&](const HeldDatagram& datagram) {
    return now >= datagram.origin_time + max_age_;
  };
  for (int count = 0; count < kBatchSize && !due_datagrams_.empty(); ++count) {
    HeldDatagram& datagram = due_datagrams_.front();
    // Another CPU may have read its clock after `now`.
    datagram.hop.age_us = std::max(now - datagram.origin_time, Duration(0)) / 1us;
    expired_count_ += has_expired(datagram);
    if (has_expired(datagram) || try_send(datagram)) {
      byte_count_ -= GetByteCount(datagram);
    } else {
      waiting_datagrams_.push_back(std::move(datagram));
    }
    due_datagrams_.pop_front();
  }
  while (!waiting_datagrams_.empty() && has_expired(waiting_datagrams_.front())) {
    ++expired_count_;
    byte_count_ -= GetByteCount(waiting_datagrams_.front());
    waiting_datagrams_.pop_front();
  }
  if (!due_datagrams_.empty()) return now;
  return waiting_datagrams_.empty() ? kNever : waiting_datagrams_.front().origin_time + max_age_;
}

}  // namespace shardnat::fabric
