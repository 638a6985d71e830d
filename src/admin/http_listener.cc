#include "admin/http_listener.h"

// Boost 1.74 uses std::exchange without including its header.
// clang-format off
#include <utility>
// clang-format on

#include <fcntl.h>
#include <sys/stat.h>

#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <map>
#include <thread>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "admin/address.h"
#include "admin/json.h"
#include "base/status.h"
#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::admin {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::beast::bind_front_handler;
using boost::system::error_code;
using Protocol = asio::generic::stream_protocol;

constexpr Duration kAcceptRetryDelay = 100ms;
// Closing a socket with unread input sends a RST, which can destroy the response at the client.
constexpr Duration kLingerTimeout = 1s;

http::status GetHttpStatus(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
      return http::status::bad_request;
    case absl::StatusCode::kUnauthenticated:
      return http::status::unauthorized;
    case absl::StatusCode::kPermissionDenied:
      return http::status::forbidden;
    case absl::StatusCode::kNotFound:
    case absl::StatusCode::kUnimplemented:
      return http::status::not_found;
    case absl::StatusCode::kAborted:
    case absl::StatusCode::kAlreadyExists:
    case absl::StatusCode::kFailedPrecondition:
      return http::status::conflict;
    case absl::StatusCode::kDeadlineExceeded:
    case absl::StatusCode::kResourceExhausted:
    case absl::StatusCode::kUnavailable:
      return http::status::service_unavailable;
    default:
      return http::status::internal_server_error;
  }
}

// Returns null if `files` is empty.
absl::StatusOr<std::unique_ptr<asio::ssl::context>> CreateTlsContext(const TlsFiles& files) {
  if (files.certificate_path.empty() && files.key_path.empty()) return nullptr;
  if (files.certificate_path.empty() || files.key_path.empty()) {
    return MakeInvalidArgument("TLS needs both a certificate file and a key file");
  }
  ASSIGN_OR_RETURN(const std::string certificate, os::ReadFile(files.certificate_path));
  ASSIGN_OR_RETURN(const std::string key, os::ReadSecretFile(files.key_path));
  auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  // By default OpenSSL asks for the password of an encrypted key on the terminal.
  context->set_password_callback([](size_t, auto) { return std::string(); });
  try {
    context->use_certificate_chain(asio::buffer(certificate));
    context->use_private_key(asio::buffer(key), asio::ssl::context::pem);
    if (SSL_CTX_check_private_key(context->native_handle()) == 1) return context;
  } catch (const boost::system::system_error&) {
    // Reported below, because OpenSSL's messages name no file.
  }
  return MakeInvalidArgument("{} must be a PEM certificate, and {} its unencrypted private key",
                             files.certificate_path.native(), files.key_path.native());
}

// The authority in a target such as http://HOST/PATH replaces the Host header (RFC 9112, 3.2.2).
void ApplyAbsoluteTarget(HttpRequest& request) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!absl::StartsWithIgnoreCase(request.path, {scheme.data(), scheme.size()})) continue;
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(request.path.substr(scheme.size()), absl::MaxSplits('/', 1));
    request.host = parts.first;
    request.path = "/" + parts.second;
  }
}

// Returns 0 for a Unix socket.
uint32_t GetSourceAddress(const Protocol::endpoint& peer) {
  if (peer.data()->sa_family != AF_INET) return 0;
  return reinterpret_cast<const sockaddr_in*>(peer.data())->sin_addr.s_addr;
}

}  // namespace

int GetHttpStatusCode(const absl::Status& error) {
  return static_cast<int>(GetHttpStatus(error.code()));
}

absl::Status ValidateTlsFiles(const TlsFiles& files) { return CreateTlsContext(files).status(); }

// Only `io_thread` touches the sockets and `connections`.
struct HttpListener::Implementation {
  absl::Status Listen(const Protocol::endpoint& endpoint, const std::string& name);
  void AcceptConnection();
  void EvictConnection();

  const HttpService service;
  const HttpLimits limits;
  std::filesystem::path socket_path;
  std::unique_ptr<asio::ssl::context> tls_context;
  asio::io_context io_context{1};
  asio::basic_socket_acceptor<Protocol> acceptor{io_context};
  asio::steady_timer accept_timer{io_context};
  Protocol::endpoint accepted_peer;
  std::list<std::shared_ptr<Connection>> connections;  // Oldest first.
  asio::thread_pool handler_pool{limits.handler_thread_count};
  std::jthread io_thread;
};

