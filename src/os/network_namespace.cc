#include "os/network_namespace.h"

#include <fcntl.h>
#include <sched.h>

#include <future>

#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::os {

absl::Status RunInNetworkNamespace(const std::string& path,
                                   const std::function<absl::Status()>& function) {
  if (path.empty()) return function();
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  RETURN_IF_ERROR(CheckSystemCall(descriptor.Get(), "cannot open network namespace {}", path));
  // A temporary thread never has to return to the caller's namespace.
  return std::async(std::launch::async,
                    [&] {
                      RETURN_IF_ERROR(CheckSystemCall(setns(descriptor.Get(), CLONE_NEWNET),
                                                      "cannot enter network namespace {}", path));
                      return function();
                    })
      .get();
}

absl::StatusOr<FileDescriptor> CreateNetworkNamespace() {
  const auto create_namespace = []() -> absl::StatusOr<FileDescriptor> {
    RETURN_IF_ERROR(CheckSystemCall(unshare(CLONE_NEWNET), "cannot create a network namespace"));
    return OpenFile("/proc/thread-self/ns/net", O_RDONLY);
  };
  return std::async(std::launch::async, create_namespace).get();
}

}  // namespace shardnat::os
