#include "admin/server.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include "admin/client.h"
#include "admin/token.h"
#include "os/file.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::admin {
namespace {

constexpr Ipv4Address kLoopback = Ipv4Address::FromOctets(127, 0, 0, 1);

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    server_.AddQueryHandler("/value", [] { return nlohmann::json(7); });
    server_.AddQueryHandler("/error", [] { return absl::FailedPreconditionError("cause"); });
    server_.AddCallHandler("/double", [](const nlohmann::json& body) {
      return nlohmann::json(2 * body.at("number").get<int>());
    });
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
  httplib::Client browser("127.0.0.1", endpoint.port);
  browser.set_basic_auth("anyone", token);
  EXPECT_EQ(browser.Get("/value")->status, 200);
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
  httplib::Client browser("127.0.0.1", server_.GetPort());
  EXPECT_EQ(browser.Get("/value")->status, 200);
  EXPECT_EQ(browser.Get("/value", {{"Host", "example.test:80"}})->status, 403);
  EXPECT_EQ(browser.Post("/double", R"({"number": 1})", "text/plain")->status, 400);
}

}  // namespace
}  // namespace shardnat::admin
