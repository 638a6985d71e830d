#include "admin/client.h"

#include <curl/curl.h>

#include <memory>

#include "admin/json.h"
#include "base/check.h"
#include "base/status.h"

namespace shardnat::admin {
namespace {

constexpr size_t kMaxResponseSize = 64 << 20;
constexpr long kHttpOk = 200;

size_t AppendResponse(char* data, size_t /*item_size*/, size_t byte_count, void* context) {
  auto& response = *static_cast<std::string*>(context);
  if (response.size() + byte_count > kMaxResponseSize) return 0;
  response.append(data, byte_count);
  return byte_count;
}

absl::Status MakeTransportError(CURLcode code, Duration timeout) {
  if (code == CURLE_OPERATION_TIMEDOUT) {
    return absl::UnavailableError("no answer within " + FormatDuration(timeout));
  }
  if (code == CURLE_COULDNT_CONNECT) return absl::UnavailableError("cannot connect");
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

absl::StatusOr<nlohmann::json> SendRequest(const Address& address, const std::string& token,
                                           const Request& request) {
  static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  const std::unique_ptr<CURL, void (*)(CURL*)> handle(curl_easy_init(), curl_easy_cleanup);
  SHARDNAT_CHECK(initialization == CURLE_OK && handle != nullptr);
  CURL* const curl = handle.get();

  std::string authority = "localhost";
  ShortSocketPath socket_path;
  if (const auto* endpoint = std::get_if<Endpoint>(&address)) {
    authority = ToString(*endpoint);
  } else {
    ASSIGN_OR_RETURN(socket_path, ShortenSocketPath(std::get<std::filesystem::path>(address)));
    curl_easy_setopt(curl, CURLOPT_UNIX_SOCKET_PATH, socket_path.path.c_str());
  }
  curl_easy_setopt(curl, CURLOPT_URL, ("http://" + authority + request.path).c_str());
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS,
                   std::max(1L, static_cast<long>(ToMilliseconds(request.timeout))));
  if (!token.empty()) {
    curl_easy_setopt(curl, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
    curl_easy_setopt(curl, CURLOPT_XOAUTH2_BEARER, token.c_str());
  }
  const std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(
      curl_slist_append(nullptr, "Content-Type: application/json"), curl_slist_free_all);
  if (!request.body.is_null()) {
    curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(curl, CURLOPT_COPYPOSTFIELDS, FormatJson(request.body).c_str());
  }
  std::string response;
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, AppendResponse);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response);

  const CURLcode code = curl_easy_perform(curl);
  if (code != CURLE_OK) return MakeTransportError(code, request.timeout);
  long http_status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &http_status);
  return ParseResponse(http_status, response);
}

}  // namespace shardnat::admin
