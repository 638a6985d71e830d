#include "etcd/key_transaction.h"

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "base/status.h"
#include "etcd/backoff.h"
#include "store/cluster_state_builder.h"

namespace shardnat::etcd {

class KeyTransaction {
 public:
  KeyTransaction(Client& client, Duration timeout)
      : client_(client), deadline_(Time::clock::now() + timeout) {}

  absl::StatusOr<store::ClusterStatePointer> Run(const KeyPlanner& planner) {
    while (true) {
      absl::StatusOr<store::Transaction> plan = planner(reader_);
      const bool has_read_all_keys = entries_.size() == reader_.keys_.size();
      if (has_read_all_keys) {
        RETURN_IF_ERROR(plan.status());
        if (plan->writes.empty()) return reader_.state_;
      }
      ASSIGN_OR_RETURN(const bool has_applied,
                       Execute(has_read_all_keys ? std::move(plan->writes) : Writes()));
      if (has_applied) return reader_.state_;
    }
  }

 private:
  using Writes = std::vector<store::Transaction::Write>;

  // Sends `writes` and reads all keys again. Returns true if there were writes, and they have
  // applied.
  absl::StatusOr<bool> Execute(Writes writes) {
    store::Transaction transaction{.writes = std::move(writes),
                                   .reads = {reader_.keys_.begin(), reader_.keys_.end()}};
    for (const auto& write : transaction.writes) SHARDNAT_CHECK(reader_.keys_.contains(write.key));
    const bool has_writes = !transaction.writes.empty();
    if (has_writes) {
      for (const auto& entry : entries_)
        transaction.conditions.push_back({entry.key, entry.revision});
      reader_.may_have_written_ = true;
    }
    absl::StatusOr<store::TransactionResult> result =
        absl::UnavailableError("the change conflicts with concurrent changes in etcd");
    for (Time now = Time::clock::now(); now < deadline_; now = Time::clock::now()) {
      result = client_.Execute(transaction, deadline_ - now);
      if (!absl::IsUnavailable(result.status())) break;
      std::this_thread::sleep_until(std::min(Time::clock::now() + backoff_.DrawDelay(), deadline_));
    }
    if (absl::IsUnavailable(result.status())) {
      return absl::DeadlineExceededError(result.status().message());
    }
    RETURN_IF_ERROR(result.status());
    entries_ = std::move(result->reads);
    reader_.state_ = store::ClusterStateBuilder().ApplyChanges(result->revision, entries_);
    const std::vector<std::string>& errors = reader_.state_->decode_errors;
    if (!errors.empty()) return absl::DataLossError(errors.front());
    return has_writes && result->outcome == store::Outcome::kApplied;
  }

  Client& client_;
  const Time deadline_;
  Backoff backoff_{20ms, 500ms};
  KeyReader reader_;
  std::vector<store::KeyValue> entries_;  // Of the keys that `reader_` had at the last read.
};

absl::StatusOr<store::ClusterStatePointer> ApplyKeyChange(Client& client, const KeyPlanner& planner,
                                                          Duration timeout) {
  return KeyTransaction(client, timeout).Run(planner);
}

absl::StatusOr<store::ClusterStatePointer> ReadKey(Client& client, const std::string& key,
                                                   Duration timeout) {
  const auto read_key = [&](KeyReader& reader) {
    reader.Read(key);
    return store::Transaction();
  };
  return ApplyKeyChange(client, read_key, timeout);
}

}  // namespace shardnat::etcd
