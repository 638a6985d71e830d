#pragma once

#include <string>

namespace shardnat::server {

// A hash of /etc/machine-id, or without that file of the boot id. Empty if neither is readable.
std::string ReadMachineId();

}  // namespace shardnat::server
