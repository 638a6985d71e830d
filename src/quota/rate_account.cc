#include "quota/rate_account.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace shardnat::quota {
namespace {

constexpr double kAveragingSeconds = 2;

}  // namespace

double RateAccount::GetRecentRate(Time now) const {
  if (recent_rate_ == 0) return 0;
  return recent_rate_ * std::exp(-ToSeconds(now - recent_rate_time_) / kAveragingSeconds);
}

void RateAccount::AddTokens(Time now, uint32_t count) {
  token_count_ += count;
  recent_rate_ = GetRecentRate(now) + count / kAveragingSeconds;
  recent_rate_time_ = now;
}

void RateAccount::UseToken() {
  token_count_ -= std::min(token_count_, 1U);
  ++used_count_;
}

RateRequest RateAccount::StartRequest(Time now, uint32_t waiting_count) {
  if (HasToken() || IsAwaitingBalance() || waiting_count == 0) return {tenant_, 0};
  // A waiting flow may be refused for another reason, and another slice would lack its token. So a
  // request grows only with the use of the previous one.
  const uint32_t max_count = std::max(1U, 2 * std::exchange(used_count_, 0));
  requested_count_ = local_bucket_.TakeAvailableTokens(now, std::min(waiting_count, max_count));
  request_time_ = now;
  return {tenant_, requested_count_};
}

RateRefund RateAccount::StartRefund(uint32_t waiting_count) {
  if (waiting_count > 0) return {tenant_, 0};
  local_bucket_.ReturnTokens(token_count_);
  recent_rate_ = std::max(0.0, recent_rate_ - token_count_ / kAveragingSeconds);
  return {tenant_, std::exchange(token_count_, 0)};
}

void RateAccount::HandleBalance(Time now, const RateBalance& balance) {
  const Duration delay = balance.refill_delay_us * 1us;
  const uint32_t denied_count =
      std::min<int64_t>(requested_count_, local_bucket_.GetDeficit(delay));
  AddTokens(now, std::exchange(requested_count_, 0) - denied_count);
  share_.reset();
  // The ledger may know another rate than this slice, so its answer leaves no debt.
  local_bucket_.RaiseRefillDelay(now, std::min(delay, RateLimiter::kBurstDuration));
}

void RateAccount::HandleTimeout(Time now, uint32_t waiting_count, size_t slice_count) {
  local_bucket_.ReturnTokens(std::exchange(requested_count_, 0));
  if (!share_) {
    // Other slices use the whole rate if the ledger's bucket was empty.
    const double fill_level =
        1 - ToSeconds(local_bucket_.GetRefillDelay(now)) / ToSeconds(RateLimiter::kBurstDuration);
    const double equal_part = fill_level * flows_per_second_ / slice_count;
    share_ = {std::max(GetRecentRate(request_time_), equal_part), 0, request_time_};
  }
  auto& [rate, accrued_count, time] = *share_;
  const double max_count = std::max(1.0, rate * ToSeconds(RateLimiter::kBurstDuration));
  accrued_count =
      std::min(max_count, accrued_count + rate * ToSeconds(now - std::exchange(time, now)));
  const uint32_t needed_count = waiting_count - std::min(waiting_count, token_count_);
  const uint32_t count = local_bucket_.TakeAvailableTokens(
      now, static_cast<uint32_t>(std::min<double>(needed_count, accrued_count)));
  accrued_count -= count;
  AddTokens(now, count);
}

RateBalance AnswerRateRequest(Time now, const RateRequest& request, RateLimiter& bucket) {
  RateLimiter indebted_bucket = bucket;
  indebted_bucket.TakeTokens(now, request.token_count);
  bucket.TakeAvailableTokens(now, request.token_count);
  const auto delay =
      std::chrono::ceil<std::chrono::microseconds>(indebted_bucket.GetRefillDelay(now));
  return {request.tenant, static_cast<uint32_t>(std::min<int64_t>(
                              delay.count(), std::numeric_limits<uint32_t>::max()))};
}

}  // namespace shardnat::quota
