#pragma once

#include <atomic>

#include "fastpath/index.h"
#include "fastpath/table_set.h"

namespace shardnat::fastpath {

// Replaces one entry that equals `expected` in the bucket of `key`. Any thread may call it.
inline bool TryReplaceIndexEntry(const TableSet& tables, const IndexKey& key, uint32_t expected,
                                 uint32_t replacement) {
  for (uint32_t& entry : tables.GetTable<Bucket>()[key.bucket_index()].entries) {
    uint32_t value = expected;
    if (tunnel::LoadShared(entry) == expected &&
        std::atomic_ref(entry).compare_exchange_strong(value, replacement)) {
      return true;
    }
  }
  return false;
}

// Returns false if the bucket is full.
inline bool TryAddToIndex(const TableSet& tables, const IndexKey& key, uint32_t id) {
  return TryReplaceIndexEntry(tables, key, 0, key.MakeEntry(id));
}

// Returns false if it was not there.
inline bool RemoveFromIndex(const TableSet& tables, const IndexKey& key, uint32_t id) {
  return TryReplaceIndexEntry(tables, key, key.MakeEntry(id), 0);
}

}  // namespace shardnat::fastpath