class HttpListener::Connection : public std::enable_shared_from_this<Connection> {
 public:
  // In the order in which connections are evicted.
  enum class Phase : uint8_t { kLingering, kUnauthorized, kAuthorized, kInHandler };

  Connection(Implementation& listener, Protocol::socket socket, uint32_t source_address)
      : listener_(listener), socket_(std::move(socket)), source_address_(source_address) {}

  Phase phase() const { return phase_; }
  uint32_t source_address() const { return source_address_; }

  void Start() {
    PrepareForRequest();
    if (!listener_.tls_context) return ReadRequest();
    tls_stream_.emplace(socket_, *listener_.tls_context);
    tls_stream_->async_handshake(asio::ssl::stream_base::server,
                                 [self = shared_from_this()](const error_code& error) {
                                   error ? self->Close() : self->ReadRequest();
                                 });
  }

  void Close() {
    error_code ignored;
    socket_.close(ignored);  // NOLINT(bugprone-unused-return-value)
    timer_.cancel();
    listener_.connections.remove(shared_from_this());
  }

 private:
  template <typename Operation>
  void UseStream(const Operation& operation) {
    tls_stream_ ? operation(*tls_stream_) : operation(socket_);
  }

  void SetTimeout(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this()](const error_code& error) {
      if (!error) self->Close();
    });
  }

  void PrepareForRequest() {
    phase_ = Phase::kUnauthorized;
    parser_.emplace();
    parser_->header_limit(limits_.header_bytes);
    parser_->body_limit(UINT64_MAX);  // Until AcceptHeader() has checked the access.
    header_size_ = 0;
    response_ = {};
    keeps_connection_ = false;
    SetTimeout(limits_.request_timeout);
  }

  void ReadRequest() {
    UseStream([this](auto& stream) {
      http::async_read_some(stream, buffer_, *parser_,
                            bind_front_handler(&Connection::HandleInput, shared_from_this()));
    });
  }

  void HandleInput(const error_code& error, size_t byte_count) {
    if (!socket_.is_open()) return;
    if (phase_ == Phase::kUnauthorized) header_size_ += byte_count;
    if (header_size_ > limits_.header_bytes) return RefuseRequest(http::error::header_limit);
    if (error) return RefuseRequest(error);
    if (phase_ == Phase::kUnauthorized && parser_->is_header_done()) {
      if (!AcceptHeader()) return;
      if (IsAwaitingContinue()) return SendContinue();
    }
    if (!parser_->is_done()) return ReadRequest();

    phase_ = Phase::kInHandler;
    keeps_connection_ =
        parser_->keep_alive() &&
        (limits_.keeps_connections_by_default ||
         boost::beast::iequals(parser_->get()[http::field::connection], "keep-alive"));
    timer_.cancel();
    request_.body = std::move(parser_->get().body());
    asio::post(listener_.handler_pool,
               bind_front_handler(&Connection::RunHandler, shared_from_this()));
  }

  // Returns false after starting a response.
  bool AcceptHeader() {
    const auto& header = parser_->get();
    const std::pair<std::string, std::string> target =
        absl::StrSplit(std::string(header.target()), absl::MaxSplits('?', 1));
    request_ = {.method = IsHeadRequest() ? "GET" : std::string(header.method_string()),
                .path = target.first,
                .query = target.second,
                .source_address = {ntohl(source_address_)},
                .host = std::string(header[http::field::host]),
                .authorization = std::string(header[http::field::authorization]),
                .content_type = std::string(header[http::field::content_type])};
    ApplyAbsoluteTarget(request_);
    const auto transfer_encoding = header[http::field::transfer_encoding];
    if (const absl::Status access = listener_.service.check_access(request_); !access.ok()) {
      SendError(GetHttpStatus(access.code()), access);
      return false;
    }
    phase_ = Phase::kAuthorized;
    parser_->body_limit(limits_.body_bytes);
    if (parser_->content_length().value_or(0) > limits_.body_bytes) {
      RefuseRequest(http::error::body_limit);
    } else if (header.count(http::field::content_encoding) > 0 ||
               !(transfer_encoding.empty() ||
                 boost::beast::iequals(transfer_encoding, "chunked"))) {
      SendRefusal(http::status::unsupported_media_type,
                  absl::InvalidArgumentError("the request body must not be compressed"));
    } else {
      return true;
    }
    return false;
  }

  // RFC 9110, section 10.1.1.
  bool IsAwaitingContinue() const {
    const auto& header = parser_->get();
    return !parser_->is_done() && header.version() >= 11 &&
           boost::beast::iequals(header[http::field::expect], "100-continue");
  }

  void SendContinue() {
    UseStream([this](auto& stream) {
      asio::async_write(stream, asio::buffer(std::string_view("HTTP/1.1 100 Continue\r\n\r\n")),
                        [self = shared_from_this()](const error_code& error, size_t) {
                          error ? self->Close() : self->ReadRequest();
                        });
    });
  }

  bool IsHeadRequest() const { return parser_->get().method() == http::verb::head; }

  void RefuseRequest(const error_code& error) {
    if (error == http::error::body_limit) {
      SendRefusal(http::status::payload_too_large,
                  MakeInvalidArgument("the request body exceeds {} bytes", limits_.body_bytes));
    } else if (error == http::error::header_limit || error == http::error::buffer_overflow) {
      SendRefusal(http::status::request_header_fields_too_large,
                  MakeInvalidArgument("the request line and headers exceed {} bytes",
                                      limits_.header_bytes));
    } else if (error == http::error::end_of_stream) {
      Close();
    } else {
      SendRefusal(http::status::bad_request,
                  MakeInvalidArgument("malformed HTTP request: {}", error.message()));
    }
  }

  void SendRefusal(http::status status, const absl::Status& error) {
    if (phase_ != Phase::kAuthorized || !listener_.service.record_refusal) {
      return SendError(status, error);
    }
    phase_ = Phase::kInHandler;
    timer_.cancel();
    asio::post(listener_.handler_pool, [self = shared_from_this(), status, error]() mutable {
      Implementation& listener = self->listener_;
      listener.service.record_refusal(self->request_, static_cast<int>(status), error);
      asio::post(listener.io_context, [self = std::move(self), status, error] {
        self->phase_ = Phase::kAuthorized;
        self->SendError(status, error);
      });
    });
  }

  // Runs on a thread of `handler_pool`.
  void RunHandler() {
    absl::StatusOr<HttpContent> content;
    try {
      content = listener_.service.handle_request(request_);
    } catch (const std::exception& error) {
      content = absl::InternalError(error.what());
    }
    asio::post(listener_.io_context,
               bind_front_handler(&Connection::SendResult, shared_from_this(), std::move(content)));
  }

  void SendResult(absl::StatusOr<HttpContent> content) {
    phase_ = Phase::kAuthorized;
    if (!content.ok()) return SendError(GetHttpStatus(content.status().code()), content.status());
    const auto status = static_cast<http::status>(content->status);
    SendResponse(status, *std::move(content));
  }

  void SendError(http::status status, const absl::Status& error) {
    if (status == http::status::unauthorized) {
      response_.set(http::field::www_authenticate,
                    listener_.service.authentication_scheme + " realm=\"shardnat\"");
    }
    SendResponse(status, {kJsonContentType, FormatJson({{"code", error.raw_code()},
                                                        {"error", std::string(error.message())}})});
  }

  void SendResponse(http::status status, HttpContent content) {
    response_.result(status);
    // HTTP/1.0 keeps a connection only if the response says so.
    if (keeps_connection_) response_.version(parser_->get().version());
    response_.keep_alive(keeps_connection_);
    if (status != http::status::no_content) {
      response_.set(http::field::content_type, content.type);
      response_.content_length(content.body.size());
    }
    if (!IsHeadRequest()) response_.body() = std::move(content.body);
    SetTimeout(limits_.response_timeout);
    UseStream([this](auto& stream) {
      http::async_write(stream, response_,
                        bind_front_handler(&Connection::FinishResponse, shared_from_this()));
    });
  }

  void FinishResponse(const error_code& error, size_t /*byte_count*/) {
    if (error || !socket_.is_open()) return Close();
    if (keeps_connection_) {
      PrepareForRequest();
      return ReadRequest();
    }
    phase_ = Phase::kLingering;
    shutdown(socket_.native_handle(), SHUT_WR);
    SetTimeout(kLingerTimeout);
    buffer_.clear();
    DiscardInput({}, 0);
  }

  void DiscardInput(const error_code& error, size_t /*byte_count*/) {
    if (error) return Close();
    socket_.async_read_some(buffer_.prepare(buffer_.max_size()),
                            bind_front_handler(&Connection::DiscardInput, shared_from_this()));
  }

  Implementation& listener_;
  const HttpLimits& limits_ = listener_.limits;
  Protocol::socket socket_;
  const uint32_t source_address_;
  std::optional<asio::ssl::stream<Protocol::socket&>> tls_stream_;
  asio::steady_timer timer_{listener_.io_context};
  Phase phase_ = Phase::kUnauthorized;
  // Its size also bounds a chunk's header and the trailer.
  boost::beast::flat_buffer buffer_{limits_.header_bytes};
  std::optional<http::request_parser<http::string_body>> parser_;
  // The parser's own limit misses a header that arrives in small parts.
  size_t header_size_ = 0;
  bool keeps_connection_ = false;  // Only after a whole request.
  HttpRequest request_;
  http::response<http::string_body> response_;
};

