#pragma once

#include "absl/status/status.h"
#include "config/host_config.h"

namespace shardnat::api {

// Registers the host agent with one of `config.api.endpoints`, if there are any. It reads the
// tokens and returns; a thread then repeats the request until it succeeds, and prints each new
// error.
absl::Status StartHostRegistration(const config::HostConfig& config);

}  // namespace shardnat::api
