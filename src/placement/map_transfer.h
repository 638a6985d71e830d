#pragma once

// Pulls placement maps over an unreliable link. The caller carries two kinds of opaque message,
// requests and chunks, and tells the client by other means which version a server has.

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "absl/functional/function_ref.h"
#include "base/bytes.h"
#include "base/time.h"
#include "placement/map_codec.h"

namespace shardnat::placement {

inline constexpr size_t kMaxMapMessageSize = 1'200;

// Keeps no state for each client.
class MapServer {
 public:
  // Ignores `map` unless it is newer than the last one.
  void SetMap(MapPointer map);

  // Answers with a bounded window of chunks, or with nothing if the client is up to date.
  void HandleRequest(Bytes request, absl::FunctionRef<void(Bytes chunk)> send_chunk);

 private:
  struct Encoding {
    std::string bytes;
    uint64_t digest = 0;
  };

  const Encoding& GetEncoding(MapVersion known_version, MapDetail detail);

  std::deque<MapPointer> history_;  // The bases for deltas, and last the newest map.
  std::map<std::pair<MapVersion, MapDetail>, Encoding> encodings_;  // By base; 0 for the whole map.
};

// Consecutive requests may go to different servers.
class MapClient {
 public:
  explicit MapClient(MapDetail detail) : detail_(detail) {}

  // The newest complete map, or null.
  const MapPointer& map() const { return map_; }

  // Adopts a map from another source, unless it is older than map().
  void SetMap(MapPointer map);

  // Makes the client pull until its map has at least `version`.
  void RequireVersion(MapVersion version) {
    required_version_ = std::max(required_version_, version);
  }
  bool IsPulling() const { return GetVersion(map_) < required_version_; }

  // Returns the request to send to a server, if one is due.
  std::optional<std::string> TakeRequest(Time now);
  // When the next request is due; may be in the past.
  Time GetDeadline() const { return IsPulling() ? request_time_ : kNever; }

  // Returns whether `chunk` completed a newer map.
  bool HandleChunk(Bytes chunk);

 private:
  MapDetail detail_;
  MapPointer map_;
  MapVersion required_version_ = 0;
  Time request_time_{};
  bool needs_whole_map_ = false;  // The last complete encoding did not apply to map_.
  uint64_t digest_ = 0;
  std::string received_;  // The first bytes of the encoding that has digest_.
};

}  // namespace shardnat::placement
