#include "placement/map_codec.h"

#include <algorithm>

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
  if (message.base_version() == 0) {
    const Bytes bytes = AsBytes(message.homes());
    std::vector<SliceId> homes(bytes.size() / sizeof(SliceId));
    for (Bucket bucket = 0; bucket < homes.size(); ++bucket) {
      homes[bucket] = SliceId{Load16(&bytes[bucket * sizeof(SliceId)])};
    }
    return homes;
  }
  if (base == nullptr || base->version() != message.base_version()) {
    return MakeInvalidArgument("placement map delta needs version {}", message.base_version());
  }
  std::vector<SliceId> homes = base->contents().homes;
  ASSIGN_OR_RETURN(const auto changes, DecodePairs(message.changed_homes(), homes.size()));
  for (const Holding& change : changes) homes[change.bucket] = change.slice;
  return homes;
}

}  // namespace

std::string EncodeMap(const PlacementMap& map, MapDetail detail, const PlacementMap* base) {
  proto::Map message;
  message.set_version(map.version());
  message.set_hash_key(std::string(AsStringView(map.contents().hash_key)));
  for (const SliceEntry& slice : map.slices()) {
    proto::Map::Slice& entry = *message.add_slices();
    entry.set_id(ToNumber(slice.id));
    entry.set_prefix_base(slice.prefix.base.value);
    entry.set_prefix_length(slice.prefix.length);
    entry.set_weight(slice.weight);
  }
  EncodeHomes(map, base, message);
  if (detail == MapDetail::kWithHolders)
    EncodePairs(map.contents().holdings, *message.mutable_holdings());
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
  for (const proto::Map::Slice& slice : message.slices()) {
    if (slice.prefix_length() > 32) {
      return MakeInvalidArgument("slice {} has prefix length {}", slice.id(),
                                 slice.prefix_length());
    }
    contents.slices.push_back({static_cast<SliceId>(slice.id()),
                               {{slice.prefix_base()}, static_cast<uint8_t>(slice.prefix_length())},
                               slice.weight()});
  }
  ASSIGN_OR_RETURN(contents.homes, DecodeHomes(message, base));
  ASSIGN_OR_RETURN(contents.holdings, DecodePairs(message.holdings(), contents.homes.size()));
  return PlacementMap::Create(std::move(contents));
}

}  // namespace shardnat::placement
