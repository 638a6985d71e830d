#include "placement/map_transfer.h"

#include <sodium.h>

#include <algorithm>

#include "placement/placement.pb.h"

namespace shardnat::placement {
namespace {

constexpr size_t kChunkDataSize = kMaxMapMessageSize - 48;
constexpr size_t kWindowSize = 32 * kChunkDataSize;
constexpr size_t kMaxEncodingSize = size_t{4} << 20;
constexpr size_t kHistoryLength = 8;
constexpr Duration kRequestTimeout = 50ms;

}  // namespace

void MapServer::SetMap(MapPointer map) {
  if (GetVersion(map) <= (history_.empty() ? 0 : history_.back()->version())) return;
  if (history_.size() == kHistoryLength) history_.pop_front();
  history_.push_back(std::move(map));
  encodings_.clear();
}

const MapServer::Encoding& MapServer::GetEncoding(MapVersion known_version, MapDetail detail) {
  const PlacementMap& map = *history_.back();
  const auto known_map = std::ranges::find(history_, known_version, GetVersion);
  const bool has_base =
      known_map != history_.end() && (*known_map)->bucket_count() == map.bucket_count();
  Encoding& encoding = encodings_[{has_base ? known_version : 0, detail}];
  if (encoding.bytes.empty()) {
    encoding.bytes = EncodeMap(map, detail, has_base ? known_map->get() : nullptr);
    std::array<uint8_t, crypto_shorthash_BYTES> digest;
    crypto_shorthash(digest.data(), AsBytes(encoding.bytes).data(), encoding.bytes.size(),
                     map.contents().hash_key.data());
    encoding.digest = Load64(digest.data());
  }
  return encoding;
}

void MapServer::HandleRequest(Bytes request, absl::FunctionRef<void(Bytes chunk)> send_chunk) {
  proto::MapRequest message;
  if (history_.empty() || !message.ParseFromArray(request.data(), request.size()) ||
      message.known_version() >= history_.back()->version()) {
    return;
  }
  const Encoding& encoding =
      GetEncoding(message.known_version(),
                  message.with_holders() ? MapDetail::kWithHolders : MapDetail::kHomesOnly);
  const size_t window_begin = message.digest() == encoding.digest ? message.offset() : 0;
  const size_t window_end = std::min(window_begin + kWindowSize, encoding.bytes.size());

  proto::MapChunk chunk;
  chunk.set_version(history_.back()->version());
  chunk.set_digest(encoding.digest);
  chunk.set_total_size(encoding.bytes.size());
  for (size_t offset = window_begin; offset < window_end; offset += kChunkDataSize) {
    chunk.set_offset(offset);
    chunk.set_data(encoding.bytes.substr(offset, kChunkDataSize));
    chunk.set_ends_window(offset + kChunkDataSize >= window_end);
    send_chunk(AsBytes(chunk.SerializeAsString()));
  }
}

void MapClient::SetMap(MapPointer map) {
  if (GetVersion(map) >= GetVersion(map_)) map_ = std::move(map);
}

std::optional<std::string> MapClient::TakeRequest(Time now) {
  if (now < GetDeadline()) return std::nullopt;
  request_time_ = now + kRequestTimeout;
  proto::MapRequest request;
  request.set_known_version(needs_whole_map_ ? 0 : GetVersion(map_));
  request.set_with_holders(detail_ == MapDetail::kWithHolders);
  request.set_digest(digest_);
  request.set_offset(received_.size());
  return request.SerializeAsString();
}

bool MapClient::HandleChunk(Bytes chunk) {
  proto::MapChunk message;
  if (!IsPulling() || !message.ParseFromArray(chunk.data(), chunk.size()) ||
      message.version() <= GetVersion(map_) || message.total_size() > kMaxEncodingSize) {
    return false;
  }
  if (message.digest() != digest_) {
    if (message.offset() != 0) return false;
    digest_ = message.digest();
    received_.clear();
  }
  if (message.offset() < received_.size()) return false;
  // The next request also recovers the chunks that this window lost.
  if (message.ends_window()) request_time_ = Time{};
  if (message.offset() > received_.size()) return false;
  received_ += message.data();
  if (received_.size() < message.total_size()) return false;

  auto map = DecodeMap(std::exchange(received_, {}), map_.get());
  needs_whole_map_ = !map.ok();
  if (!map.ok() || (*map)->version() != message.version()) return false;
  map_ = *std::move(map);
  return true;
}

}  // namespace shardnat::placement
