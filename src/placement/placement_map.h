#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/inlined_vector.h"
#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"

namespace shardnat::placement {

using Bucket = uint32_t;
using BucketHashKey = std::array<uint8_t, 16>;

// A bucket count is prime, as Maglev's permutations require. Simulations use smaller ones.
inline constexpr uint32_t kDefaultBucketCount = 65'537;
inline constexpr size_t kMaxPreviousHolderCount = 8;

using HolderList = absl::InlinedVector<SliceId, kMaxPreviousHolderCount>;

struct SliceEntry {
  std::vector<Ipv4Prefix> ListPrefixes() const;
  uint64_t GetAddressCount() const;
  bool Contains(Ipv4Address address) const;

  SliceId id{};
  Ipv4Prefix prefix;
  uint32_t weight = 0;  // Relative share of the buckets; 0 while the slice's shard drains.
  std::vector<Ipv4Prefix> added_prefixes{};  // Only an address group has more than `prefix`.

  bool operator==(const SliceEntry&) const = default;
};

// States that `slice` was the home of `bucket` and may still have sessions in it.
struct Holding {
  Bucket bucket = 0;
  SliceId slice{};

  auto operator<=>(const Holding&) const = default;
};

// One immutable version of the table from bucket to home slice and previous holders. Two copies of
// one version have the same homes, but one may lack holders that have released their buckets.
class PlacementMap {
 public:
  struct Contents {
    MapVersion version = 0;
    BucketHashKey hash_key{};        // The same in every version.
    std::vector<SliceEntry> slices;  // Sorted by id.
    std::vector<SliceId> homes;      // Indexed by bucket.
    std::vector<Holding> holdings;   // Sorted. Never names a bucket's home.
    // Indexed by bucket, or empty if all are 0. See GetRemovalVersion().
    std::vector<MapVersion> removal_versions;
    // Of the last versions, ending with this one. See GetCreationTimeMs().
    std::vector<uint64_t> creation_times_ms{};
  };

  // Fails if `contents` breaks a rule stated above or names a slice that is not in `slices`.
  static absl::StatusOr<std::shared_ptr<const PlacementMap>> Create(Contents contents);

  MapVersion version() const { return contents_.version; }
  uint32_t bucket_count() const { return contents_.homes.size(); }
  std::span<const SliceEntry> slices() const { return contents_.slices; }
  const Contents& contents() const { return contents_; }

  Bucket GetBucket(TenantId tenant, Ipv4Address inside_address, Ipv4Address remote_address) const;
  SliceId GetHome(Bucket bucket) const { return contents_.homes[bucket]; }
  void PrefetchHome(Bucket bucket) const;
  // Whether `slice` is the home of any bucket. Linear in the number of buckets.
  bool IsHome(SliceId slice) const;
  // Sorted by id.
  HolderList GetPreviousHolders(Bucket bucket) const;
  // The sorted buckets of which `slice` is a previous holder. Linear in the number of holdings.
  std::vector<Bucket> GetHeldBuckets(SliceId slice) const;
  // Whether GetHeldBuckets() is not empty, in logarithmic time.
  bool IsPreviousHolder(SliceId slice) const { return previous_holders_.contains(slice); }
  // The last version that removed the home or a previous holder of `bucket`, and with it that
  // slice's referrals, or 0. Only a forced removal does that.
  MapVersion GetRemovalVersion(Bucket bucket) const {
    return contents_.removal_versions.empty() ? 0 : contents_.removal_versions[bucket];
  }
  MapVersion GetLastRemovalVersion() const { return last_removal_version_; }
  // The Unix time at which `version`, this one or an ancestor, was created, or 0 if it is unknown.
  // It distinguishes the maps with one version that a restore of the store allows.
  uint64_t GetCreationTimeMs(MapVersion version) const {
    const std::vector<uint64_t>& times_ms = contents_.creation_times_ms;
    const size_t age = contents_.version - version;
    return age < times_ms.size() ? times_ms[times_ms.size() - 1 - age] : 0;
  }
  // Returns null if the map has no such slice. Never null for a home or a holder.
  const SliceEntry* FindSlice(SliceId slice) const;

  // Returns this version without the `released` holdings, which must be sorted.
  std::shared_ptr<const PlacementMap> RemoveHoldings(std::span<const Holding> released) const;

 private:
  explicit PlacementMap(Contents contents);

  Contents contents_;
  MapVersion last_removal_version_ = 0;
  absl::btree_set<SliceId> previous_holders_;
  // For each group of consecutive buckets, the number of holdings in the groups before it.
  std::vector<uint32_t> group_offsets_;
};

using MapPointer = std::shared_ptr<const PlacementMap>;

inline MapVersion GetVersion(const MapPointer& map) { return map ? map->version() : 0; }

}  // namespace shardnat::placement
