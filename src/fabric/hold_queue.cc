#include "fabric/hold_queue.h"

#include <algorithm>
#include <iterator>

namespace shardnat::fabric {
namespace {

// Probes and heartbeats get their turn between two batches.
constexpr int kBatchSize = 128;
// The copies of one busy tenant may need most of the queue.
constexpr size_t kMaxAccountToFreeRatio = 8;

}  // namespace

bool HoldQueue::TryAdd(HeldDatagram datagram) {
  const size_t byte_count = GetByteCount(datagram);
  if (byte_count_ + byte_count > max_byte_count_) return false;
  // A new account holds 0 bytes, so it is never refused here.
  size_t& held_count = account_byte_counts_[GetAccountKey(datagram)];
  if (held_count > kMaxAccountToFreeRatio * (max_byte_count_ - byte_count_)) return false;
  held_count += byte_count;
  byte_count_ += byte_count;
  due_datagrams_.push_back(std::move(datagram));
  return true;
}

void HoldQueue::DischargeDatagram(const HeldDatagram& datagram) {
  byte_count_ -= GetByteCount(datagram);
  const auto account = account_byte_counts_.find(GetAccountKey(datagram));
  if ((account->second -= GetByteCount(datagram)) == 0) account_byte_counts_.erase(account);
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
      DischargeDatagram(datagram);
    } else {
      waiting_datagrams_.push_back(std::move(datagram));
    }
    due_datagrams_.pop_front();
  }
  while (!waiting_datagrams_.empty() && has_expired(waiting_datagrams_.front())) {
    ++expired_count_;
    DischargeDatagram(waiting_datagrams_.front());
    waiting_datagrams_.pop_front();
  }
  if (!due_datagrams_.empty()) return now;
  return waiting_datagrams_.empty() ? kNever : waiting_datagrams_.front().origin_time + max_age_;
}

}  // namespace shardnat::fabric
