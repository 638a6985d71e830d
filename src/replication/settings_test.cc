#include "replication/settings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::replication {
namespace {

using ::testing::HasSubstr;

TEST(SettingsTest, AcceptsTheDefaults) { EXPECT_TRUE(ValidateSettings({}).ok()); }

TEST(SettingsTest, NamesTheInvalidKey) {
  EXPECT_THAT(ValidateSettings({.ack_timeout = 0s}).ToString(), HasSubstr("failover.ack_timeout"));
  EXPECT_THAT(ValidateSettings({.lease = 60ms}).ToString(), HasSubstr("failover.lease (60ms)"));
  EXPECT_THAT(ValidateSettings({.hold_down = 2min}).ToString(), HasSubstr("max_hold_down"));
}

}  // namespace
}  // namespace shardnat::replication
