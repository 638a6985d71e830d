#include "cluster/network_commands.h"

#include <fcntl.h>

#include "base/status.h"
#include "os/file.h"
#include "os/network_namespace.h"
#include "os/process.h"

namespace shardnat::cluster {

using std::filesystem::path;

absl::Status RunBatch(const std::string& program, const path& network_namespace,
                      std::string_view commands) {
  return os::RunCommand({{program, "-batch", "-"}, network_namespace}, commands).status();
}

absl::Status SetNetworkParameter(const path& network_namespace, std::string_view name,
                                 std::string_view value) {
  return os::RunInNetworkNamespace(network_namespace, [&] {
    const path parameter = path("/proc/sys/net") / name;
    if (!std::filesystem::exists(parameter)) return absl::OkStatus();
    ASSIGN_OR_RETURN(const os::FileDescriptor file, os::OpenFile(parameter, O_WRONLY));
    return os::WriteAll(file, value, parameter.native());
  });
}

}  // namespace shardnat::cluster
