#include "etcd/client.h"

#include <future>

#include "base/status.h"
#include "etcd/messages.h"
#include "etcd/watcher.h"

namespace shardnat::etcd {
namespace {

constexpr Duration kTransactionTimeout = 1s;
constexpr Duration kRetryDelay = 20ms;
// A healthy etcd 3.4 occasionally answers a listing with HTTP status 500 ("unexpected EOF").
constexpr int kMaxReadAttemptCount = 4;

using Response = absl::StatusOr<HedgedCaller::Response>;

absl::StatusOr<store::TransactionResult> GetResult(const store::Transaction& transaction,
                                                   const Response& response) {
  RETURN_IF_ERROR(response.status());
  ASSIGN_OR_RETURN(auto result, DecodeTransactionResponse(response->body, transaction.reads));
  // The condition may be false because another attempt of this very transaction has applied.
  if (result.outcome == store::Outcome::kRejected && response->was_repeated &&
      !transaction.writes.empty()) {
    return store::TransactionResult{};
  }
  return result;
}

}  // namespace

struct Client::Implementation {
  explicit Implementation(ClientConfig config)
      : loop(std::make_unique<HttpLoop>(std::move(config))) {}
  // The loop's thread uses the other members, so it stops first.
  ~Implementation() { loop.reset(); }

  Response CallAndWait(std::string_view path, const std::string& body, Duration timeout) {
    const auto promise = std::make_shared<std::promise<Response>>();
    std::future<Response> future = promise->get_future();
    loop->ScheduleTask(0s, [&] {
      caller.StartCall(path, body, timeout,
                       [promise](Response response) { promise->set_value(std::move(response)); });
    });
    return future.get();
  }

  std::unique_ptr<HttpLoop> loop;
  HedgedCaller caller{*loop};
  Watcher watcher{*loop, caller};
};

Client::Client(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

Client::~Client() = default;

absl::StatusOr<std::unique_ptr<Client>> Client::Create(ClientConfig config) {
  RETURN_IF_ERROR(ValidateClientConfig(config));
  return std::unique_ptr<Client>(new Client(std::make_unique<Implementation>(std::move(config))));
}

void Client::Submit(store::Transaction transaction, ResultCallback callback) {
  implementation_->loop->ScheduleTask(
      0s, [caller = &implementation_->caller, transaction = std::move(transaction),
           callback = std::move(callback)] {
        caller->StartCall(
            kTransactionPath, EncodeTransaction(transaction), kTransactionTimeout,
            [transaction, callback](const Response& response) {
              callback(GetResult(transaction, response).value_or(store::TransactionResult{}));
            });
      });
}

void Client::StartWatch(StateCallback callback) {
  implementation_->loop->ScheduleTask(
      0s, [watcher = &implementation_->watcher, callback = std::move(callback)] {
        watcher->Start(callback);
      });
}

absl::StatusOr<store::ClusterStatePointer> Client::ReadState(Duration timeout) {
  const Time deadline = Time::clock::now() + timeout;
  Response response;
  for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    response = implementation_->CallAndWait(kRangePath, EncodeListingRequest(),
                                            deadline - Time::clock::now());
    if (response.ok() || Time::clock::now() + kRetryDelay >= deadline) break;
    std::this_thread::sleep_for(kRetryDelay);
  }
  RETURN_IF_ERROR(response.status());
  ASSIGN_OR_RETURN(const EntryBatch listing, DecodeRangeResponse(response->body));
  return store::ClusterStateBuilder().ApplyListing(listing.revision, listing.entries);
}

absl::StatusOr<store::ClusterStatePointer> Client::ApplyChange(const Planner& planner,
                                                               Duration timeout) {
  const Time deadline = Time::clock::now() + timeout;
  absl::Status last_error;
  for (; Time::clock::now() < deadline; std::this_thread::sleep_for(kRetryDelay)) {
    auto state = ReadState(deadline - Time::clock::now());
    last_error = state.status();
    if (!state.ok()) continue;
    if (!(*state)->decode_errors.empty()) {
      return absl::DataLossError((*state)->decode_errors.front());
    }
    ASSIGN_OR_RETURN(const store::Transaction transaction, planner(**state));
    if (transaction.writes.empty()) return state;

    const auto result = GetResult(
        transaction, implementation_->CallAndWait(kTransactionPath, EncodeTransaction(transaction),
                                                  deadline - Time::clock::now()));
    if (result.ok() && result->outcome == store::Outcome::kApplied) return ReadState(timeout);
    last_error =
        result.ok() ? absl::AbortedError("it conflicts with concurrent changes") : result.status();
  }
  return MakeError(absl::StatusCode::kUnavailable, "etcd did not confirm the change within {}: {}",
                   FormatDuration(timeout), std::string(last_error.message()));
}

}  // namespace shardnat::etcd
