#pragma once

#include <functional>
#include <memory>

#include "base/node_core.h"
#include "base/time.h"
#include "etcd/client_config.h"
#include "etcd/messages.h"
#include "store/cluster_state.h"
#include "store/transaction.h"

namespace shardnat::etcd {

// Each includes the cluster's own records: those whose keys sort before store::kTenantKeyPrefix.
// The others can outnumber them a thousandfold.
enum class ListingScope : uint8_t { kAll, kWithTenants, kWithoutTenants };

// A client of etcd's v3 JSON gateway with one background thread. Methods are thread-safe. Callbacks
// run on the background thread, must not block, and are not called after the destructor returns.
// While etcd is slow, the timeout of each request grows by a multiple of its measured latency.
class Client {
 public:
  using ResultCallback = std::function<void(store::TransactionResult)>;
  using StateCallback = std::function<void(store::ClusterStatePointer)>;
  using Planner = std::function<absl::StatusOr<store::Transaction>(const store::ClusterState&)>;

  // Validates `config`, without connecting. Sockets belong to the caller's network namespace.
  // Submit() and StartWatch() report their failures to `events`, which may be null.
  static absl::StatusOr<std::unique_ptr<Client>> Create(ClientConfig config,
                                                        EventSink* events = nullptr);
  ~Client();

  // Calls `callback` exactly once, with kUnknown if no member answered within about a second.
  // The transaction may be sent more than once, so its writes must falsify its conditions, and
  // kRejected may mean that an earlier attempt has applied.
  void Submit(store::Transaction transaction, ResultCallback callback);

  // Follows all records, and reconnects as needed. Calls `callback` with the first or current state
  // and after every change. A later call replaces the callback.
  void StartWatch(StateCallback callback);
  // Adds what etcd has lost of `seed` to the watch's later states, with its repairs.
  void SeedWatch(store::ClusterStatePointer seed);
  // Makes the watch list again, and forget the records that etcd has lost.
  void ForgetLostRecords();
  bool IsWatching() const;
  // The last state that the callback has received has every write before this os::ReadClock().
  Time GetWatchConfirmationTime() const;
  // Makes the watch list again whenever its probes have confirmed no state for `age`.
  void SetMaxConfirmationAge(Duration age);

  // A write to one of shardnat's keys, which had applied at `time`.
  struct ObservedWrite {
    store::Revision revision = 0;
    Time time = Time::min();
  };
  // The latest that a blocking call has made or read.
  ObservedWrite GetLastObservedWrite() const;

  // Tests every few seconds, without changing a record, whether etcd's quota permits a write.
  void StartQuotaProbes();
  // Whether etcd has refused the last probe that it has answered.
  bool IsOverQuota() const;

  // Blocks for a linearizable read through each member. Returns the endpoints that have failed.
  std::vector<std::string> ListFailedMembers(Duration timeout);

  // Blocks until the watch has reached `revision`, and returns its state.
  absl::StatusOr<store::ClusterStatePointer> WaitForWatch(store::Revision revision,
                                                          Duration timeout);

  // Blocks for a linearizable read of the state. Fails with kUnavailable if a page of the listing
  // takes longer than `timeout`.
  absl::StatusOr<store::ClusterStatePointer> ReadState(
      Duration timeout = 5s, ListingScope scope = ListingScope::kWithoutTenants);

  // Like Submit(), but blocks for about `timeout`, and fails with kUnavailable without an answer.
  absl::StatusOr<store::TransactionResult> Execute(const store::Transaction& transaction,
                                                   Duration timeout);

  // Blocks while it reads the state, plans and submits, until the transaction applies or `planner`
  // fails. The state has only ListingScope::kWithoutTenants and the records of `extra_keys`,
  // where one that ends in a slash stands for all keys with that prefix.
  // Returns the state that it planned from, with the change applied.
  absl::StatusOr<store::ClusterStatePointer> ApplyChange(
      const Planner& planner, Duration timeout = 10s,
      const std::vector<std::string>& extra_keys = {});

 private:
  struct Implementation;

  explicit Client(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace shardnat::etcd
