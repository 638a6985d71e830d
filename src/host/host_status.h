#pragma once

#include <string_view>
#include <vector>

#include "base/counters.h"
#include "host/datapath/counters.h"
#include "wire/attachment.h"
#include "wire/link_status.h"

namespace shardnat::host {

std::string_view GetName(HostCounter counter);
std::string_view GetName(HostDrop drop);

enum class AttachmentState : uint8_t {
  kPending,  // No shard has answered yet.
  kAccepted,
  kRejected,      // The VM has been detached, or has moved to another host.
  kNeedsRefresh,  // The host has no tunnel key for it.
  kNoDevice,      // Its device could not be opened, so only the server has it.
};
std::string_view GetName(AttachmentState state);

struct VmStatus {
  wire::Attachment attachment;
  AttachmentState state = AttachmentState::kPending;
};

struct HostStatus {
  bool is_ready = false;  // Has a map, and no attachment is pending.
  MapVersion map_version = 0;
  size_t flow_count = 0;
  size_t cached_flow_count = 0;  // Of flows with a redirect.
  std::vector<VmStatus> vms;     // Ordered by VM id.
  CounterMap counters;
  CounterMap drops;
  wire::LinkSetStatus links;
};

}  // namespace shardnat::host
