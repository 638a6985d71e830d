#pragma once

#include <filesystem>
#include <mutex>
#include <string>

#include "absl/status/status.h"

namespace shardnat::usage {

// A shard's copy of the latest ledger that etcd has accepted. Readers use it instead of etcd's, and
// restore that from it. Thread-safe.
class LedgerCopy {
 public:
  explicit LedgerCopy(const std::filesystem::path& directory) : path_(directory / "ledger") {}

  // A missing or damaged file counts as no ledger, which a pull then fetches.
  void Load();
  // Saves the result of EncodeLedger(), unless the copy has at least its sequence number.
  absl::Status Store(std::string text);

  uint64_t GetSequence() const;
  std::string GetText() const;

 private:
  void SetText(uint64_t sequence, std::string text);

  const std::filesystem::path path_;
  std::mutex disk_mutex_;  // Serializes Load() and Store().
  mutable std::mutex mutex_;
  uint64_t sequence_ = 0;  // Guarded by mutex_.
  std::string text_;       // Guarded by mutex_.
};

}  // namespace shardnat::usage
