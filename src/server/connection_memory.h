#pragma once

#include <array>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "host/connection_table.h"

namespace shardnat::server {

using ConnectionMemory = std::array<host::ConnectionTable::Entry, 262'144>;

// A file without a packet for longer is cleared: an agent that does not update it, such as one of
// release 0.5.0, may have forwarded new connections on the tuples of its closed ones.
inline constexpr Duration kMaxConnectionMemoryAge = 30s;

// Maps the entries of the ConnectionTable of `node_name`. If $RUNTIME_DIRECTORY is set, as by
// systemd, they are a file there and outlive the process. On a disk, writeback would stall packets.
absl::StatusOr<std::shared_ptr<ConnectionMemory>> MapConnectionMemory(const std::string& node_name,
                                                                      Time now);

}  // namespace shardnat::server
