#include "etcd/client.h"

#include <atomic>
#include <future>
#include <mutex>

#include "absl/strings/match.h"
#include "base/status.h"
#include "etcd/backoff.h"
#include "etcd/listing.h"
#include "etcd/preconnector.h"
#include "etcd/watcher.h"
#include "os/clock.h"
#include "os/polling.h"
#include "store/keys.h"

namespace shardnat::etcd {
namespace {

constexpr Duration kTransactionTimeout = 1s;
// A takeover waits this long for a member that has failed together with the owner.
constexpr Duration kFirstTransactionHedgeDelay = 50ms;
constexpr Duration kRetryDelay = 20ms;
// A healthy etcd 3.4 occasionally answers with HTTP status 500 ("unexpected EOF").
constexpr Duration kReadRetryDuration = 300ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kWatchPollInterval = 2ms;
constexpr Duration kFailureLogInterval = 10s;
constexpr Duration kQuotaProbeInterval = 5s;

using Response = absl::StatusOr<HedgedCaller::Response>;

absl::StatusOr<store::TransactionResult> GetResult(const store::Transaction& transaction,
                                                   const Response& response) {
  RETURN_IF_ERROR(response.status());
  return DecodeTransactionResponse(response->body, transaction.reads);
}

// Like os::RetryWhileUnavailable(), with a growing and random interval.
absl::Status RetryWithBackoff(Duration timeout, const std::function<absl::Status()>& attempt) {
  const Time deadline = Time::clock::now() + timeout;
  Backoff backoff(kRetryDelay, kMaxRetryDelay);
  bool is_retry = false;
  return os::RetryWhileUnavailable(timeout, 0s, [&] {
    if (std::exchange(is_retry, true)) {
      std::this_thread::sleep_until(std::min(Time::clock::now() + backoff.DrawDelay(), deadline));
    }
    return attempt();
  });
}

KeyRange GetKeyRange(ListingScope scope) {
  KeyRange range = MakePrefixRange(store::kKeyPrefix);
  const KeyRange tenants = MakePrefixRange(store::kTenantKeyPrefix);
  if (scope == ListingScope::kWithTenants) range.end = tenants.end;
  if (scope == ListingScope::kWithoutTenants) range.end = tenants.start;
  return range;
}

}  // namespace

struct Client::Implementation {
  Implementation(ClientConfig config, EventSink* events)
      : events(events),
        endpoints(config.endpoints),
        loop(std::make_unique<HttpLoop>(std::move(config))) {}
  // The loop's thread uses the other members, so it stops first.
  ~Implementation() { loop.reset(); }

  // Runs `start` on the loop's thread, and blocks until the callback that it is given is called.
  template <typename Result, typename Starter>
  Result RunAndWait(const Starter& start) {
    const auto promise = std::make_shared<std::promise<Result>>();
    std::future<Result> future = promise->get_future();
    loop->ScheduleTask(
        0s, [&] { start([promise](Result result) { promise->set_value(std::move(result)); }); });
    return future.get();
  }

  Duration GetRequestTimeout(Time deadline) const {
    return caller.ExtendTimeout(std::max<Duration>(deadline - Time::clock::now(), kRetryDelay));
  }

  Response CallAndWait(std::string_view path, const std::string& body, Time deadline) {
    return RunAndWait<Response>([&](auto callback) {
      caller.StartCall(path, body, GetRequestTimeout(deadline), std::move(callback));
    });
  }

  void ObserveWrite(store::Revision revision) {
    const std::lock_guard lock(observation_mutex);
    // After a restore, the watch reaches no earlier observation's revision.
    if (revision > last_write.revision || watcher.GetConfirmationTime() >= last_write.time) {
      last_write = {revision, os::ReadClock()};
    }
  }
  void ObserveEntries(std::span<const store::KeyValue> entries) {
    if (!entries.empty())
      ObserveWrite(std::ranges::max_element(entries, {}, &store::KeyValue::revision)->revision);
  }

  absl::StatusOr<store::TransactionResult> Execute(const store::Transaction& transaction,
                                                   Time deadline) {
    const Response response =
        CallAndWait(kTransactionPath, EncodeTransaction(transaction), deadline);
    ASSIGN_OR_RETURN(store::TransactionResult result, GetResult(transaction, response));
    if (result.outcome == store::Outcome::kApplied && !transaction.writes.empty()) {
      ObserveWrite(result.revision);
    }
    ObserveEntries(result.reads);
    return result;
  }

