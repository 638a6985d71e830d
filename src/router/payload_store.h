#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "packet/packet_view.h"
#include "wire/frame.h"

namespace shardnat::router {

// Keeps packets' payloads while a shard translates their headers. The shard gets a stub, in which a
// ticket replaces the payload, and treats the ticket as opaque.
class PayloadStore {
 public:
  struct Ticket {
    static constexpr size_t kWireSize = 12;

    uint64_t serial = 0;  // Never reused, so a late stub cannot get another packet's payload.
    uint16_t slot_index = 0;
    wire::RouterWorkerId router = wire::kNoRouterWorker;
  };

  // `random_bits` must differ between the runs of a worker. A payload is kept for at least
  // `lifetime`. Memory becomes resident on first use.
  PayloadStore(wire::RouterWorkerId self, uint64_t random_bits, size_t max_byte_count,
               size_t max_packet_size, Duration lifetime);

  // Whether translation needs none of the payload of `packet`, and a stub is much smaller.
  bool IsEligible(const packet::PacketView& packet) const {
    // A shard reads the ID of a DNS message.
    const bool is_opaque_udp = packet.kind == packet::PacketKind::kUdp &&
                               packet.flow_source.port != packet::udp::kDnsPort &&
                               packet.flow_destination.port != packet::udp::kDnsPort;
    // An expired TTL is answered with an ICMP error, which should quote the payload.
    return (packet.kind == packet::PacketKind::kTcp || is_opaque_udp) &&
           packet.bytes.size() >= kMinPacketSize && packet.bytes.size() <= max_packet_size_ &&
           packet.GetTtl() > 1;
  }

  // `payload` is that of an eligible packet. Returns nullopt if the store is full. `segment_size`
  // is 0 unless it is a packet::LargePacket.
  std::optional<Ticket> StorePayload(Time now, Bytes payload, uint16_t segment_size = 0);

  // `frame` ends with a stub.
  static Ticket GetTicket(const wire::Frame& frame);
  // Returns `frame` with the payload instead of the ticket, valid until the next StorePayload().
  // Returns nullopt if the payload was released or its slot was reused after expiry.
  std::optional<wire::Frame> RestorePayload(const wire::Frame& frame);
  // RestorePayload(`frame`) must have succeeded in the previous call, for both methods.
  uint16_t GetSegmentSize(const wire::Frame& frame) const {
    return slots_[GetTicket(frame).slot_index].segment_size;
  }
  void ReleasePayload(const wire::Frame& frame);

  static constexpr size_t kMinPacketSize = 160;

 private:
  // Precedes each payload, for a frame's header and the largest IP and TCP headers.
  static constexpr size_t kHeadroomSize = 192;

  struct Slot {
    uint64_t serial = 0;  // 0 if the slot is free.
    Time expiry_time;
    uint16_t payload_size = 0;
    uint16_t segment_size = 0;
  };

  std::optional<uint16_t> AllocateSlot(Time now);
  uint8_t* GetPayloadAddress(size_t slot_index) const {
    return &memory_[slot_index * slot_size_ + kHeadroomSize];
  }

  const wire::RouterWorkerId self_;
  const size_t max_packet_size_;
  const size_t slot_size_;
  const size_t max_slot_count_;
  const Duration lifetime_;
  const std::unique_ptr<uint8_t[]> memory_;
  uint64_t last_serial_;
  std::vector<Slot> slots_;
  std::vector<uint16_t> free_indexes_;  // A stack, so that the next slot is in the CPU cache.
  size_t scan_index_ = 0;               // Of the slot that was last checked for expiry.
};

}  // namespace shardnat::router
