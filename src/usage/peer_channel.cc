#include "usage/peer_channel.h"

#include <algorithm>

#include "absl/strings/str_split.h"
#include "admin/client.h"
#include "admin/json.h"
#include "admin/token.h"
#include "base/status.h"
#include "wire/hex.h"

namespace shardnat::usage {
namespace {

using nlohmann::json;

// An hour of 40,000 busy VMs takes up to 70 MB, and that of a full fast_path.vm_capacity 460 MB.
constexpr size_t kMaxBodySize = 1 << 30;
constexpr std::string_view kRequestPurpose = "usage request";
constexpr std::string_view kResponsePurpose = "usage response";

// It only keeps strangers from making a shard read large bodies.
std::string DeriveToken(const wire::Key& key) {
  return wire::FormatHex(wire::SignMessage(key, "usage token", {}));
}

void AddSignatures(const wire::KeyRing& keys, std::string_view purpose, json& message) {
  const std::string text = admin::FormatJson(message);
  for (const wire::Key& key : keys) {
    message["signatures"].push_back(
        wire::FormatHex(wire::SignMessage(key, purpose, AsBytes(text))));
  }
}

// Also erases them.
absl::Status VerifySignatures(const wire::KeyRing& keys, std::string_view purpose, json& message) {
  if (message.contains("signatures")) {
    const json signatures = message["signatures"];
    message.erase("signatures");
    const std::string text = admin::FormatJson(message);
    for (const wire::Key& key : keys) {
      const std::string expected = wire::FormatHex(wire::SignMessage(key, purpose, AsBytes(text)));
      for (const json& signature : signatures) {
        if (signature.is_string() &&
            admin::IsAuthorized("Bearer " + signature.get<std::string>(), expected)) {
          return absl::OkStatus();
        }
      }
    }
  }
  return absl::UnauthenticatedError("no cluster key has signed the message");
}

}  // namespace

absl::StatusOr<uint16_t> PeerChannel::Listen(Endpoint endpoint, Handler handler) {
  listener_.emplace(
      admin::HttpService{std::bind_front(&PeerChannel::CheckAccess, this),
                         std::bind_front(&PeerChannel::HandleRequest, this, std::move(handler))},
      admin::HttpLimits{.body_bytes = kMaxBodySize, .handler_thread_count = 2});
  return listener_->ListenOnEndpoint(endpoint, {});
}

void PeerChannel::SetKeys(wire::KeyRing keys) {
  const std::lock_guard lock(mutex_);
  keys_ = std::move(keys);
}

wire::KeyRing PeerChannel::GetKeys() const {
  const std::lock_guard lock(mutex_);
  return keys_;
}

absl::Status PeerChannel::CheckAccess(const admin::HttpRequest& request) const {
  const std::vector<std::string> parts = absl::StrSplit(request.authorization, '.');
  for (const wire::Key& key : GetKeys()) {
    const std::string token = DeriveToken(key);
    for (const std::string& part : parts) {
      if (admin::IsAuthorized("Bearer " + part, token)) return absl::OkStatus();
    }
  }
  return absl::UnauthenticatedError("this port serves only shards that share a cluster key");
}

absl::StatusOr<admin::HttpContent> PeerChannel::HandleRequest(
    const Handler& handler, const admin::HttpRequest& request) const try {
  const wire::KeyRing keys = GetKeys();
  json message = json::parse(request.body);
  RETURN_IF_ERROR(VerifySignatures(keys, kRequestPurpose, message));
  ASSIGN_OR_RETURN(json response, handler(message));
  response["nonce"] = message.at("nonce");
  AddSignatures(keys, kResponsePurpose, response);
  return admin::HttpContent{admin::kJsonContentType, admin::FormatJson(response)};
} catch (const json::exception& error) {
  return MakeInvalidArgument("malformed request: {:.200}", error.what());
}

absl::StatusOr<json> PeerChannel::Call(Endpoint peer, json request, Duration timeout) const {
  const wire::KeyRing keys = GetKeys();
  const std::string nonce = admin::GenerateToken();
  request["nonce"] = nonce;
  AddSignatures(keys, kRequestPurpose, request);
  admin::Credentials credentials{"shard"};
  for (const wire::Key& key : keys) credentials.token += "." + DeriveToken(key);
  ASSIGN_OR_RETURN(json response, admin::SendRequest(peer, credentials,
                                                     {.path = "/v1/usage",
                                                      .body = std::move(request),
                                                      .timeout = timeout,
                                                      .max_response_size = kMaxBodySize}));
  RETURN_IF_ERROR(VerifySignatures(keys, kResponsePurpose, response));
  if (response["nonce"] == nonce) return response;
  return absl::UnauthenticatedError("the response belongs to another request");
}

}  // namespace shardnat::usage
