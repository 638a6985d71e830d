#pragma once

#include <span>
#include <vector>

#include "absl/status/status.h"
#include "base/node_core.h"
#include "host/host_status.h"
#include "packet/large_packet.h"
#include "tunnel/attachment_token.h"
#include "wire/link_settings.h"

namespace shardnat::host {

// For each VM, on the routed data path. A VM may send one second's worth in a burst.
struct VmLimits {
  uint32_t packet_rate = 4'000'000;
  uint32_t first_packet_rate = 50'000;  // Of packets that may open a session.
};

struct HostConfig {
  HostId id{};
  // Every router. On the linked path the host links to one worker of each of two, chosen by `id`.
  std::vector<wire::RouterAddress> routers;
  wire::KeyRing host_keys;  // See wire::DeriveNodeKeys().
  wire::LinkSettings link;
  // Each map but the first is fetched after a random delay of up to this duration.
  Duration map_delay = 0s;
  // The bound on cached flows. Only flows whose session is not on their home slice are cached.
  size_t flow_cache_capacity = 262'144;
  VmLimits vm_limits;
};

absl::Status ValidateHostConfig(const HostConfig& config);

// Fails if `attachment` is not for `host`, or if it would raise the number of VMs to
// `new_vm_count` and that is too many.
absl::Status CheckAttachment(HostId host, const wire::Attachment& attachment, size_t new_vm_count);
absl::Status MakeNotAttachedError(HostId host, VmId vm);

// The output side of the VMs' devices.
class VmPacketSink {
 public:
  virtual ~VmPacketSink() = default;
  // Writes, queues a copy of, or drops `packet` without blocking. May call ReceiveFromVm().
  virtual void WritePacket(VmId vm, Bytes packet) = 0;
};

// Carries the packets of one host's VMs to and from the gateway, on either data path.
class Agent : public NodeCore {
 public:
  // Adds a VM, or replaces its attachment. Fails as CheckAttachment() does. Whether the gateway
  // accepts the attachment is in VmStatus::state.
  virtual absl::Status AttachVm(const tunnel::AttachmentToken& token) = 0;
  virtual absl::Status DetachVm(VmId vm) = 0;
  virtual void SetKeys(wire::KeyRing host_keys) = 0;
  virtual void SetRouters(std::span<const wire::RouterAddress> routers) = 0;

  // An input call with IPv4 packets from the device of `vm`. A packet over the tunnel MTU is
  // fragmented, or answered with an ICMP error if it forbids that.
  virtual void ReceiveFromVm(Time now, VmId vm, std::span<const Bytes> packets) = 0;
  // An input call. Returns false if the caller has to pass the segments to ReceiveFromVm().
  virtual bool TryReceiveLargeFromVm(Time now, VmId vm, const packet::LargePacket& packet) = 0;

  virtual HostStatus GetStatus() const = 0;
};

}  // namespace shardnat::host
