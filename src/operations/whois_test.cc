#include "operations/whois.h"

#include <gtest/gtest.h>

namespace shardnat::operations {
namespace {

using nlohmann::json;

json FormatTime(const std::string& seconds) { return "2025-01-31T12:00:" + seconds + "Z"; }

json MakeReply(const json& end_time, const json& active_time = {}, int inside_port = 1000) {
  return {{"result", "bound"},
          {"tenant", 1},
          {"protocol", "udp"},
          {"inside_address", "10.0.0.2"},
          {"inside_port", inside_port},
          {"start_time", FormatTime("00.000")},
          {"end_time", end_time},
          {"active_time", active_time},
          {"end_reason", end_time.is_null() ? "unknown" : "closed"}};
}

// A deletion in a log of release 0.6.0 has no end reason.
json MakeOldDeletionReply(const json& end_time) {
  json reply = MakeReply(end_time);
  reply["end_reason"] = "unknown";
  return reply;
}

void ExpectEndTimeInEitherOrder(const json& first, const json& second, const json& expected) {
  EXPECT_EQ(MergeReplies({}, {{"shard-0", first}, {"shard-1", second}}).at("end_time"), expected);
  EXPECT_EQ(MergeReplies({}, {{"shard-0", second}, {"shard-1", first}}).at("end_time"), expected);
}

TEST(MergeRepliesTest, TakesTheEndFromTheReplicaThatSawIt) {
  const json end_time = FormatTime("20.000");
  ExpectEndTimeInEitherOrder(MakeReply({}), MakeReply(end_time), end_time);
  ExpectEndTimeInEitherOrder(MakeReply({}, FormatTime("19.900")), MakeReply(end_time), end_time);
  ExpectEndTimeInEitherOrder(MakeReply({}), MakeOldDeletionReply(end_time), end_time);
  // A replica reports an ended session for as long as that keeps its port.
  ExpectEndTimeInEitherOrder(MakeReply({}, FormatTime("30.000")), MakeReply(end_time), end_time);
}

TEST(MergeRepliesTest, TakesTheEndFromALogThatHasRoundedTheStartUp) {
  json end = MakeReply(FormatTime("20.000"));
  end["start_time"] = FormatTime("00.080");
  ExpectEndTimeInEitherOrder(MakeReply({}), {{"result", "not_covered"}, {"nearby_end", end}},
                             FormatTime("20.000"));
}

TEST(MergeRepliesTest, PrefersTheSessionThatACurrentReplicaKnows) {
  json next_session = MakeReply(FormatTime("40.000"));
  next_session.update({{"start_time", FormatTime("25.000")}, {"is_confirmed", true}});
  for (const json& stale_reply : {MakeReply({}), MakeReply(FormatTime("20.000"))}) {
    ExpectEndTimeInEitherOrder(stale_reply, next_session, FormatTime("40.000"));
  }
}

TEST(MergeRepliesTest, TakesADeletionWithoutAReasonThatTwoLogsHave) {
  const json end_time = FormatTime("20.000");
  const json answer = MergeReplies({}, {{"shard-0", MakeReply({}, FormatTime("10.000"))},
                                        {"shard-1", MakeOldDeletionReply(FormatTime("19.990"))},
                                        {"shard-2", MakeOldDeletionReply(end_time)}});
  EXPECT_EQ(answer.at("end_time"), end_time);
}

TEST(MergeRepliesTest, IgnoresADeletionThatTheOwnerHasRevoked) {
  const json revoked = MakeOldDeletionReply(FormatTime("20.000"));
  ExpectEndTimeInEitherOrder(revoked, MakeReply({}, FormatTime("20.100")), {});
  ExpectEndTimeInEitherOrder(revoked, MakeReply({}, FormatTime("19.000")), {});  // A slow clock.
  ExpectEndTimeInEitherOrder(revoked, MakeReply(FormatTime("50.000")), FormatTime("50.000"));
}

// A buddy of release 0.6.0 logged a queued deletion with the time after its pause.
TEST(MergeRepliesTest, IgnoresARevokedDeletionThatAPausedBuddyLogsLate) {
  const json answer = MergeReplies({}, {{"shard-0", MakeReply({}, FormatTime("20.100"))},
                                        {"shard-1", MakeOldDeletionReply(FormatTime("23.500"))}});
  ASSERT_EQ(answer.at("result"), "bound");
  EXPECT_TRUE(answer.at("end_time").is_null());
}

TEST(MergeRepliesTest, IgnoresTheEndOfAnotherSession) {
  const json answer = MergeReplies(
      {}, {{"shard-0", MakeReply({})}, {"shard-1", MakeReply(FormatTime("20.000"), {}, 2000)}});
  EXPECT_TRUE(answer.at("end_time").is_null());
  EXPECT_FALSE(answer.contains("active_time"));
  EXPECT_FALSE(answer.contains("end_reason"));
}

}  // namespace
}  // namespace shardnat::operations
