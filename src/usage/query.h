#pragma once

// A sum over usage files. Each shard answers for some files, and the caller adds the answers.

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "usage/file_format.h"
#include "usage/file_name.h"

namespace shardnat::usage {

struct RecordKey {
  Minute interval_start = 0;
  VmKey vm;

  auto operator<=>(const RecordKey&) const = default;
};

using Records = absl::btree_map<RecordKey, Counts>;

struct Query {
  Period period;
  // The length of the intervals, which are counted from `period.start`. Positive.
  Minute interval_length = 1;
  std::optional<TenantId> tenant;
  bool merges_vms = false;  // Gives every record of a tenant the VM 0. Needs `tenant`.
  // The answer is the first `limit` records from `first_key` on. The first `limit` records of the
  // sum of such answers are therefore exact.
  RecordKey first_key;
  uint32_t limit = UINT32_MAX;
};

// Adds the counts of `period` in `file` to one interval of a query, or subtracts them. A record of
// the sum can then be zero.
struct Correction {
  FileName file;
  Period period;
  Minute interval_start = 0;
  bool is_negative = false;
};

// `minute` must not precede `query.period`.
Minute GetIntervalStart(const Query& query, Minute minute);
bool IsWithinOneInterval(const Query& query, Period period);

nlohmann::json ToJson(const Query& query);
nlohmann::json ToJson(const Correction& correction);
// These may let nlohmann::json exceptions escape.
absl::StatusOr<Query> ParseQuery(const nlohmann::json& json);
absl::StatusOr<Correction> ParseCorrection(const nlohmann::json& json);

// Adds what `file` contributes to `query`.
absl::Status AddFileRecords(const Query& query, const FileReader& file, Records& records);
absl::Status AddCorrection(const Query& query, const Correction& correction, const FileReader& file,
                           Records& records);

// The text is base64.
std::string EncodeRecords(const Records& records);
absl::Status AddEncodedRecords(const Query& query, const std::string& text, Records& records);

}  // namespace shardnat::usage
