#pragma once

#include <optional>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/rate_limiter.h"
#include "host/admitted_flow_table.h"
#include "host/host_config.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// Enforces VmLimits for one VM. A first packet is an initial SYN, or a UDP packet or echo request
// of a flow that has not been admitted recently. So a flood of new flows spares the VM's others.
// The first fragment of a packet decides for its others.
class VmLimiter {
 public:
  explicit VmLimiter(const VmLimits& limits)
      : packets_(limits.packet_rate), first_packets_(limits.first_packet_rate) {}

  // Returns whether the VM may send `packet`, whose flow has `flow_hash`, as `segment_count`
  // packets, and if so charges them. `shared_flows` has the VM's flows under `attachment`.
  bool AdmitPacket(Time now, const packet::PacketView& packet, uint64_t flow_hash,
                   uint32_t segment_count, AdmittedFlowTable& shared_flows,
                   AttachmentKey attachment);

 private:
  // A flow is remembered for this long, or until this many others have followed it.
  static constexpr Duration kMinRetention = AdmittedFlowTable::kRetention / 2;
  static constexpr size_t kMinFlowCount = 200'000;

  // `packet` is whole, or a first fragment.
  bool AdmitFlow(Time now, const packet::PacketView& packet, AdmittedFlowTable& shared_flows,
                 AttachmentKey attachment);
  bool AdmitConnectionlessFlow(Time now, AdmittedFlowTable& shared_flows, const FlowTableKey& key);

  RateLimiter packets_;
  RateLimiter first_packets_;
  absl::flat_hash_set<uint64_t> current_flows_;
  absl::flat_hash_set<uint64_t> previous_flows_;
  // The flow hash and IP ID of the last first fragment, if it was refused.
  std::optional<std::pair<uint64_t, uint16_t>> refused_packet_;
  Time rotation_time_ = Time::min();
};

}  // namespace shardnat::host
