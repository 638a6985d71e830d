#include "nat/settings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::nat {
namespace {

using ::testing::HasSubstr;

TEST(SettingsTest, ErrorNamesInvalidField) {
  EXPECT_TRUE(ValidateSettings({}).ok());
  const auto get_error = [](const Settings& settings) {
    return ValidateSettings(settings).ToString();
  };
  EXPECT_THAT(get_error({.timeouts = {.udp = 0s}}), HasSubstr("timeouts.udp"));
  EXPECT_THAT(get_error({.timeouts = {.icmp = kMaxTimeout + 1s}}), HasSubstr("timeouts.icmp"));
  EXPECT_THAT(get_error({.port_quarantine = 66s}), HasSubstr("port_quarantine_same_remote"));
  EXPECT_THAT(get_error({.last_port = 1023}),
              HasSubstr("ports.first (1024) must be between 1 and ports.last (1023)"));
  EXPECT_THAT(get_error({.fair_share_alpha = 0}), HasSubstr("ports.fair_share_alpha"));
  EXPECT_THAT(get_error({.tunnel_mtu = 100}), HasSubstr("tunnel_mtu"));
}

}  // namespace
}  // namespace shardnat::nat
