#include "placement/maglev.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/random.h"
#include "base/status.h"

namespace shardnat::placement {
namespace {

bool IsPrime(uint64_t number) {
  for (uint64_t divisor = 2; divisor * divisor <= number; ++divisor) {
    if (number % divisor == 0) return false;
  }
  return number >= 2;
}

// One slice's Maglev permutation of the buckets.
class PreferenceOrder {
 public:
  PreferenceOrder(SliceId slice, uint32_t bucket_count)
      : bucket_count_(bucket_count), remaining_count_(bucket_count) {
    Random random(ToNumber(slice));
    bucket_ = random.DrawBelow(bucket_count);
    stride_ = 1 + random.DrawBelow(bucket_count - 1);
  }

  template <typename Predicate>
  std::optional<Bucket> FindNextBucket(const Predicate& is_eligible) {
    while (remaining_count_ > 0) {
      --remaining_count_;
      bucket_ = (bucket_ + stride_) % bucket_count_;
      if (is_eligible(bucket_)) return bucket_;
    }
    return std::nullopt;
  }

 private:
  uint32_t bucket_count_;
  uint32_t remaining_count_;
  Bucket bucket_;
  uint32_t stride_;
};

// Moves buckets from slices above their share to slices below it. It refers to a slice by its index
// in `slices`; the index slices.size() stands for "no home", whose share is 0.
class Rebalancer {
 public:
  Rebalancer(std::vector<SliceEntry> slices, uint32_t bucket_count)
      : slices_(std::move(slices)),
        home_indexes_(bucket_count, slices_.size()),
        holders_(bucket_count),
        surpluses_(slices_.size() + 1) {
    std::ranges::sort(slices_, {}, &SliceEntry::id);
  }

  void LoadAssignment(const PlacementMap& map) {
    removal_versions_ = map.contents().removal_versions;
    const auto record_removal = [&](Bucket bucket) {
      removal_versions_.resize(map.bucket_count());
      removal_versions_[bucket] = map.version() + 1;
    };
    for (Bucket bucket = 0; bucket < map.bucket_count(); ++bucket) {
      home_indexes_[bucket] = FindIndex(map.GetHome(bucket));
      if (home_indexes_[bucket] == slices_.size()) record_removal(bucket);
    }
    for (const Holding& holding : map.contents().holdings) {
      if (FindIndex(holding.slice) < slices_.size()) {
        holders_[holding.bucket].push_back(holding.slice);
      } else {
        record_removal(holding.bucket);
      }
    }
  }

  absl::StatusOr<MapPointer> BuildMap(MapVersion version, const BucketHashKey& hash_key,
                                      std::vector<uint64_t> creation_times_ms = {}) {
    RETURN_IF_ERROR(ComputeSurpluses());
    ReturnBucketsToHolders();
    for (size_t limit = 0; limit <= kMaxPreviousHolderCount; ++limit) MoveBuckets(limit);

    PlacementMap::Contents contents{.version = version,
                                    .hash_key = hash_key,
                                    .slices = slices_,
                                    .removal_versions = removal_versions_,
                                    .creation_times_ms = std::move(creation_times_ms)};
    for (Bucket bucket = 0; bucket < home_indexes_.size(); ++bucket) {
      contents.homes.push_back(slices_[home_indexes_[bucket]].id);
      std::ranges::sort(holders_[bucket]);
      for (const SliceId holder : holders_[bucket]) {
        if (holder != contents.homes.back()) contents.holdings.push_back({bucket, holder});
      }
    }
    return PlacementMap::Create(std::move(contents));
  }

 private:
  size_t FindIndex(SliceId slice) const {
    const auto entry = std::ranges::lower_bound(slices_, slice, {}, &SliceEntry::id);
    return entry != slices_.end() && entry->id == slice ? entry - slices_.begin() : slices_.size();
  }

