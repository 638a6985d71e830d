#pragma once

// What a replica needs from the shard worker that drives it.

#include <string_view>

#include "base/bytes.h"
#include "base/counters.h"
#include "base/ids.h"
#include "base/node_core.h"
#include "replication/settings.h"
#include "replication/table_room.h"
#include "replication/uplink_report.h"
#include "store/cluster_state.h"

namespace shardnat::replication {

// The largest message between two replicas, in bytes.
inline constexpr size_t kMaxMessageSize = 1260;

struct PeerLink {
  bool is_up = false;
  bool is_degraded =
      false;  // Lossy or slow, unless most of this worker's links to routers are too.
  bool is_peer_congested = false;  // See wire::LinkHeader::kCongested.
  bool has_version_mismatch = false;
  Incarnation incarnation = 0;  // Of the last handshake; 0 before the first.
  UplinkReport uplink{};
};

// How well a worker could serve a slice, by its paths to the fabric, the internet and the hosts.
// Greater is better. A slice leaves an owner whose health is below its buddy's.
enum class Health : uint8_t { kUnusable, kImpaired, kHealthy };

// No method may call back into a replica.
class Environment {
 public:
  virtual ~Environment() = default;

  // Sends `message`, unreliably, to the worker of `shard` that serves `slice`.
  virtual void SendToPeer(SliceId slice, ShardId shard, Bytes message) = 0;

  // The state of the link to that worker. Both methods open the link if necessary. It may be closed
  // once neither has been called for it for Settings::GetConfirmationTimeout().
  virtual PeerLink GetPeerLink(SliceId slice, ShardId shard) = 0;

  virtual Health GetHealth() const = 0;
  // Whether a path that every slice needs is dead. If not, too much traffic can explain any health.
  virtual bool IsCutOff() const { return GetHealth() == Health::kUnusable; }
  // Whether most paths to the routers are unhealthy, even if GetHealth() excuses it as congestion.
  virtual bool MayBeSaturated() const { return false; }
  // Whether the paths have been slow or lossy since slices moved here, so that another move would
  // only pass the load on.
  virtual bool IsSaturated() const { return false; }
  virtual TableRoom GetTableRoom() const { return {}; }
  // Whether the worker is so short of CPU time that its iterations are late.
  virtual bool IsLate() const { return false; }
  virtual UplinkReport GetUplinkReport() const = 0;
  // Whether a host is silent, and no other shard is reachable that could tell whether it is dead.
  virtual bool MayBeCutFromHost() const = 0;

  // Whether the lease of any worker of this shard covers `slice`.
  virtual bool MayTranslate(SliceId /*slice*/) const { return false; }

  // The worker's latest view of the store. Replicas keep no reference to it.
  virtual const store::ClusterState& GetClusterState() const = 0;
};

enum class Counter : uint8_t {
  kTakeover,
  kHandoff,
  kReset,
  kResumption,
  kDeposition,
  kBuddyReplacement,
  kLeaseExpiry,
  kUnknownOutcome,
  kRecordRepair,
  kSnapshotStarted,
  kSnapshotInstalled,
  kRetransmission,
  kInvalidMessage,
  kCount,
};

std::string_view GetName(Counter counter);

// Shared by the replicas of one worker, which it must outlive.
struct Context {
  store::ReplicaId self;
  const Settings settings;
  const Duration heartbeat_interval;  // Of the links between shards.
  Environment& environment;
  store::StoreClient& store;
  EventSink& events;
  Counters<Counter> counters;
  Time last_deposition_time = Time::min();  // When one of them last lost its slice by a takeover.
  // The snapshots in progress, which share the worker's bounds.
  uint32_t incoming_snapshot_count = 0;
  uint32_t outgoing_snapshot_count = 0;
  // The mean round trip to this worker's followers while it has no snapshot in progress.
  Duration idle_round_trip_time{};
  bool is_awaiting_shards = false;  // See RestoreBarrier.
};

}  // namespace shardnat::replication
