#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "store/transaction.h"

namespace shardnat::store {

// A store with etcd's semantics, for tests and the simulator. A copy of it is a backup.
class MemoryStore {
 public:
  TransactionResult Execute(const Transaction& transaction);

  Revision revision() const { return revision_; }
  KeyValue ReadKey(const std::string& key) const;

  // The current entries that were written after `revision`; all of them for 0.
  std::vector<KeyValue> ListChanges(Revision revision = 0) const;

 private:
  Revision revision_ = 1;
  std::map<std::string, KeyValue> entries_;
  std::set<std::pair<Revision, std::string>> keys_by_revision_;  // One for each entry.
};

}  // namespace shardnat::store
