#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "store/transaction.h"

namespace shardnat::store {

// One incarnation of one shard. A shard that starts without its tables is another replica.
struct ReplicaId {
  ShardId shard{};
  Incarnation incarnation = 0;

  auto operator<=>(const ReplicaId&) const = default;
};

// An address group is a slice with addresses of the AddressPool. It outlives every shard: a drain
// hands it over with its sessions.
enum class SliceKind : uint8_t {
  kNative,  // A part of its native shard's prefix.
  kSharedGroup,
  kDedicatedGroup,  // The home of no bucket. Flows reach it by referral.
};

std::string_view GetName(SliceKind kind);  // "native", "shared" or "dedicated".

// A replica that its slice's record no longer names, and whose lease may still run.
struct FormerReplica {
  SliceId slice{};    // Of that record, which may be a removed slice with the same addresses.
  ReplicaId replica;  // With incarnation 0, the entry stands for several, and can only expire.
  uint64_t generation = 0;  // Of the write that has ended its role.
  Duration lease{};         // The lease ends at most this long after that write.

  auto operator<=>(const FormerReplica&) const = default;
};

// Keeps a record within one message.
inline constexpr size_t kMaxFormerReplicaCount = 16;

// Names the replicas that hold every session of a slice. It changes only by compare-and-swap.
struct SliceRecord {
  bool IsGroup() const { return kind != SliceKind::kNative; }
  bool HasWholeBuddy() const { return buddy && !is_buddy_partial; }

  SliceId id{};
  Ipv4Prefix prefix;       // Of a group, the first block, which also names it.
  ShardId native_shard{};  // Its owner while that shard is active and healthy.
  // Increases with every write. Unlike the revision, it is comparable across a restore of the
  // store.
  uint64_t generation = 0;
  Epoch epoch = 0;
  ReplicaId owner;
  std::optional<ReplicaId> buddy;  // Absent from a creation or reset until the first replace_buddy.
  // Every commit needs `buddy`, but it may still lack sessions that are older than its snapshot.
  // Such a record has no `outgoing_buddy`, and fewer than kMaxFormerReplicaCount former replicas.
  bool is_buddy_partial = false;
  // The working buddy that this generation has replaced. The owner may go on renewing its lease
  // with that buddy until either knows this record, so `buddy` takes over only after that.
  std::optional<ReplicaId> outgoing_buddy;
  // The epoch of the last creation or reset, whose owner starts with an empty table. If it is above
  // 1, the addresses have been in use, and that owner first quarantines all ports.
  Epoch initial_epoch = 0;
  uint32_t reset_count = 0;  // How often both replicas were lost.
  bool removed = false;      // The record remains so that a later slice gets a higher epoch.
  // A removed slice with these addresses may have left live flows. On a removed slice, it did.
  bool inherits_lost_flows = false;
  // No flow has had one of the addresses before `initial_epoch`, whose owner quarantines nothing.
  bool has_unused_addresses = false;
  SliceKind kind = SliceKind::kNative;
  // Neither replica has a longer lease, whatever its settings. 0 before the first buddy, and in a
  // record of release 0.6.0, whose leases are shorter than the quarantine after a reset.
  Duration lease{};
  std::vector<FormerReplica> former_replicas;  // Oldest first.

  Revision revision = 0;  // Of the key; not part of the value.

  bool operator==(const SliceRecord&) const = default;
};

// Whether `left` is a later record than `right` of the same slice, even across a store's restore.
bool IsNewer(const SliceRecord& left, const SliceRecord& right);

// Whether some sequence of writes leads from `right` to `left`. A newer record for which this is
// false was lost by the store, which then accepted another write in its place.
bool MayDescendFrom(const SliceRecord& left, const SliceRecord& right);

void AddFormerReplica(SliceRecord& record, FormerReplica entry);
// Adds the owner and the buddy of `previous` to `record`. The write of `generation` ends their
// roles.
void AddLostReplicas(SliceRecord& record, const SliceRecord& previous, uint64_t generation);

// Returns the record that follows `record` when `owner` restarts the slice with no sessions.
SliceRecord MakeResetRecord(const SliceRecord& previous, ReplicaId owner);

Transaction::Write EncodeRecord(const SliceRecord& record);
absl::StatusOr<SliceRecord> DecodeSliceRecord(const KeyValue& entry);

}  // namespace shardnat::store
