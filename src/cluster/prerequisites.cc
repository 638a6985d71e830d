#include "cluster/prerequisites.h"

#include <fcntl.h>
#include <sched.h>

#include <future>

#include "os/file.h"
#include "os/process.h"
#include "os/system_error.h"

namespace shardnat::cluster {
namespace {

absl::Status CheckProgram(const os::Command& command, std::string_view package) {
  const absl::Status status = os::RunCommand(command).status();
  if (status.ok()) return absl::OkStatus();
  return MakeFailedPrecondition("a local cluster needs `{}` from the package {}: {}",
                                command.arguments[0], package, std::string{status.message()});
}

absl::Status CheckNamespacePermission() {
  return os::CheckSystemCall(unshare(CLONE_NEWNET),
                             "a local cluster needs to create network namespaces, which takes "
                             "CAP_SYS_ADMIN and CAP_NET_ADMIN (in a container: --privileged)");
}

}  // namespace

absl::Status CheckUserIsRoot() {
  if (geteuid() == 0) return absl::OkStatus();
  return absl::PermissionDeniedError(
      "a local cluster needs root, for its network namespaces and TUN devices; use sudo");
}

absl::Status CheckPrerequisites() {
  RETURN_IF_ERROR(CheckUserIsRoot());
  RETURN_IF_ERROR(std::async(std::launch::async, CheckNamespacePermission).get());
  if (const absl::Status status = os::OpenFile("/dev/net/tun", O_RDWR).status(); !status.ok()) {
    return MakeFailedPrecondition("a local cluster needs TUN devices (`modprobe tun`): {}",
                                  std::string{status.message()});
  }
  RETURN_IF_ERROR(CheckProgram({{"ip", "-Version"}}, "iproute2"));
  RETURN_IF_ERROR(CheckProgram({{"bird", "--version"}}, "bird2"));
  RETURN_IF_ERROR(CheckProgram({{"ethtool", "--version"}}, "ethtool"));
  return CheckProgram({{"etcd", "--version"}}, "etcd-server");
}

}  // namespace shardnat::cluster
