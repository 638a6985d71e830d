#pragma once

#include <optional>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/rate_limiter.h"
#include "host/admitted_flow_table.h"
#include "host/host_config.h"
#include "packet/packet_view.h"

namespace shardnat::host {

// Enforces VmLimits for one VM. A first packet is an initial SYN, or a UDP packet or echo request
// of a flow without an admitted session. So a flood of new flows spares the VM's others.
// The first fragment of a packet decides for its others.
class VmLimiter {
 public:
  explicit VmLimiter(const VmLimits& limits)
      : packets_(limits.packet_rate),
        first_packets_(limits.first_packet_rate),
        answers_(limits.packet_rate) {}

  // Returns whether the VM may send `packet`, whose flow has `flow_hash`, as `segment_count`
  // packets, and if so charges them. `shared_flows` has the VM's flows under `attachment`.
  bool AdmitPacket(Time now, const packet::PacketView& packet, uint64_t flow_hash,
                   uint32_t segment_count, AdmittedFlowTable& shared_flows,
                   AttachmentKey attachment);

  // The agent's answers to probes have their own bucket, because the VM does not cause them.
  bool AdmitAnswer(Time now) { return answers_.TryTakeToken(now); }

  // Makes the next packet of a flow from `inside` to `remote` a first packet.
  void EraseFlow(Endpoint inside, Endpoint remote, AdmittedFlowTable& shared_flows,
                 AttachmentKey attachment);

 private:
  // A flow is remembered until EraseFlow(), or until this many others have followed it.
  static constexpr size_t kMinFlowCount = 200'000;
  // An active flow is written to the shared table this often, because that can evict it.
  static constexpr Duration kRecordInterval = 30s;

  // `packet` is whole, or a first fragment.
  bool AdmitFlow(Time now, const packet::PacketView& packet, AdmittedFlowTable& shared_flows,
                 AttachmentKey attachment);
  bool AdmitConnectionlessFlow(Time now, AdmittedFlowTable& shared_flows, const FlowTableKey& key);

  RateLimiter packets_;
  RateLimiter first_packets_;
  RateLimiter answers_;
  // By tuple, the time from which the flow's next packet writes it to the shared table.
  absl::flat_hash_map<uint64_t, Time> current_flows_;
  absl::flat_hash_map<uint64_t, Time> previous_flows_;
  // The flow hash and IP ID of the last first fragment, if it was refused.
  std::optional<std::pair<uint64_t, uint16_t>> refused_packet_;
  Time rotation_time_ = Time::min();
};

}  // namespace shardnat::host
