#include "os/process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

namespace shardnat::os {
namespace {

using ::testing::HasSubstr;

TEST(RunCommandTest, PassesInputAndReturnsOutput) {
  EXPECT_EQ(RunCommand({{"cat"}}, "$(text)").value(), "$(text)");
}

TEST(RunCommandTest, OutputExcludesWarningsOnStandardError) {
  EXPECT_EQ(RunCommand({{"sh"}}, "echo warning >&2; echo []").value(), "[]\n");
}

TEST(RunCommandTest, ErrorContainsOutput) {
  EXPECT_THAT(RunCommand({{"sh"}}, "echo cause >&2; exit 3").status().ToString(),
              HasSubstr("`sh` failed: cause"));
}

TEST(RunCommandTest, ReportsMissingProgram) {
  EXPECT_TRUE(absl::IsNotFound(RunCommand({{"shardnat-missing-program"}}).status()));
}

TEST(DaemonTest, SignalDoesNotReachProcessWithReusedId) {
  const ProcessIdentity process = StartDaemon({{"sleep", "60"}}, "/dev/null").value();
  const ProcessIdentity predecessor{process.pid, process.start_ticks - 1};
  EXPECT_TRUE(absl::IsNotFound(SendSignal(predecessor, SIGKILL)));
  EXPECT_FALSE(IsAlive(predecessor));
  EXPECT_TRUE(IsAlive(process));

  EXPECT_TRUE(SendSignal(process, SIGKILL).ok());
  EXPECT_TRUE(WaitForExit(process, 10s));
}

}  // namespace
}  // namespace shardnat::os
