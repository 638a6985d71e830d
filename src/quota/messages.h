#pragma once

// The messages between a tenant's ledger and its accounts. A message is a header followed by
// entries, each a type byte and a struct in its little-endian memory layout, which has no padding.

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace shardnat::quota {

inline constexpr size_t kMaxMessageSize = 1152;

// Identifies one lifetime of a ledger. A later ledger on the same slice has a greater term, and 0
// means none.
using Term = uint64_t;

// Account to ledger: the slice will hold at most `limit` sessions, unless a Grant with the same
// `epoch` and `sequence` allows more.
struct Report {
  TenantId tenant{};
  Epoch epoch = 0;  // Of the account's slice.
  uint64_t sequence = 0;
  Term term = 0;
  uint64_t limit = 0;
  uint32_t cap = 0;  // As the sender knows it. A receiver that knows a lower one ignores the entry.
  uint32_t block_size = 0;  // The last that the account received.
  uint32_t session_count = 0;
  uint32_t waiting_count = 0;  // First packets that wait for a grant.
};

// Ledger to account.
struct Grant {
  TenantId tenant{};
  Epoch epoch = 0;  // `epoch` and `sequence` are those of the last Report that the ledger accepted.
  uint64_t sequence = 0;
  Term term = 0;
  uint64_t limit = 0;
  uint32_t cap = 0;  // As in Report.
  uint32_t block_size = 0;
  uint64_t is_cap_reached = 0;  // 0 or 1.
};

// Slice to ledger: asks for tokens of the tenant's cluster-wide bucket, one for each new flow.
struct RateRequest {
  TenantId tenant{};
  uint32_t token_count = 0;
};

// Ledger to slice: the time in which the bucket would be full again, had it given every requested
// token. The part above one second is for the tokens that it has denied.
struct RateBalance {
  TenantId tenant{};
  uint32_t refill_delay_us = 0;
};

// Slice to ledger: unused tokens.
struct RateRefund {
  TenantId tenant{};
  uint32_t token_count = 0;
};

// Slice to a ledger that has just moved: the refill delay that the slice knew from the previous
// one. Repeating it has no effect.
struct PreviousBalance : RateBalance {};

using Entry = std::variant<Report, Grant, RateRequest, RateBalance, RateRefund, PreviousBalance>;

struct MessageHeader {
  Epoch epoch = 0;  // Of the sender.
  MapVersion map_version = 0;
};

struct Message {
  MessageHeader header;
  std::vector<Entry> entries;
};

// Returns nullopt if `bytes` are truncated or have an unknown entry type.
std::optional<Message> ParseMessage(Bytes bytes);

// Collects entries and packs those for one slice into as few messages as possible.
class Outbox {
 public:
  void AddEntry(SliceId destination, const Entry& entry) {
    entries_[destination].push_back(entry);
    ++entry_count_;
  }
  size_t GetEntryCount() const { return entry_count_; }
  // Ensures that `destination` gets a message, even one with only a header.
  void AddDestination(SliceId destination) { entries_.try_emplace(destination); }
  void FlushMessages(MessageHeader header, absl::FunctionRef<void(SliceId, Bytes)> send);

 private:
  absl::btree_map<SliceId, std::vector<Entry>> entries_;
  size_t entry_count_ = 0;
};

}  // namespace shardnat::quota
