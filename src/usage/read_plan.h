#pragma once

// Which files a query must read on which shards. This file does no I/O.

#include "usage/inventory.h"
#include "usage/ledger.h"

namespace shardnat::usage {

struct ReadPlan {
  std::map<ShardId, std::vector<FileName>> files;  // In the order of time.
  std::map<ShardId, std::vector<Correction>> corrections;
  std::vector<std::string> gaps;  // Why counts may be missing, such as a file without a copy.
};

// `period`, and the origins of the counts that have moved into it. The inventories must cover this.
Period GetListingPeriod(const Ledger& ledger, Period period);

// The sum of the shards' answers has each count that they hold once, in the minute that `ledger`
// gives it. Late counts that it lacks go to the minute that the next seal will give them.
ReadPlan PlanRead(Ledger ledger, const Inventories& inventories, const Query& query,
                  Minute present);

}  // namespace shardnat::usage
