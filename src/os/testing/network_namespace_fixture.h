#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <string>

#include "absl/strings/str_split.h"
#include "os/file_descriptor.h"
#include "os/process.h"

namespace shardnat::os {

// Runs each test in an empty network namespace without IPv6. Skips it without CAP_SYS_ADMIN.
class NetworkNamespaceFixture : public ::testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
  }
  void TearDown() override { setns(original_namespace_.Get(), CLONE_NEWNET); }

  // Spaces separate the arguments of `command_line`.
  static void RunCommand(const std::string& command_line) {
    ASSERT_EQ(os::RunCommand({.arguments = absl::StrSplit(command_line, ' ')}).status(),
              absl::OkStatus());
  }

 private:
  FileDescriptor original_namespace_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

}  // namespace shardnat::os
