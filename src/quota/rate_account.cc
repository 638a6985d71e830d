#include "quota/rate_account.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace shardnat::quota {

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
  return {tenant_, std::exchange(token_count_, 0)};
}

void RateAccount::HandleBalance(Time now, const RateBalance& balance) {
  const Duration delay = balance.refill_delay_us * 1us;
  const uint32_t denied_count =
      std::min<int64_t>(requested_count_, local_bucket_.GetDeficit(delay));
  token_count_ += std::exchange(requested_count_, 0) - denied_count;
  // The ledger may know another rate than this slice, so its answer leaves no debt.
  local_bucket_.RaiseRefillDelay(now, std::min(delay, RateLimiter::kBurstDuration));
}

void RateAccount::HandleTimeout(Time now, uint32_t waiting_count) {
  token_count_ += std::exchange(requested_count_, 0);
  token_count_ +=
      local_bucket_.TakeAvailableTokens(now, waiting_count - std::min(waiting_count, token_count_));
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
