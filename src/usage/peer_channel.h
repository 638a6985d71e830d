#pragma once

#include <functional>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>

#include "admin/http_listener.h"
#include "wire/keys.h"

namespace shardnat::usage {

// Calls between shards, over HTTP. Requests and responses are signed with the cluster keys, and a
// response is bound to its request. A request can be replayed, so handlers must be idempotent.
// Thread-safe.
class PeerChannel {
 public:
  // May let nlohmann::json exceptions escape.
  using Handler = std::function<absl::StatusOr<nlohmann::json>(const nlohmann::json& request)>;

  explicit PeerChannel(wire::KeyRing keys) : keys_(std::move(keys)) {}

  // Returns the port, which the kernel chooses if it is 0.
  absl::StatusOr<uint16_t> Listen(Endpoint endpoint, Handler handler);
  // Two shards can call each other if they share any key.
  void SetKeys(wire::KeyRing keys);
  // `request` and the result are objects.
  absl::StatusOr<nlohmann::json> Call(Endpoint peer, nlohmann::json request,
                                      Duration timeout) const;

 private:
  wire::KeyRing GetKeys() const;
  absl::Status CheckAccess(const admin::HttpRequest& request) const;
  absl::StatusOr<admin::HttpContent> HandleRequest(const Handler& handler,
                                                   const admin::HttpRequest& request) const;

  mutable std::mutex mutex_;
  wire::KeyRing keys_;  // Guarded by mutex_.
  std::optional<admin::HttpListener> listener_;
};

}  // namespace shardnat::usage
