#pragma once

#include <string_view>
#include <vector>

#include "base/counters.h"
#include "wire/attachment.h"
#include "wire/link_status.h"

namespace shardnat::host {

enum class HostCounter : uint8_t {
  kPacketsToRouters,
  kPacketsToVms,
  kRedirects,
  kAcksWithheld,
  kCopiesWithheld,
  kCloseNotices,
  kSocketProbes,
  kCount
};
std::string_view GetName(HostCounter counter);

enum class HostDrop : uint8_t {
  kNotAttached,  // Or the attachment is rejected or needs a refresh.
  kSpoofedSource,
  kWrongRecipient,  // A datagram for another attachment of the VM, or for another address.
  kVmRateLimited,
  kVmFlowLimit,
  kStaleDevicePacket,
  kMalformedPacket,
  kUnsupportedPacket,
  kPacketTooBig,
  kMalformedDatagram,
  kAuthenticationFailed,
  kStalePacket,
  kCount,
};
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
