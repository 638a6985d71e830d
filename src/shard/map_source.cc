#include "shard/map_source.h"

#include <optional>

namespace shardnat::shard {
namespace {

// Returns the member whose id follows `shard` cyclically.
ShardId GetNextMember(const store::ClusterState& state, ShardId shard) {
  std::optional<ShardId> first_member;
  for (const auto& [id, intent] : state.intents) {
    if (intent.membership == store::Membership::kRemoved) continue;
    if (id > shard) return id;
    if (!first_member) first_member = id;
  }
  return first_member.value_or(shard);
}

}  // namespace

void MapSource::SetStoredMap(const placement::MapPointer& map) {
  client_.SetMap(map);
  server_.SetMap(client_.map());
}

void MapSource::RequireVersion(Time now, MapVersion version) {
  if (!client_.IsPulling()) {
    peer_ = self_;
    peer_deadline_ = now + peer_timeout_;
  }
  client_.RequireVersion(version);
}

void MapSource::HandleRequest(wire::Link& link, Bytes request) {
  server_.HandleRequest(request,
                        [&](Bytes chunk) { link.SendMessage(wire::FrameType::kMapChunk, chunk); });
}

bool MapSource::HandleChunk(Time now, Bytes chunk) {
  peer_deadline_ = now + peer_timeout_;
  if (!client_.HandleChunk(chunk)) return false;
  server_.SetMap(client_.map());
  return true;
}

Time MapSource::Poll(Time now, const store::ClusterState& state) {
  if (!client_.IsPulling()) return kNever;
  if (now >= peer_deadline_) {
    peer_ = GetNextMember(state, peer_);
    peer_deadline_ = now + peer_timeout_;
  }
  // Every worker of a shard has the map, so any slice id selects a suitable one.
  wire::Link* link = peer_ == self_ ? nullptr : peers_.UseLink(now, state, peer_, SliceId{});
  if (link == nullptr || !link->IsUp()) return peer_deadline_;
  if (const auto request = client_.TakeRequest(now)) {
    link->SendMessage(wire::FrameType::kMapRequest, AsBytes(*request));
    // If this request times out, the next one goes to the next peer.
    peer_deadline_ = client_.GetDeadline();
  }
  return std::min(peer_deadline_, client_.GetDeadline());
}

}  // namespace shardnat::shard
