#pragma once

#include <vector>

#include "config/toml_reader.h"

namespace shardnat::config {

// The prefixes that tenants must not reach, with the private ranges unless they are exempted.
std::vector<Ipv4Prefix> ReadBlockedDestinations(TomlReader& reader);

}  // namespace shardnat::config
