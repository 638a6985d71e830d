#pragma once

#include <string_view>
#include <vector>

#include "base/counters.h"
#include "wire/attachment.h"
#include "wire/link_status.h"

namespace shardnat::host {

enum class HostCounter : uint8_t { kPacketsToRouters, kPacketsToVms, kRedirects, kCount };
std::string_view GetName(HostCounter counter);

enum class HostDrop : uint8_t {
  kNotAttached,
  kSpoofedSource,
  kWrongRecipient,  // A delivery whose tenant or destination address is not the VM's.
  kNoRouter,
  kVmRateLimited,
  kCount,
};
std::string_view GetName(HostDrop drop);

enum class AttachmentState : uint8_t {
  kPending,   // No reachable router has answered yet.
  kAccepted,  // By a reachable router.
  kRejected,  // The signature is invalid, or the VM has moved to another host.
};
std::string_view GetName(AttachmentState state);

struct VmStatus {
  wire::Attachment attachment;
  AttachmentState state = AttachmentState::kPending;
};

struct HostStatus {
  bool is_ready = false;  // Has a map and a ready router, and no attachment is pending.
  MapVersion map_version = 0;
  size_t cached_flow_count = 0;
  std::vector<VmStatus> vms;  // Ordered by VM id.
  CounterMap counters;
  CounterMap drops;
  wire::LinkSetStatus links;
};

}  // namespace shardnat::host
