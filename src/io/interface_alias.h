#pragma once

// Marks interfaces of the current network namespace by their alias, which outlives the process.

#include <string>

#include "absl/status/status.h"

namespace shardnat::io {

absl::Status SetInterfaceAlias(const std::string& name, const std::string& alias);
// Does nothing if the interface `name` has another alias.
absl::Status DeleteInterfaceWithAlias(const std::string& name, const std::string& alias);

}  // namespace shardnat::io
