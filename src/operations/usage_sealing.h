#pragma once

// Reads and extends the ledger of usage/ledger.h. etcd decides between concurrent writers. The
// shards keep copies, which spare etcd the reads, and replace a ledger that it has lost.

#include "operations/usage_listing.h"
#include "usage/ledger.h"

namespace shardnat::operations {

// Returns the latest ledger of the shards that have answered in `listing`, or an empty one.
absl::StatusOr<usage::Ledger> FetchUsageLedger(OperatorClient& client, const UsageListing& listing);

// Returns a ledger that has the minutes before `min_end`, once etcd and the shards have saved it.
// Fails with kAborted if a repetition may succeed at once, and otherwise with kUnavailable.
absl::StatusOr<usage::Ledger> SealUsage(OperatorClient& client, const store::ClusterState& state,
                                        const UsageListing& listing, usage::Minute min_end);

}  // namespace shardnat::operations
