#pragma once

#include <array>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "host/connection_table.h"

namespace shardnat::server {

using ConnectionMemory = std::array<host::ConnectionTable::Entry, 262'144>;

// Maps the entries of the ConnectionTable of `node_name`. If $RUNTIME_DIRECTORY is set, as by
// systemd, they are a file there and outlive the process. On a disk, writeback would stall packets.
absl::StatusOr<std::shared_ptr<ConnectionMemory>> MapConnectionMemory(const std::string& node_name);

}  // namespace shardnat::server
