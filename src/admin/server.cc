#include "admin/server.h"

#include <httplib.h>
#include <sys/stat.h>

#include <thread>

#include "admin/access_check.h"
#include "admin/address.h"
#include "admin/json.h"
#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::admin {
namespace {

constexpr size_t kThreadCount = 4;
constexpr size_t kMaxBodySize = 1 << 20;
constexpr const char* kJsonContentType = "application/json; charset=utf-8";

int GetHttpStatus(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
      return 400;
    case absl::StatusCode::kUnauthenticated:
      return 401;
    case absl::StatusCode::kPermissionDenied:
      return 403;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kAlreadyExists:
    case absl::StatusCode::kFailedPrecondition:
      return 409;
    case absl::StatusCode::kDeadlineExceeded:
    case absl::StatusCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

void SetError(const absl::Status& error, httplib::Response& response) {
  response.status = GetHttpStatus(error.code());
  if (absl::IsUnauthenticated(error)) {
    response.set_header("WWW-Authenticate", "Basic realm=\"shardnat\"");
  }
  response.set_content(
      FormatJson({{"code", error.raw_code()}, {"error", std::string{error.message()}}}),
      kJsonContentType);
}

absl::StatusOr<std::unique_ptr<httplib::Server>> CreateTcpServer(const ServerOptions& options) {
  if (!options.UsesTls()) return std::make_unique<httplib::Server>();
  if (options.certificate_path.empty() || options.key_path.empty()) {
    return MakeInvalidArgument("TLS needs both a certificate file and a key file");
  }
  // The library does not say why a file is unusable.
  RETURN_IF_ERROR(os::ReadFile(options.certificate_path).status());
  RETURN_IF_ERROR(os::ReadSecretFile(options.key_path).status());
  auto http = std::make_unique<httplib::SSLServer>(options.certificate_path.c_str(),
                                                   options.key_path.c_str());
  if (http->is_valid()) return http;
  return MakeInvalidArgument("{} must be a PEM certificate, and {} its unencrypted private key",
                             options.certificate_path.native(), options.key_path.native());
}

}  // namespace

absl::Status ValidateServerOptions(const ServerOptions& options) {
  if (!options.endpoint.has_value()) return absl::OkStatus();
  RETURN_IF_ERROR(CreateTcpAccessCheck(options).status());
  return CreateTcpServer(options).status();
}

struct Server::Route {
  bool is_post = false;
  std::string path;
  std::string content_type;
  std::function<absl::StatusOr<std::string>(const std::string& body)> handler;
};

class Server::Listener {
 public:
  Listener(std::unique_ptr<httplib::Server> http, const std::vector<Route>& routes,
           AccessCheck check_access)
      : check_access_(std::move(check_access)), http_(std::move(http)) {
    http_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
    http_->set_keep_alive_max_count(1);  // An idle connection would occupy a thread.
    http_->set_keep_alive_timeout(1);
    http_->set_payload_max_length(kMaxBodySize);
    http_->set_socket_options([this](int socket) {
      socket_ = socket;
      const int enabled = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
      fchmod(socket, S_IRUSR | S_IWUSR);  // A Unix socket's file inherits this mode.
    });
    http_->set_pre_routing_handler([this](const auto& request, httplib::Response& response) {
      const absl::Status access = check_access_({request.path, request.get_header_value("Host"),
                                                 request.get_header_value("Authorization")});
      if (access.ok()) return httplib::Server::HandlerResponse::Unhandled;
      SetError(access, response);
      return httplib::Server::HandlerResponse::Handled;
    });
    for (const Route& route : routes) AddRoute(route);
  }

  ~Listener() {
    http_->stop();
    if (thread_.joinable()) thread_.join();
    if (!socket_path_.empty()) unlink(socket_path_.c_str());
  }

  absl::Status ListenOnSocket(const std::filesystem::path& path) {
    ASSIGN_OR_RETURN(const ShortSocketPath alias, ShortenSocketPath(path));
    std::error_code error;
    if (std::filesystem::is_socket(path, error)) unlink(path.c_str());  // Left by a crash.
    http_->set_address_family(AF_UNIX);
    constexpr int kIgnoredPort = 1;
    RETURN_IF_ERROR(os::CheckSystemCall(http_->bind_to_port(alias.path, kIgnoredPort) ? 0 : -1,
                                        "cannot listen on {}", path.native()));
    socket_path_ = path;
    StartThread();
    return absl::OkStatus();
  }

