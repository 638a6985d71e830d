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
  // Adopts the result of EncodeLedger(), unless the copy has at least its sequence number. If the
  // write fails, the copy stays in memory until Save() succeeds.
  absl::Status Store(std::string text);
  absl::Status Save();

  uint64_t GetSequence() const;
  std::string GetText() const;

 private:
  void SetText(uint64_t sequence, std::string text);
  absl::Status WriteText();  // Needs `disk_mutex_`.

  const std::filesystem::path path_;
  std::mutex disk_mutex_;  // Serializes Load(), Store() and Save().
  bool is_saved_ = true;   // Guarded by disk_mutex_.
  mutable std::mutex mutex_;
  uint64_t sequence_ = 0;  // Guarded by mutex_.
  std::string text_;       // Guarded by mutex_.
};

}  // namespace shardnat::usage
