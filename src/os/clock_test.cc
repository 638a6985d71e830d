#include "os/clock.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>

#include "os/file_descriptor.h"

namespace shardnat::os {
namespace {

// A time namespace shifts CLOCK_BOOTTIME alone, as a suspension does. It applies to new children.
TEST(ClockTest, IncludesTheTimeOfASuspension) {
  const FileDescriptor original_namespace(open("/proc/self/ns/time", O_RDONLY | O_CLOEXEC));
  if (unshare(CLONE_NEWTIME) != 0) GTEST_SKIP() << "a time namespace needs CAP_SYS_ADMIN";
  std::ofstream("/proc/self/timens_offsets") << "boottime 3600 0\n";
  const Time start_time = ReadClock();
  EXPECT_EXIT(_exit(ReadClock() - start_time >= 1h ? 0 : 1), ::testing::ExitedWithCode(0), "");
  setns(original_namespace.Get(), CLONE_NEWTIME);
}

}  // namespace
}  // namespace shardnat::os
