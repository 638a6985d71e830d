#include "shard/tenant_exchange.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace shardnat::shard {

void TenantExchange::HandleLinkMessage(wire::Link& link, Bytes message) {
  if (const auto reply = source_.HandleMessage(message)) {
    link.SendMessage(wire::FrameType::kTenantRecords, AsBytes(*reply));
  }
}

void TenantExchange::HandleSliceMessage(const SliceInput& input) {
  if (const auto reply = source_.HandleMessage(input.bytes)) {
    SendThroughRouter(input.topic_header.source, input.header.slice, AsBytes(*reply));
  }
}

Time TenantExchange::Poll(const absl::btree_map<SliceId, std::unique_ptr<HostedSlice>>& slices) {
  if (context_.now < next_round_time_) return next_round_time_;
  next_round_time_ = context_.now + 2 * context_.config.link.shard_heartbeat.GetTimeout();
  ++round_count_;

  const TenantSource::Message request = source_.MakeRequest();
  wire::Link* peer = context_.peers.SelectOpenLink(round_count_);
  if (peer != nullptr && peer->IsUp())
    peer->SendMessage(wire::FrameType::kTenantRecords, AsBytes(request));

  // Routers can return an answer only to the owner of a slice.
  const auto owned = std::ranges::find_if(slices, [](const auto& entry) {
    return entry.second->replica().GetRole() == replication::Role::kOwner;
  });
  const placement::MapPointer& map = context_.map_source.map();
  if (owned != slices.end() && map) {
    const uint64_t hash = MixBits(round_count_ << 16 | ToNumber(owned->first)) >> 32;
    SendThroughRouter(map->slices()[hash % map->slices().size()].id, owned->first,
                      AsBytes(request));
  }
  return next_round_time_;
}

void TenantExchange::SendThroughRouter(SliceId destination, SliceId source, Bytes message) {
  context_.data_path.output().SendToSlice(context_.now, {SliceInput::Kind::kMessage,
                                                         {.slice = destination},
                                                         message,
                                                         {source, tunnel::Topic::kTenantRecords}});
}

}  // namespace shardnat::shard
