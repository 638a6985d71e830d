#pragma once

#include <functional>
#include <memory>

#include "etcd/http_loop.h"

namespace shardnat::etcd {

// Sends a request to the member that answered last, and repeats it on the other members while no
// answer arrives. A dead member, or a request forwarded to a dead leader, thus costs one hedge
// delay rather than the whole timeout. Any number of the attempts may be executed, so a request
// must be cheap and idempotent. Use only on the loop's thread.
class HedgedCaller {
 public:
  struct Response {
    std::string body;
    size_t member_index = 0;
  };
  using Callback = std::function<void(absl::StatusOr<Response>)>;

  static constexpr Duration kMaxHedgeDelay = 200ms;

  explicit HedgedCaller(HttpLoop& loop) : loop_(loop) {}

  // Calls `callback` exactly once, at the latest after `timeout`. The delay between attempts starts
  // at `hedge_delay` and doubles up to kMaxHedgeDelay.
  void StartCall(std::string_view path, std::string body, Duration timeout, Callback callback,
                 Duration hedge_delay = kMaxHedgeDelay);

 private:
  struct Call;

  void StartAttempt(const std::shared_ptr<Call>& call);
  void ScheduleHedge(const std::shared_ptr<Call>& call, Duration delay);
  void FinishCall(Call& call, absl::StatusOr<Response> response);

  HttpLoop& loop_;
  size_t preferred_member_index_ = 0;
};

}  // namespace shardnat::etcd
