#include "io/nic_settings.h"

#include <gtest/gtest.h>

#include "os/testing/network_namespace_fixture.h"

namespace shardnat::io {
namespace {

using NicSettingsTest = os::NetworkNamespaceFixture;

TEST_F(NicSettingsTest, VlanStrippingIsReportedAndDisabled) {
  RunCommand("ip link add name nic type veth");
  NicSettings settings = ReadNicSettings("nic").value();
  EXPECT_EQ(settings.driver, "veth");
  EXPECT_TRUE(settings.active_features.contains(kVlanStrippingFeature));
  EXPECT_TRUE(settings.changeable_features.contains(kVlanStrippingFeature));

  EXPECT_EQ(DisableVlanStripping("nic"), absl::OkStatus());
  settings.active_features.erase(std::string(kVlanStrippingFeature));
  EXPECT_EQ(ReadNicSettings("nic").value().active_features, settings.active_features);
  EXPECT_FALSE(ReadNicSettings("missing").ok());
}

}  // namespace
}  // namespace shardnat::io
