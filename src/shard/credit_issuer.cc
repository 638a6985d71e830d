#include "shard/credit_issuer.h"

#include <algorithm>

namespace shardnat::shard {
namespace {

using fastpath::AdmissionCredits;

constexpr size_t kBatchSize = 32;
// While other input remains. It keeps one tenant's flood of other packets from ending admission.
constexpr size_t kMinBatchSize = 4;

// The credits last for the first of these during a burst, and then for the second.
constexpr Duration kBurstQueueTime = 300ms;
constexpr Duration kSustainedQueueTime = 100ms;
constexpr Duration kMaxBurstDuration = 1s;
// Between these two waits, the credits that a tenant may hold without a refusal fall to none.
constexpr Duration kMinRevocationWaitTime = 400ms;
constexpr Duration kMaxWaitTime = 700ms;
constexpr size_t kMaxRevocationsPerBatch = 1024;

constexpr Duration kMinSampleDuration = 20ms;
constexpr Duration kMaxSampleDuration = 400ms;
constexpr Duration kCollectionInterval = 10ms;
constexpr Duration kMaxRefusalGap = 1s;

}  // namespace

bool CreditIssuer::ReadBatch(Time now, InputState input_state, Reader read) {
  const size_t max_count = input_state == InputState::kDrained ? kBatchSize : kMinBatchSize;
  size_t count = RepayCredits(max_count / 2);
  // A revocation costs little, so it does not count against the batch.
  revoked_count_ = 0;
  for (size_t requested_count = max_count - count; requested_count > 0;) {
    const size_t previous_revoked_count = revoked_count_;
    const size_t read_count = read(requested_count);
    count += read_count - (revoked_count_ - previous_revoked_count);
    if (read_count < requested_count) break;
    if (revoked_count_ >= kMaxRevocationsPerBatch) return true;
    requested_count = max_count - count;
  }
  count += RepayCredits(max_count - count);
  if (count == max_count) {
    UpdateLimit(now, count);
    return true;
  }
  if (std::exchange(backlog_start_time_, kNever) != kNever) {
    entry_.credits.SetLimit(AdmissionCredits::kMaxLimit);
  }
  return false;
}

size_t CreditIssuer::RepayCredits(size_t max_count) {
  size_t count = 0;
  for (; count < max_count && !borrowers_.empty(); ++count) {
    entry_.credits.ReturnCredit(borrowers_.front());
    borrowers_.pop_front();
  }
  return count;
}

void CreditIssuer::UpdateLimit(Time now, size_t batch_size) {
  if (backlog_start_time_ == kNever) {
    backlog_start_time_ = sample_start_time_ = now;
    sample_count_ = 0;
  }
  const Duration sample_duration = now - sample_start_time_;
  if (sample_duration >= kMinSampleDuration) {
    const Duration queue_time =
        now < backlog_start_time_ + kMaxBurstDuration ? kBurstQueueTime : kSustainedQueueTime;
    const int64_t target = queue_time * static_cast<int64_t>(sample_count_) / sample_duration;
    // The limit falls more slowly than the queue can, so that no tenant finds all credits taken.
    AdmissionCredits& credits = entry_.credits;
    const int64_t minimum = std::min(credits.GetLimit() - static_cast<int64_t>(batch_size / 2),
                                     2 * int64_t{credits.GetTakenCount()});
    credits.SetLimit(std::min<int64_t>(std::max(target, minimum), AdmissionCredits::kMaxLimit));
  }
  if (sample_duration > kMaxSampleDuration) {
    sample_start_time_ += sample_duration / 2;
    sample_count_ /= 2;
  }
  sample_count_ += batch_size;
}

bool CreditIssuer::RedeemCredit(TenantId tenant, Duration wait_time) {
  entry_.credits.ReturnCredit(tenant);
  if (wait_time <= kMinRevocationWaitTime ||
      entry_.credits.GetHeldCount(tenant) < AdmissionCredits::kMinTenantShare *
                                                (kMaxWaitTime - wait_time) /
                                                (kMaxWaitTime - kMinRevocationWaitTime)) {
    return true;
  }
  ++revoked_count_;
  CountRefusals(tenant, 1);
  return false;
}

bool CreditIssuer::TryBorrowCredit(TenantId tenant) {
  if (!entry_.credits.TryTakeCredit(tenant)) {
    CountRefusals(tenant, 1);
    return false;
  }
  borrowers_.push_back(tenant);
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
