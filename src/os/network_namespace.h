#pragma once

#include <functional>
#include <string>

#include "absl/status/statusor.h"
#include "os/file_descriptor.h"

namespace shardnat::os {

// Runs `function` in the network namespace whose file is `path`, such as /run/netns/NAME, or in the
// current namespace if `path` is empty. Sockets and devices that it opens stay in that namespace.
// Entering a namespace needs CAP_SYS_ADMIN.
absl::Status RunInNetworkNamespace(const std::string& path,
                                   const std::function<absl::Status()>& function);

// Returns a new namespace, which lasts while the descriptor is open or something uses it.
absl::StatusOr<FileDescriptor> CreateNetworkNamespace();

}  // namespace shardnat::os
