#pragma once

#include <optional>

#include "base/outage_history.h"
#include "host/close_history.h"
#include "packet/responses.h"

namespace shardnat::host {

// Answers the slices' probes that the VM itself cannot answer.
class ProbeResponder {
 public:
  void TrackVmPacket(Time now, VmId vm, const packet::PacketView& packet) {
    closes_.TrackPacket(now, vm, packet, packet::Direction::kOutbound);
  }
  void HandleAttachment(VmId vm) { closes_.ForgetVm(vm); }

  // The host has no router that carries all of its packets.
  void RecordOutage(Time now) { outages_.RecordOutage(now); }

  // Call it with each `delivery` for the attached `vm`. Returns nullopt if the VM must get it, and
  // otherwise a packet to send in the VM's name, which may be empty.
  std::optional<Bytes> AnswerDelivery(Time now, VmId vm, Bytes delivery,
                                      packet::ResponseBuffer& buffer);

 private:
  CloseHistory closes_;
  OutageHistory outages_;
};

}  // namespace shardnat::host
