#include "etcd/hedged_caller.h"

#include <vector>

#include "etcd/messages.h"

namespace shardnat::etcd {
namespace {

// A lower latency fits into every timeout.
constexpr Duration kSlowLatency = 250ms;
// etcd itself abandons a request after 7 s.
constexpr Duration kMeasurementTimeout = 10s;
// A request waits for up to three disk writes, and the measured one may have waited for one.
constexpr int kLatencyMargin = 3;
// Bounds the connections of a call, and the load that it adds to a slow etcd.
constexpr int kHedgesPerTimeout = 5;

}  // namespace

struct HedgedCaller::Call {
  std::string_view path;
  std::string body;
  Time deadline;
  Duration max_hedge_delay;
  Callback callback;  // Empty once the call has finished.
  size_t first_member_index = 0;
  std::vector<HttpLoop::TransferId> attempts;
  size_t failure_count = 0;
};

void HedgedCaller::StartCall(std::string_view path, std::string body, Duration timeout,
                             Callback callback, Duration hedge_delay) {
  const auto call = std::make_shared<Call>(Call{path, std::move(body), Time::clock::now() + timeout,
                                                std::max(kHedgeDelay, timeout / kHedgesPerTimeout),
                                                std::move(callback), preferred_member_index_});
  StartAttempt(call);
  if (loop_.GetMemberCount() > 1) ScheduleHedge(call, hedge_delay);
  loop_.ScheduleTask(kSlowLatency, [this, call] {
    if (call->callback) MeasureLatency();
  });
}

Duration HedgedCaller::ExtendTimeout(Duration timeout) const {
  return timeout + kLatencyMargin * latency_.load();
}

// A write, because a read waits for the disk only while it follows one.
void HedgedCaller::MeasureLatency() {
  if (std::exchange(is_measuring_, true)) return;
  StartCall(kTransactionPath, EncodeWriteProbe(), kMeasurementTimeout,
            [this](const absl::StatusOr<Response>& response) {
              const bool is_slow = response.ok() && response->latency >= kSlowLatency;
              latency_ = is_slow ? response->latency : Duration();
              is_measuring_ = false;
              if (is_slow) MeasureLatency();
            });
}

void HedgedCaller::StartAttempt(const std::shared_ptr<Call>& call) {
  const size_t member_index = call->first_member_index + call->attempts.size();
  const Time start_time = Time::clock::now();
  const auto on_completion = [this, call, member_index,
                              start_time](absl::StatusOr<std::string> body) {
    if (body.ok()) {
      preferred_member_index_ = member_index;
      FinishCall(*call, Response{*std::move(body), member_index, Time::clock::now() - start_time});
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
                           .timeout = std::max<Duration>(call->deadline - start_time, 1ms),
                           .on_completion = on_completion}));
}

void HedgedCaller::ScheduleHedge(const std::shared_ptr<Call>& call, Duration delay) {
  loop_.ScheduleTask(delay, [this, call, delay] {
    if (!call->callback || Time::clock::now() >= call->deadline) return;
    StartAttempt(call);
    ScheduleHedge(call, std::min(2 * delay, call->max_hedge_delay));
  });
}

void HedgedCaller::FinishCall(Call& call, absl::StatusOr<Response> response) {
  for (const HttpLoop::TransferId attempt : call.attempts) loop_.CancelTransfer(attempt);
  std::exchange(call.callback, nullptr)(std::move(response));
}

}  // namespace shardnat::etcd
