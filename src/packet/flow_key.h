#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "base/ids.h"
#include "packet/flow_types.h"

namespace shardnat::packet {

std::string_view GetName(Protocol protocol);  // "icmp", "tcp" or "udp"
absl::StatusOr<Protocol> ParseProtocol(std::string_view text);

std::string ToString(const FlowKey& flow);  // "tenant 1 tcp 10.0.0.2:40000 -> 203.0.113.1:443"

}  // namespace shardnat::packet
