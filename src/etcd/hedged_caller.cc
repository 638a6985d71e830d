#include "etcd/hedged_caller.h"

#include <vector>

namespace shardnat::etcd {

struct HedgedCaller::Call {
  std::string_view path;
  std::string body;
  Time deadline;
  Callback callback;  // Empty once the call has finished.
  size_t first_member_index = 0;
  std::vector<HttpLoop::TransferId> attempts;
  size_t failure_count = 0;
};

void HedgedCaller::StartCall(std::string_view path, std::string body, Duration timeout,
                             Callback callback, Duration hedge_delay) {
  const auto call = std::make_shared<Call>(Call{path, std::move(body), Time::clock::now() + timeout,
                                                std::move(callback), preferred_member_index_});
  StartAttempt(call);
  if (loop_.GetMemberCount() > 1) ScheduleHedge(call, hedge_delay);
}

void HedgedCaller::StartAttempt(const std::shared_ptr<Call>& call) {
  const size_t member_index = call->first_member_index + call->attempts.size();
  const auto on_completion = [this, call, member_index](absl::StatusOr<std::string> body) {
    if (body.ok()) {
      preferred_member_index_ = member_index;
      FinishCall(*call, Response{*std::move(body), member_index});
      return;
    }
    ++call->failure_count;
    if (call->attempts.size() < loop_.GetMemberCount() && Time::clock::now() < call->deadline) {
      StartAttempt(call);
    } else if (call->failure_count == call->attempts.size()) {
      FinishCall(*call, body.status());
    }
  };
  call->attempts.push_back(
      loop_.StartTransfer({.member_index = member_index,
                           .path = call->path,
                           .body = call->body,
                           .timeout = std::max<Duration>(call->deadline - Time::clock::now(), 1ms),
                           .on_completion = on_completion}));
}

void HedgedCaller::ScheduleHedge(const std::shared_ptr<Call>& call, Duration delay) {
  loop_.ScheduleTask(delay, [this, call, delay] {
    if (!call->callback || Time::clock::now() >= call->deadline) return;
    StartAttempt(call);
    ScheduleHedge(call, std::min(2 * delay, kMaxHedgeDelay));
  });
}

void HedgedCaller::FinishCall(Call& call, absl::StatusOr<Response> response) {
  for (const HttpLoop::TransferId attempt : call.attempts) loop_.CancelTransfer(attempt);
  std::exchange(call.callback, nullptr)(std::move(response));
}

}  // namespace shardnat::etcd
