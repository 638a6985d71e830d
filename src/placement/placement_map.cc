#include "placement/placement_map.h"

#include <sodium.h>

#include <algorithm>
#include <bitset>
#include <numeric>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/status.h"

namespace shardnat::placement {
namespace {

constexpr Bucket kBucketsPerGroup = 16;

using SliceSet = std::bitset<size_t{1} << 16>;

absl::Status ValidateHoldings(const PlacementMap::Contents& contents, const SliceSet& slices) {
  const std::vector<Holding>& holdings = contents.holdings;
  for (size_t index = 0; index < holdings.size(); ++index) {
    const Holding& holding = holdings[index];
    if (holding.bucket >= contents.homes.size() || !slices[ToNumber(holding.slice)] ||
        contents.homes[holding.bucket] == holding.slice ||
        (index > 0 && holdings[index - 1] >= holding)) {
      return MakeInvalidArgument("slice {} is an invalid previous holder of bucket {}",
                                 ToNumber(holding.slice), holding.bucket);
    }
    if (index >= kMaxPreviousHolderCount &&
        holdings[index - kMaxPreviousHolderCount].bucket == holding.bucket) {
      return MakeFailedPrecondition(
          "bucket {} would have more than {} previous holders; wait until the sessions left by "
          "earlier placement changes have ended",
          holding.bucket, kMaxPreviousHolderCount);
    }
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<Ipv4Prefix> SliceEntry::ListPrefixes() const {
  std::vector<Ipv4Prefix> prefixes = {prefix};
  prefixes.insert(prefixes.end(), added_prefixes.begin(), added_prefixes.end());
  return prefixes;
}

uint64_t SliceEntry::GetAddressCount() const {
  uint64_t count = prefix.GetAddressCount();
  for (const Ipv4Prefix added : added_prefixes) count += added.GetAddressCount();
  return count;
}

bool SliceEntry::Contains(Ipv4Address address) const {
  const auto has_address = [&](Ipv4Prefix added) { return added.Contains(address); };
  return prefix.Contains(address) || std::ranges::any_of(added_prefixes, has_address);
}

PlacementMap::PlacementMap(Contents contents) : contents_(std::move(contents)) {
  if (!contents_.removal_versions.empty()) {
    last_removal_version_ = std::ranges::max(contents_.removal_versions);
  }
  if (contents_.holdings.empty()) return;
  group_offsets_.resize(bucket_count() / kBucketsPerGroup + 2);
  SliceSet holders;
  for (const Holding& holding : contents_.holdings) {
    holders[ToNumber(holding.slice)] = true;
    ++group_offsets_[holding.bucket / kBucketsPerGroup + 1];
  }
  std::partial_sum(group_offsets_.begin(), group_offsets_.end(), group_offsets_.begin());
  for (const SliceEntry& slice : contents_.slices) {
    if (holders[ToNumber(slice.id)]) previous_holders_.insert(slice.id);
  }
}

absl::StatusOr<MapPointer> PlacementMap::Create(Contents contents) {
  if (contents.version == 0 || contents.homes.empty()) {
    return MakeInvalidArgument("placement map has version {} and {} buckets; both must be positive",
                               contents.version, contents.homes.size());
  }
  if (std::ranges::adjacent_find(contents.slices, std::greater_equal(), &SliceEntry::id) !=
      contents.slices.end()) {
    return MakeInvalidArgument("the slice ids of the placement map are not strictly increasing");
  }
  SliceSet slices;
  for (const SliceEntry& slice : contents.slices) slices[ToNumber(slice.id)] = true;
  for (const SliceId home : contents.homes) {
    if (!slices[ToNumber(home)]) {
      return MakeInvalidArgument("home slice {} is not in the placement map", ToNumber(home));
    }
  }
  RETURN_IF_ERROR(ValidateHoldings(contents, slices));
  return MapPointer(new PlacementMap(std::move(contents)));
}

Bucket PlacementMap::GetBucket(TenantId tenant, Ipv4Address inside_address,
                               Ipv4Address remote_address) const {
  std::array<uint8_t, 12> input;
  Store32(&input[0], ToNumber(tenant));
  Store32(&input[4], inside_address.value);
  Store32(&input[8], remote_address.value);
  std::array<uint8_t, crypto_shorthash_siphash24_BYTES> hash;
  crypto_shorthash_siphash24(hash.data(), input.data(), input.size(), contents_.hash_key.data());
  return uint64_t{Load32(hash.data())} * bucket_count() >> 32;
}

void PlacementMap::PrefetchHome(Bucket bucket) const { PrefetchRange(&contents_.homes[bucket], 1); }

bool PlacementMap::IsHome(SliceId slice) const {
  return std::ranges::find(contents_.homes, slice) != contents_.homes.end();
}

HolderList PlacementMap::GetPreviousHolders(Bucket bucket) const {
  HolderList holders;
  const std::span<const Holding> holdings = contents_.holdings;
  if (holdings.empty()) return holders;
  for (const Holding& holding : holdings.subspan(group_offsets_[bucket / kBucketsPerGroup])) {
    if (holding.bucket > bucket) break;
    if (holding.bucket == bucket) holders.push_back(holding.slice);
  }
  return holders;
}

std::vector<Bucket> PlacementMap::GetHeldBuckets(SliceId slice) const {
  std::vector<Bucket> buckets;
  for (const Holding& holding : contents_.holdings) {
    if (holding.slice == slice) buckets.push_back(holding.bucket);
  }
  return buckets;
}

const SliceEntry* PlacementMap::FindSlice(SliceId slice) const {
  const auto entry = std::ranges::lower_bound(contents_.slices, slice, {}, &SliceEntry::id);
  return entry != contents_.slices.end() && entry->id == slice ? &*entry : nullptr;
}

MapPointer PlacementMap::RemoveHoldings(std::span<const Holding> released) const {
  Contents contents = contents_;
  contents.holdings.clear();
  std::ranges::set_difference(contents_.holdings, released, std::back_inserter(contents.holdings));
  return MapPointer(new PlacementMap(std::move(contents)));
}

}  // namespace shardnat::placement
