#include "etcd/client.h"

#include <future>

#include "base/status.h"
#include "etcd/messages.h"
#include "etcd/preconnector.h"
#include "etcd/watcher.h"
#include "os/polling.h"

namespace shardnat::etcd {
namespace {

constexpr Duration kTransactionTimeout = 1s;
// A takeover waits this long for a member that has failed together with the owner.
constexpr Duration kFirstTransactionHedgeDelay = 50ms;
constexpr Duration kRetryDelay = 20ms;
// A healthy etcd 3.4 occasionally answers a listing with HTTP status 500 ("unexpected EOF").
constexpr Duration kReadRetryDuration = 300ms;
constexpr Duration kFailureLogInterval = 10s;

using Response = absl::StatusOr<HedgedCaller::Response>;

absl::StatusOr<store::TransactionResult> GetResult(const store::Transaction& transaction,
                                                   const Response& response) {
  RETURN_IF_ERROR(response.status());
  return DecodeTransactionResponse(response->body, transaction.reads);
}

Duration GetRemainingTime(Time deadline) {
  return std::max<Duration>(deadline - Time::clock::now(), kRetryDelay);
}

}  // namespace

struct Client::Implementation {
  Implementation(ClientConfig config, EventSink* events)
      : events(events), loop(std::make_unique<HttpLoop>(std::move(config))) {}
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

  Response CallAndWait(std::string_view path, const std::string& body, Time deadline) {
    return RunAndWait<Response>([&](auto callback) {
      caller.StartCall(path, body, GetRemainingTime(deadline), std::move(callback));
    });
  }

  // A listing is too expensive to hedge, so a hedged probe selects its member.
  absl::StatusOr<EntryBatch> ListKeys(ListingScope scope, Time deadline) {
    ASSIGN_OR_RETURN(const auto probe, CallAndWait(kRangePath, EncodeProbeRequest(), deadline));
    const auto body = RunAndWait<absl::StatusOr<std::string>>([&](auto callback) {
      loop->StartTransfer({.member_index = probe.member_index,
                           .path = kRangePath,
                           .body = EncodeListingRequest(scope),
                           .timeout = GetRemainingTime(deadline),
                           .on_completion = std::move(callback)});
    });
    RETURN_IF_ERROR(body.status());
    return DecodeRangeResponse(*body);
  }

  // An etcd that has exceeded its quota serves reads and watches, and refuses every takeover.
  void LogFailure(const absl::Status& status) {
    const Time now = Time::clock::now();
    if (events == nullptr || now < next_log_time) return;
    next_log_time = now + kFailureLogInterval;
    events->ReportEvent(
        {Event::Severity::kWarning, "etcd_transaction_failed", std::string(status.message())});
  }

  EventSink* const events;
  Time next_log_time = Time::min();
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
            kTransactionPath, EncodeTransaction(transaction), kTransactionTimeout,
            [implementation, transaction, callback](const Response& response) {
              const auto result = GetResult(transaction, response);
              if (!result.ok()) implementation->LogFailure(result.status());
              callback(result.value_or(store::TransactionResult{}));
            },
            kFirstTransactionHedgeDelay);
      });
}

void Client::StartWatch(StateCallback callback) {
  Implementation* implementation = implementation_.get();
  implementation->loop->ScheduleTask(0s, [implementation, callback = std::move(callback)] {
    implementation->watcher.Start(
        [implementation, callback](const store::ClusterStatePointer& state) {
          callback(state);
          implementation->preconnector.HandleState(state);
        });
  });
}

absl::StatusOr<store::ClusterStatePointer> Client::ReadState(Duration timeout, ListingScope scope) {
  const Time deadline = Time::clock::now() + timeout;
  absl::StatusOr<EntryBatch> listing;
  const auto list_keys = [&] {
    listing = implementation_->ListKeys(scope, deadline);
    return listing.status();
  };
  os::RetryWhileUnavailable(std::min(timeout, kReadRetryDuration), kRetryDelay, list_keys)
      .IgnoreError();
  RETURN_IF_ERROR(listing.status());
  return store::ClusterStateBuilder().ApplyListing(listing->revision, listing->entries);
}

absl::StatusOr<store::ClusterStatePointer> Client::ApplyChange(const Planner& planner,
                                                               Duration timeout) {
  const Time deadline = Time::clock::now() + timeout;
  store::ClusterStatePointer state;
  const auto attempt_change = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const auto listing, implementation_->ListKeys(ListingScope::kAll, deadline));
    store::ClusterStateBuilder builder;
    state = builder.ApplyListing(listing.revision, listing.entries);
    if (!state->decode_errors.empty()) return absl::DataLossError(state->decode_errors.front());
    ASSIGN_OR_RETURN(const store::Transaction transaction, planner(*state));
    if (transaction.writes.empty()) return absl::OkStatus();

    const Response response =
        implementation_->CallAndWait(kTransactionPath, EncodeTransaction(transaction), deadline);
    ASSIGN_OR_RETURN(const auto result, GetResult(transaction, response));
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
  RETURN_IF_ERROR(os::RetryWhileUnavailable(timeout, kRetryDelay, attempt_change));
  return state;
}

}  // namespace shardnat::etcd
