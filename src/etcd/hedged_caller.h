#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "etcd/http_loop.h"

namespace shardnat::etcd {

// Sends a request to the member that answered last, and repeats it on the other members while no
// answer arrives. A dead member, or a request forwarded to a dead leader, thus costs one hedge
// delay rather than the whole timeout. Any number of the attempts may be executed, so a request
// must be cheap and idempotent.
//
// A timeout tells a dead member from a working one only if it exceeds etcd's latency. So a slow
// call starts a measurement of that latency, which extends all timeouts and is repeated until etcd
// is fast again or silent.
//
// Use only on the loop's thread, except for ExtendTimeout().
class HedgedCaller {
 public:
  struct Response {
    std::string body;
    size_t member_index = 0;
    Duration latency{};  // Of the attempt that was answered.
  };
  using Callback = std::function<void(absl::StatusOr<Response>)>;

  static constexpr Duration kHedgeDelay = 200ms;

  explicit HedgedCaller(HttpLoop& loop) : loop_(loop) {}

  // Calls `callback` exactly once, at the latest after `timeout`. The delay between attempts starts
  // at `hedge_delay`, and doubles up to kHedgeDelay or a fraction of a longer `timeout`.
  void StartCall(std::string_view path, std::string body, Duration timeout, Callback callback,
                 Duration hedge_delay = kHedgeDelay);

  // Returns what `timeout`, which suits one request to a fast etcd, must be at its current latency.
  Duration ExtendTimeout(Duration timeout) const;

 private:
  struct Call;

  void StartAttempt(const std::shared_ptr<Call>& call);
  void ScheduleHedge(const std::shared_ptr<Call>& call, Duration delay);
  void FinishCall(Call& call, absl::StatusOr<Response> response);
  void MeasureLatency();

  HttpLoop& loop_;
  std::atomic<Duration> latency_{};  // 0 unless etcd is slow.
  bool is_measuring_ = false;
  size_t preferred_member_index_ = 0;
};

}  // namespace shardnat::etcd
