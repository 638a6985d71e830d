#pragma once

#include <optional>
#include <vector>

#include "flowlog/record.h"

namespace shardnat::flowlog {

// The coverage records of one address in one shard's log.
//
// A replica can be replaced without noticing. Until its lease ends, its table then lacks new
// sessions, but no port in it is reused. After that its records prove nothing, and those that it
// takes from its sockets' queues have too late a time.
class CoverageHistory {
 public:
  // `records` are in the order of the log. `lease` is used for those without `confirmed_time`.
  CoverageHistory(const std::vector<CoverageRecord>& records, Duration lease);

  // Of the table that existed at the start of `period`, returns the first record after the period,
  // or else the last in it.
  std::optional<CoverageRecord> FindRecord(WallTimeRange period) const;
  // Whether a table existed at `time` that had a lease then or later.
  bool HasValidTable(WallTime time) const;
  // Whether the table of `record` held every session of its slice throughout `period`.
  bool IsComplete(const CoverageRecord& record, WallTimeRange period) const;

 private:
  std::vector<CoverageRecord> records_;  // Each was written under a lease.
};

}  // namespace shardnat::flowlog
