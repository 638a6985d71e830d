#include "usage/ledger_copy.h"

#include "base/status.h"
#include "os/file.h"
#include "usage/ledger.h"

namespace shardnat::usage {

void LedgerCopy::Load() {
  const std::lock_guard disk_lock(disk_mutex_);
  std::string text = os::ReadFile(path_).value_or("");
  if (const auto ledger = DecodeLedger(text); ledger.ok())
    SetText(ledger->sequence, std::move(text));
}

absl::Status LedgerCopy::Store(std::string text) {
  ASSIGN_OR_RETURN(const Ledger ledger, DecodeLedger(text));
  const std::lock_guard disk_lock(disk_mutex_);
  if (ledger.sequence <= GetSequence()) return absl::OkStatus();
  SetText(ledger.sequence, std::move(text));
  WriteText().IgnoreError();  // The next Save() reports it.
  return absl::OkStatus();
}

absl::Status LedgerCopy::Save() {
  const std::lock_guard disk_lock(disk_mutex_);
  return is_saved_ ? absl::OkStatus() : WriteText();
}

absl::Status LedgerCopy::WriteText() {
  absl::Status status = os::WriteFileAtomically(path_, GetText(), os::kPrivateFileMode);
  is_saved_ = status.ok();
  return status;
}

void LedgerCopy::SetText(uint64_t sequence, std::string text) {
  const std::lock_guard lock(mutex_);
  sequence_ = sequence;
  text_ = std::move(text);
}

uint64_t LedgerCopy::GetSequence() const {
  const std::lock_guard lock(mutex_);
  return sequence_;
}

std::string LedgerCopy::GetText() const {
  const std::lock_guard lock(mutex_);
  return text_;
}

}  // namespace shardnat::usage
