#include "admin/client.h"

#include <curl/curl.h>

#include <memory>

#include "admin/json.h"
#include "base/check.h"
#include "base/status.h"

namespace shardnat::admin {
namespace {

constexpr long kHttpOk = 200;
constexpr const char* kTlsMismatchPayload = "shardnat/tls_mismatch";

struct ResponseBuffer {
  size_t max_size = 0;
  std::string text;
};

size_t AppendResponse(char* data, size_t /*item_size*/, size_t byte_count, void* context) {
  auto& response = *static_cast<ResponseBuffer*>(context);
  if (response.text.size() + byte_count > response.max_size) return 0;
  response.text.append(data, byte_count);
  return byte_count;
}

absl::Status MakeTlsMismatchError(const char* message) {
  absl::Status error = absl::UnavailableError(message);
  error.SetPayload(kTlsMismatchPayload, absl::Cord());
  return error;
}

absl::Status MakeTransportError(CURLcode code, Duration timeout, bool is_plain_tcp) {
  if (code == CURLE_OPERATION_TIMEDOUT) {
    return absl::UnavailableError("no answer within " + FormatDuration(timeout));
  }
  if (code == CURLE_COULDNT_CONNECT) return absl::UnavailableError("cannot connect");
  if (code == CURLE_PEER_FAILED_VERIFICATION) {
    return absl::UnauthenticatedError(
        "its certificate is expired, names another address, or was not issued by admin_ca_file");
  }
  if (code == CURLE_SSL_CONNECT_ERROR) {
    return MakeTlsMismatchError(
        "the TLS handshake failed; the node may lack admin.certificate_file");
  }
  if (is_plain_tcp && (code == CURLE_GOT_NOTHING || code == CURLE_RECV_ERROR)) {
    return MakeTlsMismatchError(
        "it closed the connection; a node with TLS needs admin_ca_file in operator.toml");
  }
  return absl::UnavailableError(curl_easy_strerror(code));
}

absl::StatusOr<nlohmann::json> ParseResponse(long http_status, const std::string& text) {
  try {
    nlohmann::json body = nlohmann::json::parse(text);
    if (http_status == kHttpOk) return body;
    absl::Status error(body.at("code").get<absl::StatusCode>(),
                       body.at("error").get<std::string>());
    if (!error.ok()) return error;
  } catch (const nlohmann::json::exception&) {
    // Reported below.
  }
  return MakeError(absl::StatusCode::kUnimplemented,
                   "unexpected response with HTTP status {}; the node may run another version",
                   http_status);
}

}  // namespace

bool IsCredentialError(const absl::Status& error) {
  return absl::IsUnauthenticated(error) || absl::IsPermissionDenied(error) ||
         error.GetPayload(kTlsMismatchPayload).has_value();
}

absl::StatusOr<nlohmann::json> SendRequest(const Address& address, const Credentials& credentials,
                                           const Request& request) {
  static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  std::shared_ptr<void> own_handle;
  std::shared_ptr<void>& handle = request.connection ? request.connection->curl_handle : own_handle;
  if (handle == nullptr) handle.reset(curl_easy_init(), curl_easy_cleanup);
  SHARDNAT_CHECK(initialization == CURLE_OK && handle != nullptr);
  CURL* const curl = handle.get();
  curl_easy_reset(curl);  // Keeps the connection.

  std::string origin = "http://localhost";
  absl::StatusOr<ShortSocketPath> socket_path;
  if (const auto* endpoint = std::get_if<Endpoint>(&address)) {
    origin = (credentials.ca_path.empty() ? "http://" : "https://") + ToString(*endpoint);
    curl_easy_setopt(curl, CURLOPT_CAINFO, credentials.ca_path.c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);  // Excludes the system's CAs.
  } else {
    socket_path = ShortenSocketPath(std::get<std::filesystem::path>(address));
    // systemd deletes the directory of a stopped node's socket.
    if (absl::IsNotFound(socket_path.status()))
      return absl::UnavailableError(socket_path.status().message());
    RETURN_IF_ERROR(socket_path.status());
    curl_easy_setopt(curl, CURLOPT_UNIX_SOCKET_PATH, socket_path->path.c_str());
  }
  curl_easy_setopt(curl, CURLOPT_URL, (origin + request.path).c_str());
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS,
                   std::max(1L, static_cast<long>(ToMilliseconds(request.timeout))));
  if (!credentials.token.empty()) {
    curl_easy_setopt(curl, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
    curl_easy_setopt(curl, CURLOPT_XOAUTH2_BEARER, credentials.token.c_str());
  }
  const std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(
      curl_slist_append(nullptr, "Content-Type: application/json"), curl_slist_free_all);
  // Before a large body, libcurl would wait for status 100, which a node of 0.7.0 never sends.
  curl_slist_append(headers.get(), "Expect:");
  if (request.connection != nullptr) curl_slist_append(headers.get(), "Connection: keep-alive");
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  if (!request.body.is_null()) {
    curl_easy_setopt(curl, CURLOPT_COPYPOSTFIELDS, FormatJson(request.body).c_str());
    if (request.is_put) curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, "PUT");
  }
  ResponseBuffer response{request.max_response_size};
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, AppendResponse);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response);

  const CURLcode code = curl_easy_perform(curl);
  const bool is_plain_tcp =
      std::holds_alternative<Endpoint>(address) && credentials.ca_path.empty();
  if (code != CURLE_OK) return MakeTransportError(code, request.timeout, is_plain_tcp);
  long http_status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &http_status);
  return ParseResponse(http_status, response.text);
}

}  // namespace shardnat::admin
