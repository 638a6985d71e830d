#include "replication/testing/key_set_state.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "replication/saved_replica.h"

namespace shardnat::replication {
namespace {

// A key is padded to about the size of a session.
constexpr size_t kEntrySize = 64;
constexpr size_t kRepetitionFlagOffset = sizeof(KeySetState::Key);

class KeyReader final : public SnapshotReader {
 public:
  explicit KeyReader(const std::set<KeySetState::Key>& keys) : keys_(keys) {}

  bool IsFinished() const override { return keys_.lower_bound(next_key_) == keys_.end(); }

  size_t ReadChunk(Time /*now*/, MutableBytes chunk) override {
    std::fill(chunk.begin(), chunk.end(), 0);
    size_t size = 0;
    for (auto key = keys_.lower_bound(next_key_);
         key != keys_.end() && size + kEntrySize <= chunk.size(); ++key) {
      Store64(&chunk[size], *key);
      size += kEntrySize;
      next_key_ = *key + 1;
    }
    return size;
  }

 private:
  const std::set<KeySetState::Key>& keys_;
  KeySetState::Key next_key_ = 0;
};

}  // namespace

void KeySetState::Insert(Time now, Key key) {
  SHARDNAT_CHECK(log_ != nullptr);
  keys_.insert(key);
  std::array<uint8_t, kEntrySize> record{};
  Store64(record.data(), key);
  uncommitted_.push_back({key, log_->Append(record), last_ownership_.epoch, now});
}

void KeySetState::StartOwning(Time now, Epoch epoch, OwnershipCause cause, Log& log) {
  epoch >>= kResumptionBitCount;
  SHARDNAT_CHECK(log_ == nullptr && !IsStaging() && epoch > last_ownership_.epoch);
  log_ = &log;
  uncommitted_.clear();
  applied_positions_.clear();
  last_ownership_ = {epoch, cause, now};
}

void KeySetState::HandleCommit(Time /*now*/, LogIndex commit_index) {
  while (!uncommitted_.empty() && uncommitted_.front().index <= commit_index) {
    committed_.push_back(uncommitted_.front());
    uncommitted_.pop_front();
  }
}

void KeySetState::RepeatUncommittedSessions(Time /*now*/) {
  for (const Insertion& insertion : uncommitted_) {
    std::array<uint8_t, kEntrySize> record{};
    Store64(record.data(), insertion.key);
    record[kRepetitionFlagOffset] = 1;
    log_->Append(record);
  }
}

std::unique_ptr<SnapshotReader> KeySetState::StartSnapshot() {
  SHARDNAT_CHECK(log_ != nullptr);
  return std::make_unique<KeyReader>(keys_);
}

void KeySetState::StopOwning(Time /*now*/) { log_ = nullptr; }

absl::Status KeySetState::ApplyRecord(Time /*now*/, Bytes record, RecordPosition position) {
  SHARDNAT_CHECK(log_ == nullptr && record.size() == kEntrySize);
  if (std::exchange(rejects_next_record_, false)) {
    return absl::DataLossError("rejected by the test");
  }
  // A second delivery of a record would be a fault of the stream.
  const Key key = Load64(record.data());
  const bool is_new = (IsStaging() ? *staging_keys_ : keys_).insert(key).second;
  SHARDNAT_CHECK(is_new || record[kRepetitionFlagOffset] != 0);
  if (is_new && !IsStaging()) applied_positions_[key] = position;
  return absl::OkStatus();
}

void KeySetState::HandleAppliedCommit(Time /*now*/, RecordPosition position) {
  if (IsStaging()) return;
  std::erase_if(applied_positions_, [&](const auto& entry) { return entry.second <= position; });
}

void KeySetState::StartStaging(Time /*now*/) {
  SHARDNAT_CHECK(log_ == nullptr && !IsStaging());
  staging_keys_.emplace();
}

absl::Status KeySetState::ApplySnapshotChunk(Time /*now*/, Bytes chunk) {
  if (rejects_snapshots_) return absl::ResourceExhaustedError("the table has no room");
  for (size_t offset = 0; offset < chunk.size(); offset += kEntrySize) {
    staging_keys_.value().insert(Load64(&chunk[offset]));
  }
  return absl::OkStatus();
}

void KeySetState::InstallStaging(Time /*now*/) {
  keys_ = std::move(staging_keys_.value());
  applied_positions_.clear();
  staging_keys_.reset();
}

void KeySetState::DiscardStaging() {
  SHARDNAT_CHECK(IsStaging());
  staging_keys_.reset();
}

void KeySetState::Clear() {
  SHARDNAT_CHECK(log_ == nullptr && !IsStaging());
  keys_.clear();
}

}  // namespace shardnat::replication
