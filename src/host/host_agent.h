#pragma once

#include <span>
#include <vector>

#include "absl/status/status.h"
#include "base/node_core.h"
#include "base/random.h"
#include "wire/attachment.h"
#include "wire/link_set.h"

namespace shardnat::host {

struct HostConfig {
  HostId id{};
  // Every router. The host links to one worker of each of two, chosen by `id`.
  std::vector<wire::RouterAddress> routers;
  wire::KeyRing host_keys;  // See wire::DeriveNodeKeys().
  wire::LinkSettings link;
  // Each map but the first is fetched after a random delay of up to this duration.
  Duration map_delay = 0s;
  // The bound on cached flows. Only flows whose session is not on their home slice are cached.
  size_t flow_cache_capacity = 262'144;
};

absl::Status ValidateHostConfig(const HostConfig& config);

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

// The output side of the VMs' devices.
class VmPacketSink {
 public:
  virtual ~VmPacketSink() = default;
  // Writes, queues a copy of, or drops `packet` without blocking. May call ReceiveFromVm().
  virtual void WritePacket(VmId vm, Bytes packet) = 0;
};

// Carries the packets of one host's VMs to and from the fabric.
class HostAgent final : public NodeCore {
 public:
  // `config` must be valid. The references must outlive the agent.
  HostAgent(const HostConfig& config, Random random, DatagramSender& sender, EventSink& events,
            VmPacketSink& vm_sink);

  // Adds a VM, or replaces its attachment. Fails if the attachment names another host or the host
  // is full. Only routers can verify the signature: see VmStatus::state.
  absl::Status AttachVm(const wire::Attachment& attachment);
  absl::Status DetachVm(VmId vm);
  void SetKeys(wire::KeyRing host_keys);

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // An input call with IPv4 packets of at most wire::GetTunnelMtu() bytes from the device of `vm`.
  void ReceiveFromVm(Time now, VmId vm, std::span<const Bytes> packets);
  Time Poll(Time now, InputState input_state) override;

  HostStatus GetStatus() const;
};

}  // namespace shardnat::host
