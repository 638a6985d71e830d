#include "admin/server.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include "absl/strings/escaping.h"
#include "admin/client.h"
#include "admin/token.h"
#include "os/file.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::admin {
namespace {

constexpr Ipv4Address kLoopback = Ipv4Address::FromOctets(127, 0, 0, 1);

using ::testing::EndsWith;
using ::testing::StartsWith;

// Sends arbitrary bytes to a port on loopback.
class RawClient {
 public:
  RawClient(uint16_t port, const std::string& request, const char* source = "127.0.0.1") {
    const timeval timeout{.tv_sec = 60};
    setsockopt(socket_.Get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {inet_addr(source)}};
    EXPECT_EQ(bind(socket_.Get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
    address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(socket_.Get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
    Send(request);
  }

  void Send(const std::string& bytes) {
    send(socket_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  std::string ReadBytes(size_t size) {
    std::string bytes(size, '\0');
    bytes.resize(std::max<ssize_t>(0, recv(socket_.Get(), bytes.data(), size, MSG_WAITALL)));
    return bytes;
  }

  // Returns what arrives until the server closes the connection.
  std::string ReadResponse() {
    std::string response;
    std::array<char, 4096> buffer;
    ssize_t size = 0;
    while ((size = read(socket_.Get(), buffer.data(), buffer.size())) > 0) {
      response.append(buffer.data(), size);
    }
    EXPECT_TRUE(size == 0 || errno == ECONNRESET);
    return response;
  }

 private:
  os::FileDescriptor socket_{socket(AF_INET, SOCK_STREAM, 0)};
};

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    server_.AddQueryHandler("/value", [] { return nlohmann::json(7); });
    server_.AddQueryHandler("/error", [] { return absl::FailedPreconditionError("cause"); });
    server_.AddCallHandler("/double", [](const nlohmann::json& body) {
      return nlohmann::json(2 * body.at("number").get<int>());
    });
  }

  std::string Exchange(const std::string& request) {
    return RawClient(server_.GetPort(), request).ReadResponse();
  }

  os::TemporaryDirectory directory_;
  const std::filesystem::path socket_path_ = directory_.GetPath() / "admin.sock";
  Server server_;
};

TEST_F(ServerTest, PassesResultsAndErrors) {
  ASSERT_TRUE(server_.Start({.socket_path = socket_path_}).ok());
  EXPECT_EQ(SendRequest(socket_path_, {}, {"/double", {{"number", 4}}}).value(), 8);
  EXPECT_EQ(SendRequest(socket_path_, {}, {"/error"}).status(),
            absl::FailedPreconditionError("cause"));
  EXPECT_TRUE(absl::IsInvalidArgument(
      SendRequest(socket_path_, {}, {"/double", {{"number", "text"}}}).status()));
  EXPECT_TRUE(absl::IsUnimplemented(SendRequest(socket_path_, {}, {"/unknown"}).status()));
}

TEST_F(ServerTest, AsksForTheBodyOnlyOfAnAcceptableRequestThatExpectsContinue) {
  ASSERT_TRUE(server_.Start({.endpoint = Endpoint{kLoopback}}).ok());
  const std::string header =
      "POST /double HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"
      "Expect: 100-Continue\r\nContent-Length: ";
  RawClient client(server_.GetPort(), header + "12\r\n\r\n");
  const std::string interim_response = "HTTP/1.1 100 Continue\r\n\r\n";
  ASSERT_EQ(client.ReadBytes(interim_response.size()), interim_response);
  client.Send(R"({"number":4})");
  EXPECT_THAT(client.ReadResponse(), testing::AllOf(StartsWith("HTTP/1.1 200"), EndsWith("8")));
  EXPECT_THAT(Exchange(header + "2000000\r\n\r\n"), StartsWith("HTTP/1.1 413"));
}

TEST_F(ServerTest, SocketIsPrivateAndMayHaveLongPath) {
  const auto path = directory_.GetPath() / std::string(200, 'd') / "admin.sock";
  ASSERT_TRUE(os::CreateDirectories(path.parent_path()).ok());
  ASSERT_TRUE(server_.Start({.socket_path = path}).ok());
  EXPECT_EQ(SendRequest(path, {}, {"/value"}).value(), 7);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
}

TEST_F(ServerTest, RefusesPublicEndpointWithoutToken) {
  EXPECT_TRUE(absl::IsInvalidArgument(server_.Start({.endpoint = Endpoint{}})));
}

TEST_F(ServerTest, RequiresConfiguredToken) {
  const std::string token = GenerateToken();
  const auto token_path = directory_.GetPath() / "token";
  ASSERT_TRUE(os::WriteFileAtomically(token_path, token, os::kPrivateFileMode).ok());
  ASSERT_TRUE(server_.Start({.endpoint = Endpoint{kLoopback}, .token_path = token_path}).ok());
  const Endpoint endpoint{kLoopback, server_.GetPort()};

  EXPECT_EQ(SendRequest(endpoint, {token}, {"/value"}).value(), 7);
  for (const std::string& wrong_token : {std::string(), GenerateToken(), token.substr(1)}) {
    EXPECT_TRUE(absl::IsUnauthenticated(SendRequest(endpoint, {wrong_token}, {"/value"}).status()));
  }
  EXPECT_THAT(Exchange(fmt::format("GET /value HTTP/1.1\r\nAuthorization: Basic {}\r\n\r\n",
                                   absl::Base64Escape("anyone:" + token))),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(ServerTest, RefusesMonitoringTokenThatEqualsAdminToken) {
  const auto path = directory_.GetPath() / "token";
  ASSERT_TRUE(os::WriteFileAtomically(path, GenerateToken(), os::kPrivateFileMode).ok());
  ServerOptions options{.endpoint = Endpoint{kLoopback}, .monitoring_token_path = path};
  EXPECT_TRUE(ValidateServerOptions(options).ok());
  options.token_path = path;
  EXPECT_TRUE(absl::IsInvalidArgument(ValidateServerOptions(options)));
}

TEST_F(ServerTest, LoopbackWithoutTokenRefusesRequestsOfOtherOrigins) {
  ASSERT_TRUE(server_.Start({.endpoint = Endpoint{kLoopback}}).ok());
  EXPECT_THAT(Exchange("GET /value HTTP/1.1\r\nHost: 127.0.0.1:1\r\n\r\n"),
              StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(Exchange("GET /value HTTP/1.1\r\nHost: example.test:80\r\n\r\n"),
              StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(Exchange("POST /double HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/plain\r\n"
                       "Content-Length: 13\r\n\r\n{\"number\": 1}"),
              StartsWith("HTTP/1.1 400"));
}

TEST_F(ServerTest, ServesHeadQueryStringsAndChunkedBodies) {
  ASSERT_TRUE(server_.Start({.endpoint = Endpoint{kLoopback}}).ok());
  EXPECT_THAT(Exchange("GET /value?a=b HTTP/1.0\r\nHost: localhost\r\n\r\n"),
              EndsWith("\r\n\r\n7"));
  EXPECT_THAT(Exchange("HEAD /value HTTP/1.1\r\nHost: localhost\r\n\r\n"),
              EndsWith("Content-Length: 1\r\n\r\n"));
  EXPECT_THAT(
      Exchange("POST /double HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
               "Transfer-Encoding: chunked\r\n\r\n"
               "a\r\n{\"number\":\r\n2\r\n4}\r\n0\r\n\r\n"),
      EndsWith("\r\n\r\n8"));
}

TEST_F(ServerTest, ClosesAConnectionWithoutACompleteRequestAfterTheTimeout) {
  ASSERT_TRUE(
      server_.Start({.endpoint = Endpoint{kLoopback}, .limits = {.request_timeout = 20ms}}).ok());
  EXPECT_EQ(Exchange(""), "");
  EXPECT_EQ(Exchange("GET /value HTTP/1.1\r\nHost: loc"), "");
  EXPECT_EQ(Exchange("POST /double HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n{"), "");
}

TEST_F(ServerTest, ConnectionLimitEvictsOnlyTheAddressWithTheMostConnections) {
  const HttpLimits limits{.connection_count = 4, .request_timeout = 1h};
  ASSERT_TRUE(server_.Start({.endpoint = Endpoint{kLoopback}, .limits = limits}).ok());
  RawClient client(server_.GetPort(), "GET /value HTTP/1.1\r\n");
  std::vector<RawClient> slow_clients;
  slow_clients.reserve(20);
  while (slow_clients.size() < 20) slow_clients.emplace_back(server_.GetPort(), "G", "127.0.0.2");
  for (size_t index = 0; index < 17; ++index) EXPECT_EQ(slow_clients[index].ReadResponse(), "");
  client.Send("Host: localhost\r\n\r\n");
  EXPECT_THAT(client.ReadResponse(), EndsWith("\r\n\r\n7"));
}

}  // namespace
}  // namespace shardnat::admin