  absl::StatusOr<uint16_t> ListenOnEndpoint(Endpoint endpoint) {
    const std::string host = ToString(endpoint.address);
    http_->set_tcp_nodelay(true);
    int port = -1;
    if (endpoint.port == 0) {
      port = http_->bind_to_any_port(host);
    } else if (http_->bind_to_port(host, endpoint.port)) {
      port = endpoint.port;
    }
    RETURN_IF_ERROR(os::CheckSystemCall(port, "cannot listen on {}:{}", host, endpoint.port));
    StartThread();
    return static_cast<uint16_t>(port);
  }

 private:
  static absl::StatusOr<std::string> RunHandler(const Route& route,
                                                const httplib::Request& request) {
    // A browser does not send this content type to another origin without that origin's consent.
    if (route.is_post &&
        !request.get_header_value("Content-Type").starts_with("application/json")) {
      return absl::InvalidArgumentError("Content-Type must be application/json");
    }
    try {
      return route.handler(request.body);
    } catch (const nlohmann::json::exception& error) {
      return MakeInvalidArgument("invalid request body: {}", error.what());
    }
  }

  void AddRoute(const Route& route) {
    const auto handler = [route](const httplib::Request& request, httplib::Response& response) {
      const absl::StatusOr<std::string> content = RunHandler(route, request);
      if (content.ok()) {
        response.set_content(*content, route.content_type);
      } else {
        SetError(content.status(), response);
      }
    };
    if (route.is_post) {
      http_->Post(route.path, handler);
    } else {
      http_->Get(route.path, handler);
    }
  }

  void StartThread() {
    listen(socket_, SOMAXCONN);  // The library's backlog of 5 would refuse concurrent clients.
    thread_ = std::thread([this] { http_->listen_after_bind(); });
    // Until then, stop() would have no effect.
    while (!http_->is_running()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  const AccessCheck check_access_;
  const std::unique_ptr<httplib::Server> http_;
  int socket_ = -1;  // Owned by http_.
  std::filesystem::path socket_path_;
  std::thread thread_;
};

Server::Server() = default;
Server::~Server() = default;

void Server::AddTextHandler(std::string path, std::string content_type, TextHandler handler) {
  routes_.push_back({false, std::move(path), std::move(content_type),
                     [handler = std::move(handler)](const std::string&) { return handler(); }});
}

void Server::AddQueryHandler(std::string path, QueryHandler handler) {
  AddTextHandler(std::move(path), kJsonContentType,
                 [handler = std::move(handler)]() -> absl::StatusOr<std::string> {
                   ASSIGN_OR_RETURN(const nlohmann::json result, handler());
                   return FormatJson(result);
                 });
}

void Server::AddCallHandler(std::string path, CallHandler handler) {
  routes_.push_back(
      {true, std::move(path), kJsonContentType,
       [handler = std::move(handler)](const std::string& body) -> absl::StatusOr<std::string> {
         ASSIGN_OR_RETURN(const nlohmann::json result, handler(nlohmann::json::parse(body)));
         return FormatJson(result);
       }});
}

absl::Status Server::Start(const ServerOptions& options) {
  if (options.endpoint.has_value()) {
    ASSIGN_OR_RETURN(AccessCheck check, CreateTcpAccessCheck(options));
    ASSIGN_OR_RETURN(auto http, CreateTcpServer(options));
    listeners_.push_back(std::make_unique<Listener>(std::move(http), routes_, std::move(check)));
    ASSIGN_OR_RETURN(port_, listeners_.back()->ListenOnEndpoint(*options.endpoint));
  }
  if (!options.socket_path.empty()) {
    const auto allow_all = [](const AccessRequest&) { return absl::OkStatus(); };
    listeners_.push_back(
        std::make_unique<Listener>(std::make_unique<httplib::Server>(), routes_, allow_all));
    RETURN_IF_ERROR(listeners_.back()->ListenOnSocket(options.socket_path));
  }
  return absl::OkStatus();
}

}  // namespace shardnat::admin
