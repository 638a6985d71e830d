#pragma once

#include <algorithm>

#include "absl/status/status.h"
#include "base/time.h"

namespace shardnat::replication {

struct Settings {
  Duration GetConfirmationTimeout() const { return std::min(confirmation_timeout, lease); }

  // An owner translates only for this long after sending a request whose answer confirmed its
  // epoch. The sessions that a silent former replica holds keep their ports for as long.
  // Flows outlive etcd and one replica for 90% of it. See journal/long-lease.md.
  Duration lease = 20min;
  // The longest time between two confirmations of a replica's role, unless faults overlap. Failure
  // detection, renewal and idle timers derive from it, so that they do not grow with the lease.
  Duration confirmation_timeout = 10s;

  // A shard must be healthy for this long before it gets a slice or a buddy role back. The value
  // doubles with each further failure of that shard, up to `max_hold_down`.
  Duration hold_down = 5s;
  Duration max_hold_down = 60s;

  // Gives each slice of a shard another buddy, so that a takeover adds a fraction of a shard's load
  // to each of several shards instead of doubling the load of one. Without it, fewer pairs of
  // simultaneous failures lose sessions, but shards must run below half of their capacity.
  // See journal/buddy-layout.md.
  bool spread_buddies = true;
  // Replaces an unreachable buddy before the end of the learner's snapshot, so that admission
  // resumes in a time that does not grow with the table. It is off because a buddy that was only
  // paused has then lost its role, and the loss of the owner before that end loses the slice.
  // Enable it if tables are large, machines do not pause, and no router runs release 0.7.0.
  // See journal/bug-paused-replica-loses-a-slice.md.
  bool admit_during_snapshot = false;

  // An idle log sends an empty segment this often. Its ack renews the lease.
  Duration keepalive_interval = 50ms;
  // The bounds of the retransmission timeout, which follows the round-trip time.
  Duration min_retransmission_timeout = 2ms;
  Duration max_retransmission_timeout = 50ms;
  // A buddy or learner that leaves a segment unacked for this long is replaced. A takeover waits
  // as long if no witness answers, or if the buddy's worker was deposed within `hold_down`.
  Duration ack_timeout = 250ms;
  // The least time between two chunks of a snapshot. If it is 0, only the limits of the stream
  // apply.
  Duration min_snapshot_chunk_interval = 0s;
  // How long the link to a candidate for buddy may take to come up before others are tried too.
  Duration candidate_timeout = 40ms;
  // How long the owner in a handoff waits for its log to be committed.
  Duration handoff_timeout = 100ms;
  // How long a former replica keeps relaying, while the fabric learns the new routes.
  Duration relay_period = 500ms;
  // The least time between two attempts at a store request.
  Duration store_retry_interval = 50ms;
  // How long live replicas have to repair a record from an old backup before the slice is reset.
  Duration reset_delay = 2s;

  bool operator==(const Settings&) const = default;
};

absl::Status ValidateSettings(const Settings& settings);

}  // namespace shardnat::replication