  // A listing is too expensive to hedge, so a hedged probe selects its member.
  absl::StatusOr<store::ClusterStatePointer> ListKeys(const std::vector<KeyRange>& ranges,
                                                      Time first_page_deadline,
                                                      store::ClusterStateBuilder& builder) {
    ASSIGN_OR_RETURN(const auto probe,
                     CallAndWait(kRangePath, EncodeProbeRequest(), first_page_deadline));
    const auto on_page = [&](const KeyRange& range, std::span<const store::KeyValue> entries) {
      builder.MergePage(range.start, range.end, entries);
      ObserveEntries(entries);
    };
    const auto revision = RunAndWait<absl::StatusOr<store::Revision>>([&](auto callback) {
      StartListing(*loop, {probe.member_index, ranges, GetRequestTimeout(first_page_deadline),
                           on_page, std::move(callback)});
    });
    RETURN_IF_ERROR(revision.status());
    return builder.ApplyChanges(*revision, {});
  }

  void SetStateCallback(StateCallback callback) {
    if (std::exchange(state_callback, std::move(callback))) {
      if (watcher.state()) state_callback(watcher.state());
      return;
    }
    watcher.Start([this](const store::ClusterStatePointer& state) {
      state_callback(state);
      preconnector.HandleState(state);
    });
  }

  absl::StatusOr<store::ClusterStatePointer> GetWatchedState(store::Revision revision) const {
    if (watcher.state() && watcher.state()->revision >= revision) return watcher.state();
    return absl::UnavailableError(watcher.error().ok() ? "still reading the records from etcd"
                                                       : watcher.error().message());
  }

  // An etcd that has exceeded its quota serves reads and watches, and refuses every takeover.
  void LogFailure(const absl::Status& status) {
    const Time now = Time::clock::now();
    if (events == nullptr || now < next_log_time) return;
    next_log_time = now + kFailureLogInterval;
    events->ReportEvent(
        {Event::Severity::kWarning, "etcd_transaction_failed", std::string(status.message())});
  }

  // etcd applies its quota to the writes of a transaction even if the condition is false. Its list
  // of alarms would stay empty until the first write has failed.
  void ProbeQuota() {
    caller.StartCall(kTransactionPath, EncodeWriteProbe(),
                     caller.ExtendTimeout(kTransactionTimeout), [this](const Response& response) {
                       const bool is_refused =
                           absl::StrContains(response.status().message(), "space exceeded");
                       if (response.ok() || is_refused) is_over_quota = is_refused;
                       loop->ScheduleTask(kQuotaProbeInterval, [this] { ProbeQuota(); });
                     });
  }

  EventSink* const events;
  const std::vector<std::string> endpoints;
  std::atomic<bool> is_over_quota = false;
  std::atomic<bool> is_watching = false;
  std::mutex observation_mutex;
  ObservedWrite last_write;  // Guarded by observation_mutex.
  Time next_log_time = Time::min();
  StateCallback state_callback;
  std::unique_ptr<HttpLoop> loop;
  HedgedCaller caller{*loop};
  Watcher watcher{*loop, caller, events};
  Preconnector preconnector{*loop};
};

Client::Client(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

Client::~Client() = default;

absl::StatusOr<std::unique_ptr<Client>> Client::Create(ClientConfig config, EventSink* events) {
  RETURN_IF_ERROR(ValidateClientConfig(config));
  return std::unique_ptr<Client>(
      new Client(std::make_unique<Implementation>(std::move(config), events)));
}

void Client::Submit(store::Transaction transaction, ResultCallback callback) {
  Implementation* implementation = implementation_.get();
  implementation->loop->ScheduleTask(
      0s, [implementation, transaction = std::move(transaction), callback = std::move(callback)] {
        implementation->caller.StartCall(
            kTransactionPath, EncodeTransaction(transaction),
            implementation->caller.ExtendTimeout(kTransactionTimeout),
            [implementation, transaction, callback](const Response& response) {
              const auto result = GetResult(transaction, response);
              if (!result.ok()) implementation->LogFailure(result.status());
              callback(result.value_or(store::TransactionResult{}));
            },
            kFirstTransactionHedgeDelay);
      });
}

bool Client::IsWatching() const { return implementation_->is_watching; }

void Client::StartWatch(StateCallback callback) {
  Implementation* implementation = implementation_.get();
  implementation->is_watching = true;
  implementation->loop->ScheduleTask(0s, [implementation, callback = std::move(callback)] {
    implementation->SetStateCallback(callback);
  });
}

void Client::SeedWatch(store::ClusterStatePointer seed) {
  Implementation* implementation = implementation_.get();
  implementation->loop->ScheduleTask(
      0s, [implementation, seed = std::move(seed)] { implementation->watcher.SetSeed(seed); });
}

void Client::ForgetLostRecords() {
  Watcher& watcher = implementation_->watcher;
  implementation_->loop->ScheduleTask(0s, [&watcher] { watcher.ForgetLostRecords(); });
}

Time Client::GetWatchConfirmationTime() const {
  return implementation_->watcher.GetConfirmationTime();
}

void Client::SetMaxConfirmationAge(Duration age) {
  Watcher& watcher = implementation_->watcher;
  implementation_->loop->ScheduleTask(0s, [&watcher, age] { watcher.SetMaxConfirmationAge(age); });
}

Client::ObservedWrite Client::GetLastObservedWrite() const {
  const std::lock_guard lock(implementation_->observation_mutex);
  return implementation_->last_write;
}

void Client::StartQuotaProbes() {
  Implementation* implementation = implementation_.get();
  implementation->loop->ScheduleTask(0s, [implementation] { implementation->ProbeQuota(); });
}

bool Client::IsOverQuota() const { return implementation_->is_over_quota; }

std::vector<std::string> Client::ListFailedMembers(Duration timeout) {
  const std::vector<std::string>& endpoints = implementation_->endpoints;
  const Time deadline = Time::clock::now() + timeout;
  const auto probe_member = [&](size_t index) {
    return RetryWithBackoff(std::min(timeout, kReadRetryDuration), [&] {
      return implementation_
          ->RunAndWait<absl::StatusOr<std::string>>([&](auto callback) {
            implementation_->loop->StartTransfer(
                {.member_index = index,
                 .path = kRangePath,
                 .body = EncodeProbeRequest(),
                 .timeout = implementation_->GetRequestTimeout(deadline),
                 .on_completion = std::move(callback)});
          })
          .status();
    });
  };
  std::vector<std::future<absl::Status>> probes;
  probes.reserve(endpoints.size());
  for (size_t index = 0; index < endpoints.size(); ++index) {
    probes.push_back(std::async(std::launch::async, probe_member, index));
  }
  std::vector<std::string> failed_endpoints;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    if (!probes[index].get().ok()) failed_endpoints.push_back(endpoints[index]);
  }
  return failed_endpoints;
}

absl::StatusOr<store::ClusterStatePointer> Client::WaitForWatch(store::Revision revision,
                                                                Duration timeout) {
  absl::StatusOr<store::ClusterStatePointer> state;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(timeout, kWatchPollInterval, [&] {
    state = implementation_->RunAndWait<decltype(state)>(
        [&](const auto& callback) { callback(implementation_->GetWatchedState(revision)); });
    return state.status();
  }));
  return state;
}

