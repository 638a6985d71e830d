#pragma once

#include <filesystem>
#include <optional>

#include "absl/status/statusor.h"
#include "flowlog/record.h"

namespace shardnat::flowlog {

// What one shard's log says about a public endpoint at some time.
struct Attribution {
  enum class Verdict : uint8_t {
    kNotCovered,  // The log does not show that the shard held a replica of the address then.
    kIncomplete,  // It held a replica, but records that could matter were lost or deleted.
    kUnbound,
    kBound,
  };

  Verdict verdict = Verdict::kNotCovered;
  // With kBound, the record of the session's end, or else its last record.
  std::optional<BindingRecord> binding;
  // With kBound: the replica was current. A former one may miss the port's next session.
  bool is_confirmed = false;
  // Without kBound: the end of a session that another log may bind, but whose end it may lack.
  std::optional<BindingRecord> nearby_end;
};

std::string_view GetName(Attribution::Verdict verdict);

// Searches the log in `directory` for a binding of `public_endpoint` at any time in `period`.
// Blocks on the disk. A writer may be running. `lease` is that of the releases which wrote
// no CoverageRecord::confirmed_time, and the usual delay of a confirmation.
absl::StatusOr<Attribution> FindAttribution(const std::filesystem::path& directory,
                                            Endpoint public_endpoint, WallTimeRange period,
                                            Duration lease);

}  // namespace shardnat::flowlog
