#include "host/host_config.h"

#include "base/status.h"

namespace shardnat::host {
namespace {

constexpr uint32_t kMaxRate = 1'000'000'000;
constexpr uint32_t kMaxFlowCount = 2'000'000;  // One VM gets at most half of the table.

}  // namespace

absl::Status ValidateHostConfig(const HostConfig& config) {
  if (config.vm_limits.flow_count < 1 || config.vm_limits.flow_count > kMaxFlowCount) {
    return MakeInvalidArgument("vm_limits.flow_count is {}, expected 1 to {}",
                               config.vm_limits.flow_count, kMaxFlowCount);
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
