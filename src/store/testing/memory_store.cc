#include "store/testing/memory_store.h"

#include <algorithm>

namespace shardnat::store {

TransactionResult MemoryStore::Execute(const Transaction& transaction) {
  const bool conditions_hold =
      std::ranges::all_of(transaction.conditions, [&](const Transaction::Condition& condition) {
        const auto entry = entries_.find(condition.key);
        if (entry == entries_.end()) return condition.revision == 0 && !condition.value;
        return entry->second.revision == condition.revision &&
               (!condition.value || entry->second.value == *condition.value);
      });
  if (conditions_hold && !transaction.writes.empty()) {
    ++revision_;
    for (const auto& [key, value] : transaction.writes) {
      KeyValue& entry = entries_[key];
      keys_by_revision_.erase({entry.revision, key});
      keys_by_revision_.emplace(revision_, key);
      entry = {key, value, revision_};
    }
  }
  TransactionResult result{conditions_hold ? Outcome::kApplied : Outcome::kRejected, revision_};
  for (const std::string& key : transaction.reads) result.reads.push_back(ReadKey(key));
  return result;
}

KeyValue MemoryStore::ReadKey(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? KeyValue{key} : entry->second;
}

std::vector<KeyValue> MemoryStore::ListChanges(Revision revision) const {
  std::vector<KeyValue> changes;
  for (auto entry = keys_by_revision_.lower_bound({revision + 1, ""});
       entry != keys_by_revision_.end(); ++entry) {
    changes.push_back(entries_.at(entry->second));
  }
  std::ranges::sort(changes, {}, &KeyValue::key);
  return changes;
}

}  // namespace shardnat::store
