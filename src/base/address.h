#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/address_types.h"

namespace shardnat {

std::string ToString(Ipv4Address address);  // "198.18.0.1"
std::string ToString(Ipv4Prefix prefix);    // "198.18.0.0/28"
std::string ToString(Endpoint endpoint);    // "198.18.0.1:443"

absl::StatusOr<Ipv4Address> ParseIpv4Address(std::string_view text);
absl::StatusOr<Ipv4Prefix> ParseIpv4Prefix(std::string_view text);
absl::StatusOr<Endpoint> ParseEndpoint(std::string_view text);

}  // namespace shardnat
