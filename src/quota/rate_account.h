#pragma once

#include <cstdint>
#include <optional>

#include "base/rate_limiter.h"
#include "quota/messages.h"

namespace shardnat::quota {

// One slice's use of one tenant's new-flow rate. The tokens are in the ledger's bucket, and the
// slice asks for them while first packets wait. It returns those that it has not used.
//
// A local copy of the bucket refuses flows without a message.
//
// While the ledger is silent, the slice issues tokens at its last share of the rate: what it has
// used recently, or an equal part of the unused rate if that is more. Further packets keep waiting.
class RateAccount {
 public:
  RateAccount(TenantId tenant, uint64_t flows_per_second)
      : tenant_(tenant), flows_per_second_(flows_per_second), local_bucket_(flows_per_second) {}

  bool HasToken() const { return token_count_ > 0; }
  // Whether the slice neither has a token nor can expect one.
  bool IsExhausted(Time now) const {
    return !HasToken() && !IsAwaitingBalance() && !local_bucket_.HasToken(now);
  }
  bool IsAwaitingBalance() const { return requested_count_ > 0; }
  Time GetRequestTime() const { return request_time_; }
  // When the ledger's bucket is full again, as far as this slice knows.
  Time GetBucketFullTime(Time now) const { return now + local_bucket_.GetRefillDelay(now); }

  void UseToken();
  // These two return an entry with a count of 0 if none is due for `waiting_count` first packets.
  RateRequest StartRequest(Time now, uint32_t waiting_count);
  RateRefund StartRefund(uint32_t waiting_count);

  void HandleBalance(Time now, const RateBalance& balance);
  // `slice_count` slices, at least one, share the rate.
  void HandleTimeout(Time now, uint32_t waiting_count, size_t slice_count);

 private:
  struct Share {
    double tokens_per_second = 0;
    double token_count = 0;  // Accrued until `time`, and not yet issued.
    Time time;
  };

  double GetRecentRate(Time now) const;
  void AddTokens(Time now, uint32_t count);

  TenantId tenant_;
  uint64_t flows_per_second_;
  RateLimiter local_bucket_;
  uint32_t token_count_ = 0;
  uint32_t requested_count_ = 0;
  uint32_t used_count_ = 0;  // Since the last request.
  Time request_time_;
  double recent_rate_ = 0;  // A moving average of the tokens per second, at `recent_rate_time_`.
  Time recent_rate_time_;
  std::optional<Share> share_;  // From a timeout until the next answer.
};

// Takes from the ledger's `bucket` as many of the requested tokens as it has.
RateBalance AnswerRateRequest(Time now, const RateRequest& request, RateLimiter& bucket);

}  // namespace shardnat::quota