absl::StatusOr<store::ClusterStatePointer> Client::ReadState(Duration timeout, ListingScope scope) {
  const Time deadline = Time::clock::now() + timeout;
  absl::StatusOr<store::ClusterStatePointer> state;
  RetryWithBackoff(std::min(timeout, kReadRetryDuration), [&] {
    store::ClusterStateBuilder builder;
    state = implementation_->ListKeys({GetKeyRange(scope)}, deadline, builder);
    return state.status();
  }).IgnoreError();
  return state;
}

absl::StatusOr<store::TransactionResult> Client::Execute(const store::Transaction& transaction,
                                                         Duration timeout) {
  return implementation_->Execute(transaction, Time::clock::now() + timeout);
}

absl::StatusOr<store::ClusterStatePointer> Client::ApplyChange(
    const Planner& planner, Duration timeout, const std::vector<std::string>& extra_keys) {
  const Time deadline = Time::clock::now() + timeout;
  std::vector<KeyRange> ranges = {GetKeyRange(ListingScope::kWithoutTenants)};
  for (const std::string& key : extra_keys) {
    ranges.push_back(key.ends_with('/') ? MakePrefixRange(key) : KeyRange{key, key + '\0'});
  }
  store::ClusterStatePointer state;
  const auto attempt_change = [&]() -> absl::Status {
    store::ClusterStateBuilder builder(std::chrono::system_clock::now().time_since_epoch() / 1ms);
    ASSIGN_OR_RETURN(state, implementation_->ListKeys(ranges, deadline, builder));
    if (!state->decode_errors.empty()) return absl::DataLossError(state->decode_errors.front());
    ASSIGN_OR_RETURN(const store::Transaction transaction, planner(*state));
    if (transaction.writes.empty()) return absl::OkStatus();

    ASSIGN_OR_RETURN(const auto result, implementation_->Execute(transaction, deadline));
    if (result.outcome != store::Outcome::kApplied) {
      return absl::UnavailableError("the change conflicts with concurrent changes in etcd");
    }
    std::vector<store::KeyValue> entries;
    entries.reserve(transaction.writes.size());
    for (const auto& [key, value] : transaction.writes) {
      entries.push_back({key, value, result.revision});
    }
    state = builder.ApplyChanges(result.revision, entries);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(RetryWithBackoff(timeout, attempt_change));
  return state;
}

}  // namespace shardnat::etcd
