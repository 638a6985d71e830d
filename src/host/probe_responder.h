#pragma once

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

  // Call it with each `delivery` for the attached `vm`. Unless the result is empty, send that as a
  // packet of the VM and discard `delivery`.
  Bytes AnswerDelivery(Time now, VmId vm, Bytes delivery, packet::ResponseBuffer& buffer);

 private:
  CloseHistory closes_;
};

}  // namespace shardnat::host
