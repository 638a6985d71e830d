#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "absl/status/statusor.h"
#include "admin/address.h"
#include "base/time.h"

namespace shardnat::admin {

// Lets consecutive requests to one server share a TLS handshake. For one thread at a time.
struct SharedConnection {
  std::shared_ptr<void> curl_handle;
};

struct Request {
  std::string path;     // "/v1/status"
  nlohmann::json body;  // Null for GET; anything else is sent with POST.
  Duration timeout = 5s;
  bool is_put = false;  // Sends `body` with PUT instead.
  SharedConnection* connection = nullptr;
  size_t max_response_size = 64 << 20;
};

struct Credentials {
  std::string token;  // May be empty.
  // If set, a TCP connection uses TLS, and this CA must have issued a certificate for its address.
  std::filesystem::path ca_path;
};

// Returns the handler's result or error, or kUnavailable if the server does not answer in time.
// Blocks, and is thread-safe.
absl::StatusOr<nlohmann::json> SendRequest(const Address& address, const Credentials& credentials,
                                           const Request& request);

// Whether an `error` of SendRequest() concerns a token, a certificate or TLS, so that the node
// runs.
bool IsCredentialError(const absl::Status& error);

}  // namespace shardnat::admin
