#pragma once

#include <cstdint>

#include "fastpath/admission_credits.h"
#include "fastpath/tables.h"

namespace shardnat::fastpath {

// What the caller of the fast path must do with a packet.
struct Verdict {
  // kOutboundTranslated: send the packet, without its tunnel header, to the internet.
  // kInboundTranslated, kDeliveryRelayed: send `delivery`, followed by the packet, to
  // `delivery_destination`.
  // kPassedToWorker: give the unchanged input to the worker `worker_index`.
  // kRefusedWithoutCredit: call RefuseFirstPacket().
  // kPassedToKernel: the packet is not for a slice of this shard.
  // kProbeAnswered: return the datagram to its sender.
  Counter outcome = Counter::kMalformedDatagram;
  uint8_t worker_index = 0;
  bool is_probe = false;     // The caller must get the outcome from AnswerProbe().
  bool is_relayed = false;   // The caller must get the outcome from RelayDelivery().
  bool has_credit = false;   // The input is for the worker's queue of first packets.
  uint16_t packet_size = 0;  // Of a translated packet, without any padding after it.
  Sender sender;             // Of a packet that is translated or passed to a worker.
  tunnel::HopHeader hop;     // Of the input, for CountDatagram().
  tunnel::AttachedHeader delivery;
  Endpoint delivery_destination;  // The attachment's host, or the shard that relays to it.

  // Of a delivery's packet in the input datagram.
  size_t GetPacketOffset() const {
    return is_relayed ? sizeof(tunnel::AttachedHeader) : sizeof(tunnel::HopHeader);
  }
};

// Counts a refusal of the first packet of `verdict`, and returns its credit if it has one. The
// result is the packet's outcome. `memory` is as for TableReader.
template <typename Memory>
Counter RefuseFirstPacket(Memory& memory, const Verdict& verdict) {
  auto* entry = memory.template GetEntry<AdmissionEntry>(verdict.worker_index);
  if (entry == nullptr) return Counter::kWorkerQueueFull;
  const TenantId tenant{verdict.sender.id};
  if (verdict.has_credit) entry->credits.ReturnCredit(tenant);
  return entry->refusals.TryCountRefusal(tenant) ? Counter::kRefusedWithoutCredit
                                                 : Counter::kWorkerQueueFull;
}

}  // namespace shardnat::fastpath
