#include "operations/whois.h"

#include <gtest/gtest.h>

namespace shardnat::operations {
namespace {

using nlohmann::json;

json FormatTime(const std::string& seconds) { return "2025-01-31T12:00:" + seconds + "Z"; }

json MakeReply(const json& end_time, const json& active_time = {}, int inside_port = 1000) {
  return {{"result", "bound"},          {"tenant", 1},
          {"protocol", "udp"},          {"inside_address", "10.0.0.2"},
          {"inside_port", inside_port}, {"start_time", FormatTime("00.000")},
          {"end_time", end_time},       {"active_time", active_time}};
}

void ExpectEndTimeInEitherOrder(const json& first, const json& second, const json& expected) {
  EXPECT_EQ(MergeReplies({}, {{"shard-0", first}, {"shard-1", second}}).at("end_time"), expected);
  EXPECT_EQ(MergeReplies({}, {{"shard-0", second}, {"shard-1", first}}).at("end_time"), expected);
}

TEST(MergeRepliesTest, TakesTheEndFromTheReplicaThatSawIt) {
  const json end_time = FormatTime("20.000");
  ExpectEndTimeInEitherOrder(MakeReply({}), MakeReply(end_time), end_time);
  ExpectEndTimeInEitherOrder(MakeReply({}, FormatTime("19.900")), MakeReply(end_time), end_time);
}

TEST(MergeRepliesTest, IgnoresADeletionThatTheOwnerHasRevoked) {
  const json revoked = MakeReply(FormatTime("20.000"));
  ExpectEndTimeInEitherOrder(revoked, MakeReply({}, FormatTime("20.100")), {});
  ExpectEndTimeInEitherOrder(revoked, MakeReply(FormatTime("50.000")), FormatTime("50.000"));
}

TEST(MergeRepliesTest, IgnoresTheEndOfAnotherSession) {
  const json answer = MergeReplies(
      {}, {{"shard-0", MakeReply({})}, {"shard-1", MakeReply(FormatTime("20.000"), {}, 2000)}});
  EXPECT_TRUE(answer.at("end_time").is_null());
  EXPECT_FALSE(answer.contains("active_time"));
}

}  // namespace
}  // namespace shardnat::operations
