#pragma once

#include "absl/status/status.h"

namespace shardnat::cluster {

// Returns kPermissionDenied unless the effective user is root.
absl::Status CheckUserIsRoot();

// Returns an error that says what this machine or user lacks to run a local cluster.
absl::Status CheckPrerequisites();

}  // namespace shardnat::cluster
