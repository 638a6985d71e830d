#pragma once

#include "absl/container/flat_hash_map.h"
#include "base/bytes.h"
#include "fastpath/table_set.h"
#include "fastpath/verdict.h"

namespace shardnat::fastpath {

// Runs the Translator outside the kernel, on one thread, and counts each outcome.
class NativeFastPath {
 public:
  // A worker has at most one.
  NativeFastPath(const TableSet& tables, uint32_t worker_index);

  // See the methods of Translator. They change the bytes in place.
  Verdict ProcessDatagram(Time now, MutableBytes datagram, bool is_output_buffered = false);
  Verdict ProcessPlainPacket(Time now, MutableBytes packet);

  // For the Translator.
  template <typename Entry>
  Entry* GetEntry(uint32_t index) const {
    return tables_.GetEntry<Entry>(index);
  }
  static uint32_t GetCpuIndex() { return 0; }
  uint64_t* GetTokenBucket(Account account) { return &token_buckets_[account]; }

 private:
  TableSet tables_;
  CpuEntry& cpu_;
  absl::flat_hash_map<Account, uint64_t> token_buckets_;
};

}  // namespace shardnat::fastpath