absl::Status HttpListener::Implementation::Listen(const Protocol::endpoint& endpoint,
                                                  const std::string& name) {
  try {
    acceptor.open(endpoint.protocol());
    acceptor.set_option(asio::socket_base::reuse_address(true));
    if (endpoint.protocol().family() == AF_INET) acceptor.set_option(asio::ip::tcp::no_delay(true));
    fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    fchmod(acceptor.native_handle(), S_IRUSR | S_IWUSR);  // A Unix socket's file inherits this.
    acceptor.bind(endpoint);
    acceptor.listen();
  } catch (const boost::system::system_error& error) {
    errno = error.code().value();
    return os::CheckSystemCall(-1, "cannot listen on {}", name);
  }
  AcceptConnection();
  io_thread = std::jthread([this] { io_context.run(); });
  return absl::OkStatus();
}

void HttpListener::Implementation::AcceptConnection() {
  acceptor.async_accept(accepted_peer, [this](const error_code& error, Protocol::socket socket) {
    if (error) {  // For example, the process has no free file descriptor.
      accept_timer.expires_after(kAcceptRetryDelay);
      accept_timer.async_wait([this](const error_code&) { AcceptConnection(); });
      return;
    }
    if (connections.size() >= limits.connection_count) EvictConnection();
    if (connections.size() < limits.connection_count) {
      fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      connections.push_back(
          std::make_shared<Connection>(*this, std::move(socket), GetSourceAddress(accepted_peer)));
      connections.back()->Start();
    }
    AcceptConnection();
  });
}

