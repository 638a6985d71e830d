// The only user of Boost.Beast, whose headers take long to compile.

#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/time.h"

namespace shardnat::admin {

struct HttpRequest {
  std::string method;          // "GET" also stands for HEAD.
  std::string path;            // Without the query string.
  std::string query;           // Without the question mark.
  Ipv4Address source_address;  // 0.0.0.0 for a Unix socket.
  std::string host;
  std::string authorization;
  std::string content_type;
  std::string body;
};

struct HttpContent {
  std::string type;
  std::string body;
  int status = 200;
};

// The HTTP status with which the listener sends `error`.
int GetHttpStatusCode(const absl::Status& error);

// An error of either function is sent as {"code": NUMBER, "error": MESSAGE}.
struct HttpService {
  // Is called before the body is read, and must not block.
  std::function<absl::Status(const HttpRequest&)> check_access;
  // Is called on several threads at once.
  std::function<absl::StatusOr<HttpContent>(const HttpRequest&)> handle_request;
  std::string authentication_scheme = "Basic";  // Which a response with status 401 asks for.
  // Optional. Is called instead of handle_request() before the listener refuses the body of a
  // request that has access.
  std::function<void(const HttpRequest&, int http_status, const absl::Status&)> record_refusal;
};

struct HttpLimits {
  size_t header_bytes = 16 << 10;  // Includes the request line.
  size_t body_bytes = 1 << 20;
  // A further connection replaces one that waits for its client, preferably one without access.
  size_t connection_count = 128;
  size_t handler_thread_count = 4;
  // Otherwise a connection carries a further request only after "Connection: keep-alive".
  bool keeps_connections_by_default = false;
  // From the start of the connection, or the previous response, to the end of the body.
  Duration request_timeout = 10s;
  Duration response_timeout = 30s;
};

// PEM files. Both are empty for no TLS.
struct TlsFiles {
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
};

absl::Status ValidateTlsFiles(const TlsFiles& files);

// Serves HTTP/1.1 on one socket. No thread waits for a client.
class HttpListener {
 public:
  HttpListener(HttpService service, HttpLimits limits);
  // Waits for the calls of handle_request() that are running.
  ~HttpListener();

  // Call one of these once. The first returns the port, which the kernel chooses if it is 0.
  absl::StatusOr<uint16_t> ListenOnEndpoint(Endpoint endpoint, const TlsFiles& tls_files);
  // Creates `path` with mode 0600, and deletes it on destruction.
  absl::Status ListenOnSocket(const std::filesystem::path& path);

 private:
  class Connection;
  struct Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace shardnat::admin
