#include "os/state_file.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <semaphore>
#include <thread>

#include "os/testing/temporary_directory.h"

namespace shardnat::os {
namespace {

std::function<void()> file_sync_hook;  // Runs before each fsync() of a regular file.

TEST(StateFileTest, TimeoutRestartsWithEachWrite) {
  // Static, because the writer's thread can outlive a failed test.
  static std::binary_semaphore stall_end(0);
  static std::binary_semaphore second_write_start(0);
  file_sync_hook = [write_count = 0]() mutable {
    if (++write_count == 1) stall_end.acquire();
    if (write_count != 2) return;
    second_write_start.release();
    std::this_thread::sleep_for(100ms);
  };
  const TemporaryDirectory directory;
  StateFile file(directory.GetPath() / "state");
  EXPECT_TRUE(absl::IsDeadlineExceeded(file.Write("stalled")));
  EXPECT_TRUE(absl::IsDeadlineExceeded(file.Write("queued")));
  stall_end.release();
  second_write_start.acquire();
  EXPECT_EQ(file.Write("latest"), absl::OkStatus());
  EXPECT_EQ(ReadFile(file.GetPath()).value(), "latest");
}

}  // namespace

// Replaces the C library's function in this test program, so that only the hook delays a write.
extern "C" int fsync(int descriptor) {
  if (file_sync_hook && isfdtype(descriptor, S_IFREG) == 1) file_sync_hook();
  return 0;
}

}  // namespace shardnat::os
