#pragma once

#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "fabric/account.h"
#include "fabric/tables.h"

namespace shardnat::fabric {

struct HeldDatagram {
  Time origin_time;  // When its age was 0.
  tunnel::HopHeader hop;
  NextHopIndex previous_next_hop = 0;  // Only of a copy that this router replays.
  std::vector<uint8_t> body;
};

// Datagrams that wait for a next hop, until they are `max_age` old.
class HoldQueue {
 public:
  // Gets a datagram whose HopHeader has its current age. Returns false if it has to wait.
  using Sender = absl::FunctionRef<bool(const HeldDatagram&)>;

  HoldQueue(size_t max_byte_count, Duration max_age)
      : max_byte_count_(max_byte_count), max_age_(max_age) {}

  // Returns false if its Account holds over 8 times the bytes that remain free, or the queue is
  // full.
  bool TryAdd(HeldDatagram datagram);
  // Makes every waiting datagram due again.
  void HandleRouteChange();
  // Offers a bounded number of the due datagrams to `try_send`, oldest first. Returns the time of
  // the next call.
  Time SendDueDatagrams(Time now, Sender try_send);

  uint64_t GetExpiredCount() const { return expired_count_; }

 private:
  static size_t GetByteCount(const HeldDatagram& datagram) {
    return sizeof(datagram) + datagram.body.size();
  }

  static uint64_t GetAccountKey(const HeldDatagram& datagram) {
    const uint8_t* body = datagram.body.data();
    return IdentifyAccount(datagram.hop.type, body, body + datagram.body.size()).GetKey();
  }
  void DischargeDatagram(const HeldDatagram& datagram);

  const size_t max_byte_count_;
  const Duration max_age_;
  std::deque<HeldDatagram> waiting_datagrams_;  // Offered since the last route change.
  std::deque<HeldDatagram> due_datagrams_;      // All added after those.
  size_t byte_count_ = 0;
  absl::flat_hash_map<uint64_t, size_t> account_byte_counts_;  // None is 0.
  uint64_t expired_count_ = 0;
};

}  // namespace shardnat::fabric
