#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "admin/http_listener.h"
#include "base/address.h"

namespace shardnat::admin {

struct ServerOptions {
  std::filesystem::path socket_path;  // Created with mode 0600. Empty for none.
  std::optional<Endpoint> endpoint;   // For TCP.
  // A TCP client must present the token of one of these two files. Both may be empty only if
  // `endpoint` is on loopback.
  std::filesystem::path token_path;
  std::filesystem::path monitoring_token_path;  // Permits only /metrics, /healthz and /readyz.
  // With these two PEM files, `endpoint` serves TLS.
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
  HttpLimits limits;

  bool UsesTls() const { return !certificate_path.empty() || !key_path.empty(); }
  // Whether clients send their token over a network without encryption.
  bool ExposesToken() const;
};

// Also reads the tokens, the certificate and its key.
absl::Status ValidateServerOptions(const ServerOptions& options);

// An HTTP server. Handlers run on its threads, several at once. Their errors reach the client as an
// HTTP error with the body {"code": NUMBER, "error": MESSAGE}.
class Server {
 public:
  using TextHandler = std::function<absl::StatusOr<std::string>()>;
  using QueryHandler = std::function<absl::StatusOr<nlohmann::json>()>;
  // May let nlohmann::json exceptions escape, which count as an invalid argument.
  using CallHandler = std::function<absl::StatusOr<nlohmann::json>(const nlohmann::json& body)>;

  Server();
  // Waits for the handlers that are running.
  ~Server();

  // Add all handlers before Start(). The first two are for GET, the third for POST.
  void AddTextHandler(std::string path, std::string content_type, TextHandler handler);
  void AddQueryHandler(std::string path, QueryHandler handler);
  void AddCallHandler(std::string path, CallHandler handler);

  // Returns once the server accepts connections.
  absl::Status Start(const ServerOptions& options);

  // The TCP port, which the kernel chooses if ServerOptions::endpoint has port 0.
  uint16_t GetPort() const { return port_; }

 private:
  struct Route;

  absl::StatusOr<HttpContent> RouteRequest(const HttpRequest& request) const;

  std::vector<Route> routes_;
  std::vector<std::unique_ptr<HttpListener>> listeners_;
  uint16_t port_ = 0;
};

}  // namespace shardnat::admin
