#pragma once

// The kernel's counts of the packets that it dropped between the harness and the gateway's nodes.

#include <filesystem>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/counters.h"

namespace shardnat::load {

// Those of the devices (with the XDP rings of veth), queueing disciplines, IP and UDP of one
// namespace, such as "eth0.transmit" and "Udp.InErrors". An empty path is the current namespace.
absl::StatusOr<CounterMap> ReadNamespaceDrops(const std::filesystem::path& network_namespace);
// Those of the CPUs' backlog queues, which all namespaces share.
absl::StatusOr<uint64_t> ReadBacklogDropCount();

// These take the text of /proc/net/dev, /proc/net/snmp and /proc/net/softnet_stat.
CounterMap ParseDeviceDrops(std::string_view text);
CounterMap ParseProtocolDrops(std::string_view text);
uint64_t ParseBacklogDropCount(std::string_view text);

}  // namespace shardnat::load
