#include "shard/credit_issuer.h"

#include <algorithm>

namespace shardnat::shard {
namespace {

using fastpath::AdmissionCredits;

constexpr size_t kBatchSize = 32;
// While other input remains. It keeps one tenant's flood of other packets from ending admission.
constexpr size_t kMinBatchSize = 8;
// Queueing or discarding a packet costs a small part of its admission.
constexpr size_t kMaxReadCount = 512;
constexpr size_t kMaxDiscardsPerBatch = 512;
constexpr size_t kMaxQueuedByteCount = 8 << 20;

// The credits last this long during an overload.
constexpr Duration kOverloadQueueTime = 100ms;
// Between these two waits, the credits that a tenant may hold without a refusal fall to none.
constexpr Duration kMinRevocationWaitTime = 400ms;
constexpr Duration kMaxWaitTime = 700ms;

constexpr Duration kMaxSampleDuration = 400ms;
constexpr Duration kCollectionInterval = 10ms;
constexpr Duration kMaxRefusalGap = 1s;

}  // namespace

size_t CreditIssuer::GetReadLimit() const {
  return queue_.GetByteCount() < kMaxQueuedByteCount ? kMaxReadCount : 0;
}

std::span<const CreditIssuer::Packet* const> CreditIssuer::TakeBatch(Time now,
                                                                     InputState input_state) {
  queue_.ReleasePackets();
  batch_.clear();
  const size_t max_count = throttle_.GetAllowedCount(
      now, input_state == InputState::kDrained ? kBatchSize : kMinBatchSize);
  if (max_count == 0) return batch_;
  size_t count = 0;
  size_t discarded_count = 0;
  while (count < max_count && discarded_count < kMaxDiscardsPerBatch && !queue_.IsEmpty()) {
    const Packet& packet = queue_.TakePacket();
    entry_.credits.ReturnCredit(packet.tenant);
    const bool is_late = now - packet.arrival_time > kMinRevocationWaitTime;
    is_overloaded_ |= is_late;
    if (packet.datagram.empty()) {
      if (is_late) queue_.RepeatTurn();
      ++(is_late ? discarded_count : count);
      continue;
    }
    // Only a stopped worker lets a packet expire. The caller drops it, and it is no overload.
    const bool is_expired = now - packet.arrival_time >= max_packet_age_;
    const bool is_revoked = !is_expired && IsRevoked(packet.tenant, now - packet.arrival_time);
    if (is_revoked) {
      CountRefusals(packet.tenant, 1);
    } else {
      batch_.push_back(&packet);
    }
    // If expired packets filled the batches, the packets that take their credits would expire too.
    if (is_expired || is_revoked) {
      queue_.RepeatTurn();
      ++discarded_count;
    } else {
      ++count;
    }
  }
  throttle_.RecordPackets(now, count);
  if (count == max_count || discarded_count > 0) {
    UpdateLimit(now, count, discarded_count);
  } else if (queue_.IsEmpty()) {
    sample_start_time_ = kNever;
    if (std::exchange(is_overloaded_, false)) entry_.credits.SetLimit(AdmissionCredits::kMaxLimit);
  }
  return batch_;
}

void CreditIssuer::UpdateLimit(Time now, size_t batch_size, size_t discarded_count) {
  if (sample_start_time_ == kNever) {
    sample_start_time_ = now;
    sample_count_ = 0;
  }
  const Duration sample_duration = now - sample_start_time_;
  if (is_overloaded_ && sample_duration >= kOverloadQueueTime) {
    const int64_t target =
        kOverloadQueueTime * static_cast<int64_t>(sample_count_) / sample_duration;
    // The limit falls more slowly than the queue can, or leaves an eighth of the queue's length
    // free, so that no tenant finds all credits taken.
    AdmissionCredits& credits = entry_.credits;
    const auto max_decrease = static_cast<int64_t>(batch_size / 2 + discarded_count);
    const int64_t minimum =
        std::min(credits.GetLimit() - max_decrease, int64_t{credits.GetTakenCount()} * 9 / 8);
    credits.SetLimit(std::min<int64_t>(std::max(target, minimum), AdmissionCredits::kMaxLimit));
  }
  if (sample_duration > kMaxSampleDuration) {
    sample_start_time_ += sample_duration / 2;
    sample_count_ /= 2;
  }
  sample_count_ += batch_size;
}

bool CreditIssuer::IsRevoked(TenantId tenant, Duration wait_time) {
  return wait_time > kMinRevocationWaitTime &&
         entry_.credits.GetHeldCount(tenant) >= AdmissionCredits::kMinTenantShare *
                                                    (kMaxWaitTime - wait_time) /
                                                    (kMaxWaitTime - kMinRevocationWaitTime);
}

bool CreditIssuer::TryBorrowCredit(Time now, TenantId tenant) {
  if (!entry_.credits.TryTakeCredit(tenant)) {
    CountRefusals(tenant, 1);
    return false;
  }
  queue_.PushPacket(tenant, now, {});
  return true;
}

void CreditIssuer::CountRefusals(TenantId tenant, uint64_t count) {
  refusal_counts_[tenant] += count;
  total_refusal_count_ += count;
}

void CreditIssuer::Poll(Time now) {
  if (now < next_collection_time_) return;
  next_collection_time_ = now + kCollectionInterval;
  entry_.refusals.TakeRefusals(
      [&](TenantId tenant, uint32_t count) { CountRefusals(tenant, count); });
  if (std::exchange(polled_refusal_count_, total_refusal_count_) == total_refusal_count_) return;
  if (now >= overload_end_time_) overload_start_time_ = now;
  overload_end_time_ = now + kMaxRefusalGap;
}

Duration CreditIssuer::GetOverloadDuration(Time now) const {
  return now < overload_end_time_ ? now - overload_start_time_ : 0s;
}

}  // namespace shardnat::shard
