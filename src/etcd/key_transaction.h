#pragma once

// A serializable transaction over a few keys, whose cost does not grow with the cluster.

#include <functional>
#include <set>
#include <string>

#include "etcd/client.h"

namespace shardnat::etcd {

// The records that a planner has asked for.
class KeyReader {
 public:
  // Returns a state in which `key` is current. If `key` has not been fetched yet, it looks absent,
  // and the planner's result is discarded.
  const store::ClusterState& Read(std::string key) {
    keys_.insert(std::move(key));
    return *state_;
  }
  // Whether the writes of an earlier plan were sent. They may have applied without an answer.
  bool MayHaveWritten() const { return may_have_written_; }

 private:
  friend class KeyTransaction;

  std::set<std::string> keys_;
  store::ClusterStatePointer state_ = std::make_shared<store::ClusterState>();
  bool may_have_written_ = false;
};

// Is called several times, and must plan no write once its writes have applied. It may write only
// keys that it has read, and those and the writes must not exceed 128. Its conditions are ignored.
using KeyPlanner = std::function<absl::StatusOr<store::Transaction>(KeyReader&)>;

// Applies the writes of `planner` if no key that it has read has changed, and otherwise plans
// again. Returns those keys' records with the writes applied, or the planner's error, or
// kDeadlineExceeded, after which the writes may still apply.
absl::StatusOr<store::ClusterStatePointer> ApplyKeyChange(Client& client, const KeyPlanner& planner,
                                                          Duration timeout = 5s);

// A linearizable read of the record of `key`.
absl::StatusOr<store::ClusterStatePointer> ReadKey(Client& client, const std::string& key,
                                                   Duration timeout = 5s);

}  // namespace shardnat::etcd
