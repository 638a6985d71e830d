#include "io/descriptor_store.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <array>
#include <string>
#include <thread>

namespace shardnat::io {
namespace {

class DescriptorStoreTest : public testing::Test {
 protected:
  // Runs a process that stores `count` copies of a pipe's write end. Returns the read end.
  os::FileDescriptor StoreAndExit(size_t count, Duration retention, Duration run_time = 0s) {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe(ends.data()), 0);
    const os::FileDescriptor write_end(ends[1]);
    const pid_t process = fork();
    if (process == 0) {
      DescriptorStore store = DescriptorStore::Start(name_, state_file_.Get()).value();
      store.SetExpiry(retention);
      // Nothing can take the descriptors or the name of a running process.
      const bool has_passed = store.SetDescriptors(std::vector(count, ends[1])).ok() &&
                              DescriptorStore::TakeDescriptors(name_).empty() &&
                              !DescriptorStore::Start(name_, state_file_.Get()).ok();
      std::this_thread::sleep_for(run_time);
      _exit(has_passed ? 0 : 1);
    }
    int status = -1;
    waitpid(process, &status, 0);
    EXPECT_EQ(status, 0);
    return os::FileDescriptor(ends[0]);
  }

  const std::string name_ = "shardnat-test-" + std::to_string(getpid());
  const os::FileDescriptor state_file_{open("/dev/zero", O_RDONLY | O_CLOEXEC)};
  char byte_ = 0;
};

TEST_F(DescriptorStoreTest, SuccessorGetsAllDescriptorsOnce) {
  const os::FileDescriptor read_end = StoreAndExit(300, 1min);
  std::vector<os::FileDescriptor> descriptors = DescriptorStore::TakeDescriptors(name_);
  ASSERT_EQ(descriptors.size(), 301);
  EXPECT_EQ(write(descriptors[299].Get(), "x", 1), 1);
  EXPECT_EQ(read(read_end.Get(), &byte_, 1), 1);
  EXPECT_TRUE(DescriptorStore::TakeDescriptors(name_).empty());
  descriptors.clear();
  EXPECT_EQ(read(read_end.Get(), &byte_, 1), 0);
}

TEST_F(DescriptorStoreTest, OnlyTheStateFileOutlivesTheExpiry) {
  EXPECT_EQ(read(StoreAndExit(1, 50ms).Get(), &byte_, 1), 0);
  const std::vector<os::FileDescriptor> descriptors = DescriptorStore::TakeDescriptors(name_);
  ASSERT_EQ(descriptors.size(), 1);
  EXPECT_EQ(read(descriptors[0].Get(), &byte_, 1), 1);
  EXPECT_TRUE(DescriptorStore::TakeDescriptors(name_).empty());
}

TEST_F(DescriptorStoreTest, RetentionCountsFromTheEndOfTheProcess) {
  const os::FileDescriptor read_end = StoreAndExit(1, 2s, /*run_time=*/2500ms);
  EXPECT_EQ(DescriptorStore::TakeDescriptors(name_).size(), 2);
}

}  // namespace
}  // namespace shardnat::io
