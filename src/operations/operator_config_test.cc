#include "operations/operator_config.h"

#include <gtest/gtest.h>

#include <fstream>

#include "os/testing/temporary_directory.h"

namespace shardnat::operations {
namespace {

TEST(OperatorConfigTest, HostWithoutATokenFileIsNotSentTheShardsToken) {
  const os::TemporaryDirectory directory;
  const std::string admin_token(32, 'a');
  const auto is_sent_admin_token = [&](std::string_view host_keys) {
    const std::filesystem::path path = GetOperatorConfigPath(directory.GetPath());
    std::ofstream(path) << "admin_token_file = 'admin.token'\n"
                           "etcd.endpoints = ['http://192.0.2.1:2379']\n"
                           "[[nodes]]\nid = 'host-0'\nadmin = '192.0.2.2:7390'\n"
                        << host_keys;
    const absl::StatusOr<OperatorConfig> config = LoadOperatorConfig({path});
    EXPECT_TRUE(config.ok() || host_keys.empty()) << config.status();
    return config.ok() && config->GetCredentials("host-0").token == admin_token;
  };
  std::ofstream(directory.GetPath() / "admin.token") << admin_token;
  std::ofstream(directory.GetPath() / "host.token") << std::string(32, 'b');
  for (const char* name : {"admin.token", "host.token"}) {
    permissions(directory.GetPath() / name, std::filesystem::perms::owner_read);
  }
  ASSERT_FALSE(is_sent_admin_token("token_file = 'host.token'"));
  EXPECT_FALSE(is_sent_admin_token(""));
  const absl::Status error =
      LoadOperatorConfig({GetOperatorConfigPath(directory.GetPath())}).status();
  EXPECT_NE(error.message().find("host-0 needs it or host_admin_token_file"), std::string::npos)
      << error;
}

}  // namespace
}  // namespace shardnat::operations
