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
  std::string method;  // "GET" also stands for HEAD.
  std::string path;    // Without the query string.
  std::string host;
  std::string authorization;
  std::string content_type;
  std::string body;
};

struct HttpContent {
  std::string type;
  std::string body;
};

// An error of either function is sent as {"code": NUMBER, "error": MESSAGE}.
struct HttpService {
  // Is called before the body is read, and must not block.
  std::function<absl::Status(const HttpRequest&)> check_access;
  // Is called on several threads at once.
  std::function<absl::StatusOr<HttpContent>(const HttpRequest&)> handle_request;
};

struct HttpLimits {
  size_t header_bytes = 16 << 10;  // Includes the request line.
  size_t body_bytes = 1 << 20;
  // A further connection replaces one that waits for its client, preferably one without access.
  size_t connection_count = 128;
  Duration request_timeout = 10s;  // From the start of the connection to the end of the body.
  Duration response_timeout = 30s;
};

// PEM files. Both are empty for no TLS.
struct TlsFiles {
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
};

absl::Status ValidateTlsFiles(const TlsFiles& files);

// Serves one HTTP/1.1 request on each connection to one socket. No thread waits for a client.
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
