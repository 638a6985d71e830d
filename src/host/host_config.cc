#include "host/host_config.h"

#include "base/status.h"

namespace shardnat::host {
namespace {

constexpr uint32_t kMaxRate = 1'000'000'000;

}  // namespace

absl::Status ValidateHostConfig(const HostConfig& config) {
  if (config.flow_cache_capacity < 2) {
    return MakeInvalidArgument("flow_cache_capacity is {}, expected at least 2",
                               config.flow_cache_capacity);
  }
  for (const auto& [name, rate] :
       {std::pair("packet_rate", config.vm_limits.packet_rate),
        std::pair("first_packet_rate", config.vm_limits.first_packet_rate)}) {
    if (rate < 1 || rate > kMaxRate) {
      return MakeInvalidArgument("vm_limits.{} is {}, expected 1 to {}", name, rate, kMaxRate);
    }
  }
  if (!config.slice_addresses) RETURN_IF_ERROR(wire::ValidateRouters(config.routers));
  RETURN_IF_ERROR(wire::ValidateKeyRing(config.host_keys));
  return wire::ValidateLinkSettings(config.link);
}

}  // namespace shardnat::host
