#pragma once

#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/node_core.h"
#include "fastpath/admission_credits.h"
#include "shard/admission_throttle.h"
#include "shard/first_packet_queue.h"

namespace shardnat::shard {

// The worker's end of its fastpath::AdmissionCredits. Each iteration takes first packets last, and
// only a few unless all other input is drained. The rate at which they leave their queue is
// therefore what the other work leaves, and during an overload the worker issues the credits that
// it can redeem at that rate within a fixed time. See journal/admission-credits.md.
class CreditIssuer {
 public:
  using RefusalCounts = absl::flat_hash_map<TenantId, uint64_t>;
  using Packet = FirstPacketQueue::Packet;

  // `entry` must outlive the object.
  CreditIssuer(fastpath::AdmissionEntry& entry, Duration max_packet_age)
      : entry_(entry), max_packet_age_(max_packet_age) {}

  // How many packets this iteration may pass to QueuePacket().
  size_t GetReadLimit() const;
  // For a packet to which the fast path has given a credit.
  void QueuePacket(TenantId tenant, Time arrival_time, Bytes datagram) {
    queue_.PushPacket(tenant, arrival_time, datagram);
  }
  // Call it in each iteration, after the other input. Returns the packets that the caller must
  // process, which are valid until the next call, and frees their credits.
  std::span<const Packet* const> TakeBatch(Time now, InputState input_state);
  const FirstPacketQueue& queue() const { return queue_; }
  // Whether TakeBatch() would take a packet.
  bool HasDuePacket(Time now) const {
    return !queue_.IsEmpty() && throttle_.GetAllowedCount(now, 1) > 0;
  }
  AdmissionThrottle& throttle() { return throttle_; }
  // For a packet that only the worker could recognize as a first packet. It is processed at once,
  // but holds its credit until a batch has room for it. Counts a refusal if it returns false.
  bool TryBorrowCredit(Time now, TenantId tenant);

  // Collects the fast path's refusals if that is due.
  void Poll(Time now);
  const RefusalCounts& refusal_counts() const { return refusal_counts_; }
  uint64_t total_refusal_count() const { return total_refusal_count_; }
  // For how long there have been refusals with no break of a second, or 0.
  Duration GetOverloadDuration(Time now) const;

 private:
  // A long `wait_time` shows that the worker has slowed down since it issued the packet's credit.
  // It then refuses the tenants that hold the most, so that it commits no flow too late.
  bool IsRevoked(TenantId tenant, Duration wait_time);
  void UpdateLimit(Time now, size_t batch_size, size_t discarded_count);
  void CountRefusals(TenantId tenant, uint64_t count);

  fastpath::AdmissionEntry& entry_;
  const Duration max_packet_age_;
  FirstPacketQueue queue_;  // A borrowed credit has an empty datagram.
  std::vector<const Packet*> batch_;
  AdmissionThrottle throttle_;

  // A packet has waited too long since the queue was last empty. The rate of a backlog's start is
  // no evidence: other work often slows a worker down for a fraction of a second.
  bool is_overloaded_ = false;
  // All batches since `sample_start_time_` have been full, and have had `sample_count_` packets.
  Time sample_start_time_ = kNever;
  size_t sample_count_ = 0;

  RefusalCounts refusal_counts_;
  uint64_t total_refusal_count_ = 0;
  uint64_t polled_refusal_count_ = 0;
  Time next_collection_time_ = Time::min();
  Time overload_start_time_;
  Time overload_end_time_ = Time::min();
};

}  // namespace shardnat::shard
