#pragma once

// Reads the slices that a shard owns, in steps that each occupy a worker only briefly.

#include <functional>
#include <optional>
#include <vector>

#include "server/shard_server.h"
#include "slice/slice.h"

namespace shardnat::admin {

absl::StatusOr<std::vector<SliceId>> ListOwnedSlices(server::ShardServer& node);

// Runs `read` on the worker of slice `id`. Returns kUnavailable unless the shard owns the slice.
absl::Status ReadOwnedSlice(server::ShardServer& node, SliceId id,
                            const std::function<void(const slice::Slice&, Time now)>& read);

absl::StatusOr<slice::SessionPage> ReadSessions(server::ShardServer& node, SliceId id,
                                                const slice::SessionFilter& filter,
                                                nat::SessionId cursor);

}  // namespace shardnat::admin
