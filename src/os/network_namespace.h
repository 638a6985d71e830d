#pragma once

#include <functional>
#include <string>

#include "absl/status/status.h"

namespace shardnat::os {

// Runs `function` in the network namespace whose file is `path`, such as /run/netns/NAME, or in the
// current namespace if `path` is empty. Sockets and devices that it opens stay in that namespace.
// Entering a namespace needs CAP_SYS_ADMIN.
absl::Status RunInNetworkNamespace(const std::string& path,
                                   const std::function<absl::Status()>& function);

}  // namespace shardnat::os