  absl::Status ComputeSurpluses() {
    uint64_t total_weight = 0;
    for (const SliceEntry& slice : slices_) total_weight += slice.weight;
    if (total_weight == 0) {
      return MakeFailedPrecondition("the change would leave no active shard for new flows");
    }
    for (const size_t index : home_indexes_) ++surpluses_[index];

    size_t remainder = home_indexes_.size();
    std::vector<size_t> rounded_down_indexes;
    for (size_t index = 0; index < slices_.size(); ++index) {
      const uint64_t scaled_share = home_indexes_.size() * slices_[index].weight;
      surpluses_[index] -= scaled_share / total_weight;
      remainder -= scaled_share / total_weight;
      if (scaled_share % total_weight != 0) rounded_down_indexes.push_back(index);
    }
    // Rounding up the shares of slices that already have the extra bucket avoids moving it.
    std::ranges::stable_sort(rounded_down_indexes, std::greater(),
                             [&](size_t index) { return surpluses_[index]; });
    for (size_t rank = 0; rank < remainder; ++rank) --surpluses_[rounded_down_indexes[rank]];
    return absl::OkStatus();
  }

  // A slice below its share first takes back the buckets in which it may still have sessions, which
  // lengthens no list of previous holders.
  void ReturnBucketsToHolders() {
    for (Bucket bucket = 0; bucket < home_indexes_.size(); ++bucket) {
      if (surpluses_[home_indexes_[bucket]] <= 0) continue;
      const auto holder = std::ranges::find_if(
          holders_[bucket], [&](SliceId slice) { return surpluses_[FindIndex(slice)] < 0; });
      if (holder != holders_[bucket].end()) MoveBucket(bucket, FindIndex(*holder));
    }
  }

  // Lets the slices below their share take turns claiming buckets that have at most
  // `max_holder_count` previous holders.
  void MoveBuckets(size_t max_holder_count) {
    const auto is_eligible = [&](Bucket bucket) {
      return surpluses_[home_indexes_[bucket]] > 0 && holders_[bucket].size() <= max_holder_count;
    };
    std::vector<std::pair<size_t, PreferenceOrder>> claimants;
    for (size_t index = 0; index < slices_.size(); ++index) {
      if (surpluses_[index] >= 0) continue;
      claimants.emplace_back(index, PreferenceOrder(slices_[index].id, home_indexes_.size()));
    }
    while (!claimants.empty()) {
      for (auto& [index, order] : claimants) {
        const std::optional<Bucket> bucket = order.FindNextBucket(is_eligible);
        // No bucket becomes eligible later, so the other claimants would find none either.
        if (!bucket) return;
        MoveBucket(*bucket, index);
      }
      std::erase_if(claimants,
                    [&](const auto& claimant) { return surpluses_[claimant.first] == 0; });
    }
  }

  void MoveBucket(Bucket bucket, size_t new_index) {
    const size_t old_index = std::exchange(home_indexes_[bucket], new_index);
    --surpluses_[old_index];
    ++surpluses_[new_index];
    if (old_index < slices_.size()) holders_[bucket].push_back(slices_[old_index].id);
  }

  std::vector<SliceEntry> slices_;
  std::vector<size_t> home_indexes_;  // Indexed by bucket.
  std::vector<HolderList> holders_;   // Indexed by bucket.
  std::vector<int64_t> surpluses_;    // Buckets held minus the share.
  std::vector<MapVersion> removal_versions_;
};

}  // namespace

absl::StatusOr<MapPointer> CreateFirstMap(std::vector<SliceEntry> slices,
                                          const BucketHashKey& hash_key, uint32_t bucket_count) {
  if (!IsPrime(bucket_count))
    return MakeInvalidArgument("bucket_count {} is not prime", bucket_count);
  return Rebalancer(std::move(slices), bucket_count).BuildMap(1, hash_key);
}

absl::StatusOr<MapPointer> CreateNextMap(const PlacementMap& map, std::vector<SliceEntry> slices,
                                         uint64_t creation_time_ms) {
  constexpr size_t kMaxCreationTimeCount = 1024;
  std::vector<uint64_t> times_ms = map.contents().creation_times_ms;
  if (times_ms.size() >= kMaxCreationTimeCount) times_ms.erase(times_ms.begin());
  times_ms.push_back(creation_time_ms);
  Rebalancer rebalancer(std::move(slices), map.bucket_count());
  rebalancer.LoadAssignment(map);
  return rebalancer.BuildMap(map.version() + 1, map.contents().hash_key, std::move(times_ms));
}

}  // namespace shardnat::placement
