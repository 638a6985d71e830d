#include "placement/map_codec.h"

#include <algorithm>

#include "absl/container/btree_map.h"
#include "base/bytes.h"
#include "base/status.h"
#include "placement/placement.pb.h"

namespace shardnat::placement {
namespace {

void EncodePairs(std::span<const Holding> pairs, proto::Map::BucketSlices& message) {
  Bucket previous_bucket = 0;
  for (const Holding& pair : pairs) {
    message.add_bucket_increments(pair.bucket - std::exchange(previous_bucket, pair.bucket));
    message.add_slices(ToNumber(pair.slice));
  }
}

absl::StatusOr<std::vector<Holding>> DecodePairs(const proto::Map::BucketSlices& message,
                                                 size_t bucket_count) {
  if (message.bucket_increments_size() != message.slices_size()) {
    return MakeInvalidArgument("placement map pairs {} buckets with {} slices",
                               message.bucket_increments_size(), message.slices_size());
  }
  std::vector<Holding> pairs;
  Bucket bucket = 0;
  for (int index = 0; index < message.slices_size(); ++index) {
    bucket += message.bucket_increments(index);
    if (bucket >= bucket_count) {
      return MakeInvalidArgument("placement map names bucket {} of {}", bucket, bucket_count);
    }
    pairs.push_back({bucket, static_cast<SliceId>(message.slices(index))});
  }
  return pairs;
}

void EncodeSlices(const PlacementMap& map, const PlacementMap* base, proto::Map& message) {
  for (const SliceEntry& slice : map.slices()) {
    const SliceEntry* known = base == nullptr ? nullptr : base->FindSlice(slice.id);
    if (known != nullptr && *known == slice) continue;
    proto::Map::Slice& entry = *message.add_slices();
    entry.set_id(ToNumber(slice.id));
    entry.set_prefix_base(slice.prefix.base.value);
    entry.set_prefix_length(slice.prefix.length);
    entry.set_weight(slice.weight);
    for (const Ipv4Prefix prefix : slice.added_prefixes) {
      proto::Map::Prefix& added = *entry.add_added_prefixes();
      added.set_base(prefix.base.value);
      added.set_length(prefix.length);
    }
  }
  if (base == nullptr) return;
  for (const SliceEntry& slice : base->slices()) {
    if (map.FindSlice(slice.id) == nullptr) message.add_removed_slices(ToNumber(slice.id));
  }
}

absl::StatusOr<std::vector<SliceEntry>> DecodeSlices(const proto::Map& message,
                                                     const PlacementMap* base) {
  absl::btree_map<SliceId, SliceEntry> slices_by_id;
  if (base != nullptr) {
    for (const SliceEntry& slice : base->slices()) slices_by_id[slice.id] = slice;
  }
  for (const uint32_t id : message.removed_slices()) slices_by_id.erase(static_cast<SliceId>(id));
  for (const proto::Map::Slice& slice : message.slices()) {
    const auto decode_prefix = [&](uint32_t address,
                                   uint32_t length) -> absl::StatusOr<Ipv4Prefix> {
      if (length <= 32) return Ipv4Prefix{{address}, static_cast<uint8_t>(length)};
      return MakeInvalidArgument("slice {} has prefix length {}", slice.id(), length);
    };
    SliceEntry entry{.id = static_cast<SliceId>(slice.id()), .weight = slice.weight()};
    ASSIGN_OR_RETURN(entry.prefix, decode_prefix(slice.prefix_base(), slice.prefix_length()));
    for (const proto::Map::Prefix& added : slice.added_prefixes()) {
      ASSIGN_OR_RETURN(entry.added_prefixes.emplace_back(),
                       decode_prefix(added.base(), added.length()));
    }
    slices_by_id[entry.id] = entry;
  }
  std::vector<SliceEntry> slices;
  slices.reserve(slices_by_id.size());
  for (const auto& [id, slice] : slices_by_id) slices.push_back(slice);
  return slices;
}

void EncodeHomes(const PlacementMap& map, const PlacementMap* base, proto::Map& message) {
  if (base == nullptr) {
    message.mutable_homes()->resize(map.bucket_count() * sizeof(SliceId));
    auto* homes = reinterpret_cast<uint8_t*>(message.mutable_homes()->data());
    for (Bucket bucket = 0; bucket < map.bucket_count(); ++bucket) {
      Store16(homes + bucket * sizeof(SliceId), ToNumber(map.GetHome(bucket)));
    }
    return;
  }
  std::vector<Holding> changes;
  for (Bucket bucket = 0; bucket < map.bucket_count(); ++bucket) {
    if (map.GetHome(bucket) != base->GetHome(bucket))
      changes.push_back({bucket, map.GetHome(bucket)});
  }
  message.set_base_version(base->version());
  EncodePairs(changes, *message.mutable_changed_homes());
}

absl::StatusOr<std::vector<SliceId>> DecodeHomes(const proto::Map& message,
                                                 const PlacementMap* base) {
  if (base == nullptr) {
    const Bytes bytes = AsBytes(message.homes());
    std::vector<SliceId> homes(bytes.size() / sizeof(SliceId));
    for (Bucket bucket = 0; bucket < homes.size(); ++bucket) {
      homes[bucket] = SliceId{Load16(&bytes[bucket * sizeof(SliceId)])};
    }
    return homes;
  }
  std::vector<SliceId> homes = base->contents().homes;
  ASSIGN_OR_RETURN(const auto changes, DecodePairs(message.changed_homes(), homes.size()));
  for (const Holding& change : changes) homes[change.bucket] = change.slice;
  return homes;
}

void EncodeRemovalVersions(const PlacementMap& map, proto::Map& message) {
  Bucket previous_bucket = 0;
  for (Bucket bucket = 0; bucket < map.contents().removal_versions.size(); ++bucket) {
    if (map.GetRemovalVersion(bucket) == 0) continue;
    message.add_removal_bucket_increments(bucket - std::exchange(previous_bucket, bucket));
    message.add_removal_versions(map.GetRemovalVersion(bucket));
  }
}

absl::StatusOr<std::vector<MapVersion>> DecodeRemovalVersions(const proto::Map& message,
                                                              size_t bucket_count) {
  if (message.removal_bucket_increments_size() != message.removal_versions_size()) {
    return MakeInvalidArgument("placement map pairs {} buckets with {} removal versions",
                               message.removal_bucket_increments_size(),
                               message.removal_versions_size());
  }
  std::vector<MapVersion> versions(message.removal_versions().empty() ? 0 : bucket_count);
  Bucket bucket = 0;
  for (int index = 0; index < message.removal_versions_size(); ++index) {
    bucket += message.removal_bucket_increments(index);
    const MapVersion version = message.removal_versions(index);
    if (bucket >= bucket_count || version > message.version()) {
      return MakeInvalidArgument("placement map {} has removal version {} for bucket {} of {}",
                                 message.version(), version, bucket, bucket_count);
    }
    versions[bucket] = version;
  }
  return versions;
}

}  // namespace

std::string EncodeMap(const PlacementMap& map, MapDetail detail, const PlacementMap* base) {
  proto::Map message;
  message.set_version(map.version());
  message.set_hash_key(std::string(AsStringView(map.contents().hash_key)));
  EncodeSlices(map, base, message);
  EncodeHomes(map, base, message);
  if (detail == MapDetail::kWithHolders) {
    EncodePairs(map.contents().holdings, *message.mutable_holdings());
    EncodeRemovalVersions(map, message);
    const std::vector<uint64_t>& times_ms = map.contents().creation_times_ms;
    message.mutable_creation_times_ms()->Add(times_ms.begin(), times_ms.end());
  }
  return message.SerializeAsString();
}

absl::StatusOr<MapPointer> DecodeMap(const std::string& encoding, const PlacementMap* base) {
  proto::Map message;
  PlacementMap::Contents contents;
  if (!message.ParseFromString(encoding) || message.hash_key().size() != contents.hash_key.size()) {
    return MakeInvalidArgument("placement map of {} bytes is malformed", encoding.size());
  }
  contents.version = message.version();
  std::ranges::copy(message.hash_key(), contents.hash_key.begin());
  if (message.base_version() == 0) base = nullptr;
  if (message.base_version() != (base == nullptr ? 0 : base->version())) {
    return MakeInvalidArgument("placement map delta needs version {}", message.base_version());
  }
  if (base != nullptr && base->contents().hash_key != contents.hash_key) {
    return absl::InvalidArgumentError("placement map delta has another hash key than its base");
  }
  ASSIGN_OR_RETURN(contents.slices, DecodeSlices(message, base));
  ASSIGN_OR_RETURN(contents.homes, DecodeHomes(message, base));
  ASSIGN_OR_RETURN(contents.holdings, DecodePairs(message.holdings(), contents.homes.size()));
  ASSIGN_OR_RETURN(contents.removal_versions,
                   DecodeRemovalVersions(message, contents.homes.size()));
  contents.creation_times_ms = {message.creation_times_ms().begin(),
                                message.creation_times_ms().end()};
  return PlacementMap::Create(std::move(contents));
}

}  // namespace shardnat::placement
