#include "host/agent.h"

#include "base/status.h"

namespace shardnat::host {
namespace {

constexpr size_t kMaxVmCount = 16'384;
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
  RETURN_IF_ERROR(wire::ValidateRouters(config.routers));
  RETURN_IF_ERROR(wire::ValidateKeyRing(config.host_keys));
  return wire::ValidateLinkSettings(config.link);
}

absl::Status CheckAttachment(HostId host, const wire::Attachment& attachment, size_t new_vm_count) {
  if (attachment.host != host) {
    return MakeInvalidArgument("the attachment of VM {} is for {}, but this host is {}",
                               ToNumber(attachment.vm), ToString(attachment.host), ToString(host));
  }
  if (new_vm_count > kMaxVmCount) {
    return MakeFailedPrecondition("{} already has the maximum of {} VMs", ToString(host),
                                  kMaxVmCount);
  }
  return absl::OkStatus();
}

absl::Status MakeNotAttachedError(HostId host, VmId vm) {
  return MakeError(absl::StatusCode::kNotFound, "VM {} is not attached to {}", ToNumber(vm),
                   ToString(host));
}

}  // namespace shardnat::host
