#include "wire/published_state.h"

#include <algorithm>
#include <climits>

#include "wire/published_state.pb.h"

namespace shardnat::wire {
namespace {

std::optional<Ipv4Prefix> DecodeAnnouncedPrefix(uint32_t base, uint32_t length) {
  const Ipv4Prefix prefix{{base}, static_cast<uint8_t>(length)};
  if (length > 32 || base % prefix.GetAddressCount() != 0) return std::nullopt;
  return prefix;
}

}  // namespace

std::string EncodeState(const ShardState& state) {
  proto::ShardState message;
  message.set_map_version(state.map_version);
  for (const Announcement& announcement : state.announcements) {
    proto::Announcement& entry = *message.add_announcements();
    entry.set_slice(ToNumber(announcement.slice));
    entry.set_prefix_base(announcement.prefix.base.value);
    entry.set_prefix_length(announcement.prefix.length);
    entry.set_epoch(announcement.epoch);
    entry.set_is_backup(announcement.role == RouteRole::kBackup);
    entry.set_is_confirmed(announcement.is_confirmed);
    entry.set_is_partial(announcement.is_partial);
    entry.set_generation(announcement.generation);
    entry.set_lease_ms(announcement.lease / 1ms);
    for (const Ipv4Prefix prefix : announcement.added_prefixes) {
      proto::Announcement::Prefix& added = *entry.add_added_prefixes();
      added.set_base(prefix.base.value);
      added.set_length(prefix.length);
    }
  }
  std::string& bitmap = *message.mutable_map_slice_bitmap();
  for (const SliceId slice : state.map_slices) {
    bitmap.resize(std::max<size_t>(bitmap.size(), ToNumber(slice) / CHAR_BIT + 1));
    bitmap[ToNumber(slice) / CHAR_BIT] |= static_cast<char>(1 << ToNumber(slice) % CHAR_BIT);
  }
  return message.SerializeAsString();
}

std::string EncodeState(const RouterState& state) {
  proto::RouterState message;
  message.set_route_count(state.route_count);
  message.set_is_impaired(state.is_impaired);
  message.set_is_path_degraded(state.is_path_degraded);
  message.set_is_path_congested(state.is_path_congested);
  message.set_is_path_dropping(state.is_path_dropping);
  message.set_has_full_queue(state.has_full_queue);
  return message.SerializeAsString();
}

std::optional<ShardState> DecodeShardState(Bytes bytes) {
  proto::ShardState message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return std::nullopt;
  ShardState state{message.map_version()};
  for (const proto::Announcement& entry : message.announcements()) {
    const auto prefix = DecodeAnnouncedPrefix(entry.prefix_base(), entry.prefix_length());
    if (entry.slice() >= UINT16_MAX || !prefix) return std::nullopt;
    state.announcements.push_back({static_cast<SliceId>(entry.slice()), *prefix, entry.epoch(),
                                   entry.is_backup() ? RouteRole::kBackup : RouteRole::kOwner,
                                   entry.generation(), entry.is_confirmed(),
                                   entry.lease_ms() * 1ms});
    state.announcements.back().is_partial = entry.is_partial();
    for (const proto::Announcement::Prefix& added : entry.added_prefixes()) {
      const auto added_prefix = DecodeAnnouncedPrefix(added.base(), added.length());
      if (!added_prefix) return std::nullopt;
      state.announcements.back().added_prefixes.push_back(*added_prefix);
    }
  }
  const Bytes bitmap = AsBytes(message.map_slice_bitmap());
  for (size_t slice = 0; slice < std::min<size_t>(bitmap.size() * CHAR_BIT, UINT16_MAX); ++slice) {
    if ((bitmap[slice / CHAR_BIT] >> slice % CHAR_BIT & 1) != 0) {
      state.map_slices.push_back(static_cast<SliceId>(slice));
    }
  }
  return state;
}

RouterState DecodeRouterState(Bytes bytes) {
  proto::RouterState message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return {};
  return {message.route_count(),       message.is_impaired(),      message.is_path_degraded(),
          message.is_path_congested(), message.is_path_dropping(), message.has_full_queue()};
}

}  // namespace shardnat::wire
