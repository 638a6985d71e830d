#pragma once

#include <optional>

#include "base/outage_history.h"
#include "host/connection_table.h"
#include "packet/responses.h"

namespace shardnat::host {

// Answers the slices' probes, so that none reaches a VM.
class ProbeResponder {
 public:
  // See ConnectionTable for `entries`.
  ProbeResponder(std::span<ConnectionTable::Entry> entries, AttachmentPredicate is_attached)
      : connections_(entries, std::move(is_attached)) {}

  void TrackVmPacket(Time now, const wire::Attachment& vm, const packet::PacketView& packet) {
    connections_.TrackPacket(now, vm, packet, packet::Direction::kOutbound);
  }

  ConnectionTable& connections() { return connections_; }

  // The host has no router that carries all of its packets.
  void RecordOutage(Time now) { outages_.RecordOutage(now); }

  // Call it with each `delivery` for the attached `vm`. Returns nullopt if the VM must get it, and
  // otherwise a packet to send in the VM's name, which may be empty.
  std::optional<Bytes> AnswerDelivery(Time now, const wire::Attachment& vm, Bytes delivery,
                                      packet::ResponseBuffer& buffer);

 private:
  ConnectionTable connections_;
  OutageHistory outages_;
};

}  // namespace shardnat::host
