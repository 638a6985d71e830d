#include "host/vm_limiter.h"

#include <utility>

namespace shardnat::host {

bool VmLimiter::AdmitPacket(Time now, const packet::PacketView& packet, uint64_t flow_hash,
                            uint32_t segment_count) {
  if (!packets_.HasToken(now)) return false;
  if (packet.CanOpenSession() &&
      !(packet.IsInitialSyn() ? first_packets_.TryTakeToken(now)
                              : AdmitConnectionlessFlow(now, flow_hash))) {
    return false;
  }
  packets_.TakeTokens(now, segment_count);
  return true;
}

bool VmLimiter::AdmitConnectionlessFlow(Time now, uint64_t flow_hash) {
  if (now >= rotation_time_ || current_flows_.size() >= kMinFlowCount) {
    previous_flows_ = std::exchange(current_flows_, {});
    rotation_time_ = now + kMinRetention;
  }
  if (current_flows_.contains(flow_hash)) return true;
  if (!previous_flows_.contains(flow_hash) && !first_packets_.TryTakeToken(now)) return false;
  current_flows_.insert(flow_hash);
  return true;
}

}  // namespace shardnat::host
