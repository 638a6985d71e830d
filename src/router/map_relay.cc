#include "router/map_relay.h"

namespace shardnat::router {

void MapRelay::HandleOffer(wire::Link& source, MapVersion version) {
  offers_.erase(source.GetPeer());
  if (!source.IsUp() || version <= GetVersion()) return;
  offers_[source.GetPeer()] = {&source, version};
  client_.RequireVersion(version);
}

void MapRelay::HandleRequest(wire::Link& link, Bytes request) {
  server_.HandleRequest(request,
                        [&](Bytes chunk) { link.SendMessage(wire::FrameType::kMapChunk, chunk); });
}

void MapRelay::HandleChunk(Bytes chunk) {
  if (!client_.HandleChunk(chunk)) return;
  server_.SetMap(client_.map());
  absl::erase_if(offers_, [&](const auto& offer) { return offer.second.version <= GetVersion(); });
}

Time MapRelay::RunTimers(Time now) {
  if (offers_.empty()) return kNever;
  if (const std::optional<std::string> request = client_.TakeRequest(now)) {
    const auto offer = std::next(offers_.begin(), random_.DrawBelow(offers_.size()));
    offer->second.source->SendMessage(wire::FrameType::kMapRequest, AsBytes(*request));
  }
  return client_.GetDeadline();
}

}  // namespace shardnat::router
