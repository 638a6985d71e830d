#pragma once

#include "replication/environment.h"

namespace shardnat::replication {

inline constexpr Duration kRestoreBarrierTimeout = 60s;

// A process that finds the store restored since its tables were saved cannot tell whether it had
// been replaced before the loss. So its replicas change no record until the shards that would know
// have had time to write theirs back. See journal/bug-outdated-replica-after-a-restore.md.
class RestoreBarrier {
 public:
  // Sets Context::is_awaiting_shards until all members run, or most run with their tables, or
  // kRestoreBarrierTimeout has passed. `slice` selects the peers' workers. Returns the time of the
  // next call, which a change of a link or of the cluster state also requires.
  Time Poll(Time now, Context& context, SliceId slice);

 private:
  Time end_time_ = kNever;
};

}  // namespace shardnat::replication
