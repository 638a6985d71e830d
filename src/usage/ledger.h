#pragma once

// The ledger fixes, for all readers, which counts each minute contains. A reader seals a minute
// before it returns it, by adding the file versions that the shards hold. Counts that appear later
// move to a minute that is not sealed yet. This file does no I/O.

#include <map>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "usage/file_name.h"

namespace shardnat::usage {

// The counts of `period` in `file`, less those of the base, belong to the minute `target`.
struct Move {
  FileName file;
  Period period;
  uint32_t base_version = 0;  // Of the file of the minute `period`. 0 if there is no base.
  Minute target = 0;

  FileName GetBase() const {
    return {{file.id.shard, file.id.incarnation, period.start}, base_version};
  }
  bool operator==(const Move&) const = default;
};

// Invariant: a later ledger gives each minute of `sealed` the same counts, or no longer has it.
struct Ledger {
  uint64_t sequence = 0;  // Each write raises it. 0 if no minute has been sealed.
  Period sealed;
  // The highest version of each file whose counts have their minutes.
  absl::btree_map<FileId, uint32_t> versions;
  // Before this minute, the writer itself has confirmed that `versions` has all its counts.
  std::map<WriterId, Minute> final_ends;
  std::vector<Move> moves;

  bool operator==(const Ledger&) const = default;
};

// The size of EncodeLedger() after SealMinutes(). It fits into a request to etcd or a shard.
inline constexpr size_t kMaxLedgerSize = 700'000;

// The minutes whose new counts do not move: they are neither sealed nor, by a wrong clock, long
// after `present`. Its end is before its start if a wrong clock has sealed the future.
Period GetOpenPeriod(const Ledger& ledger, Minute present);

// Adds those of `files` that start before `end`. Counts outside GetOpenPeriod() move to the first
// unsealed minute, so that a query and the next seal agree, or to `default_target` if the ledger
// has no minute. `files` has the latest version of each file, and no minute beside its hour.
void AccountForFiles(std::span<const FileName> files, Minute end, Minute present,
                     Minute default_target, Ledger& ledger);

struct SealRequest {
  Period period;  // Ends after the ledger. The minutes before it have expired.
  Minute present = 0;
  std::vector<FileName> files;  // As for AccountForFiles(), of all periods.
  std::vector<WriterId>
      final_writers;  // They add nothing to `period`, and `files` has their files.
};

// Returns the next ledger. It omits the oldest minutes if it would exceed kMaxLedgerSize.
Ledger SealMinutes(Ledger ledger, const SealRequest& request);

// The versions that the shards must keep although a later one may replace them.
std::vector<FileName> ListFilesToPin(const Ledger& ledger);

// The first minute from `minute` on that may have counts, or `ledger.sealed.end` if that is lower.
Minute FindNextCounts(const Ledger& ledger, Minute minute);

// The text is base64, and includes a checksum.
std::string EncodeLedger(const Ledger& ledger);
absl::StatusOr<Ledger> DecodeLedger(std::string_view text);

}  // namespace shardnat::usage