// Within a phase, takes the oldest connection of the address that has the most.
void HttpListener::Implementation::EvictConnection() {
  std::map<uint32_t, int> counts_by_address;
  for (const auto& connection : connections) ++counts_by_address[connection->source_address()];
  const auto get_rank = [&](const std::shared_ptr<Connection>& connection) {
    return std::pair(connection->phase(), -counts_by_address[connection->source_address()]);
  };
  const std::shared_ptr<Connection> victim = *std::ranges::min_element(connections, {}, get_rank);
  if (victim->phase() != Connection::Phase::kInHandler) victim->Close();
}

HttpListener::HttpListener(HttpService service, HttpLimits limits)
    : implementation_(new Implementation{std::move(service), limits}) {}

HttpListener::~HttpListener() {
  implementation_->io_context.stop();
  if (!implementation_->socket_path.empty()) unlink(implementation_->socket_path.c_str());
}

absl::StatusOr<uint16_t> HttpListener::ListenOnEndpoint(Endpoint endpoint,
                                                        const TlsFiles& tls_files) {
  ASSIGN_OR_RETURN(implementation_->tls_context, CreateTlsContext(tls_files));
  const asio::ip::tcp::endpoint address(asio::ip::make_address(ToString(endpoint.address)),
                                        endpoint.port);
  RETURN_IF_ERROR(implementation_->Listen(address, ToString(endpoint)));
  const Protocol::endpoint bound = implementation_->acceptor.local_endpoint();
  return ntohs(reinterpret_cast<const sockaddr_in*>(bound.data())->sin_port);
}

absl::Status HttpListener::ListenOnSocket(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const ShortSocketPath alias, ShortenSocketPath(path));
  std::error_code error;
  if (std::filesystem::is_socket(path, error)) unlink(path.c_str());  // Left by a crash.
  RETURN_IF_ERROR(
      implementation_->Listen(asio::local::stream_protocol::endpoint(alias.path), path.native()));
  implementation_->socket_path = path;
  return absl::OkStatus();
}

}  // namespace shardnat::admin
