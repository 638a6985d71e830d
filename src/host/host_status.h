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

// The drops of the routed data path.
enum class RoutedHostDrop : uint8_t {
  kNotAttached,  // Or the attachment is rejected or needs a refresh.
  kSpoofedSource,
  kWrongRecipient,  // A datagram for another attachment of the VM, or for another address.
  kVmRateLimited,
  kStaleDevicePacket,
  kMalformedPacket,
  kUnsupportedPacket,
  kPacketTooBig,
  kMalformedDatagram,
  kAuthenticationFailed,
  kStalePacket,
  kCount,
};
std::string_view GetName(RoutedHostDrop drop);

// Routers answer on the linked data path, and shards on the routed one.
enum class AttachmentState : uint8_t {
  kPending,  // No answer yet.
  kAccepted,
  kRejected,      // The signature is invalid, or the VM has moved to another host.
  kNeedsRefresh,  // The routed path has no tunnel key for it.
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
