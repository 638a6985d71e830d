#include "router/payload_store.h"

#include <algorithm>

namespace shardnat::router {
namespace {

constexpr size_t kMaxSlotCount = size_t{1} << 16;
// The store grows only if this many consecutive slots have not expired.
constexpr size_t kScanLength = 8;

}  // namespace

PayloadStore::PayloadStore(wire::RouterWorkerId self, uint64_t random_bits, size_t max_byte_count,
                           size_t max_packet_size, Duration lifetime)
    : self_(self),
      max_packet_size_(max_packet_size),
      slot_size_(kHeadroomSize + max_packet_size),
      max_slot_count_(std::min(kMaxSlotCount, max_byte_count / slot_size_)),
      lifetime_(lifetime),
      memory_(std::make_unique_for_overwrite<uint8_t[]>(max_slot_count_ * slot_size_)),
      last_serial_(random_bits >> 1) {}

std::optional<PayloadStore::Ticket> PayloadStore::StorePayload(Time now, Bytes payload,
                                                               uint16_t segment_size) {
  const std::optional<uint16_t> index = AllocateSlot(now);
  if (!index) return std::nullopt;
  slots_[*index] = {++last_serial_, now + lifetime_, static_cast<uint16_t>(payload.size()),
                    segment_size};
  std::copy(payload.begin(), payload.end(), GetPayloadAddress(*index));
  return Ticket{last_serial_, *index, self_};
}

PayloadStore::Ticket PayloadStore::GetTicket(const wire::Frame& frame) {
  Ticket ticket;
  std::memcpy(static_cast<void*>(&ticket), frame.body.last(Ticket::kWireSize).data(),
              Ticket::kWireSize);
  return ticket;
}

std::optional<wire::Frame> PayloadStore::RestorePayload(const wire::Frame& frame) {
  const Ticket ticket = GetTicket(frame);
  const Bytes headers = frame.body.first(frame.body.size() - Ticket::kWireSize);
  if (ticket.slot_index >= slots_.size() || headers.size() > kHeadroomSize) return std::nullopt;
  const Slot& slot = slots_[ticket.slot_index];
  if (slot.serial == 0 || slot.serial != ticket.serial) return std::nullopt;
  uint8_t* const body = GetPayloadAddress(ticket.slot_index) - headers.size();
  std::copy(headers.begin(), headers.end(), body);
  return wire::Frame{.type = frame.type,
                     .body = {body, headers.size() + slot.payload_size},
                     .history = frame.history};
}

void PayloadStore::ReleasePayload(const wire::Frame& frame) {
  const uint16_t index = GetTicket(frame).slot_index;
  slots_[index].serial = 0;
  free_indexes_.push_back(index);
}

// A shard does not report the stubs that it drops, so their slots are found by a cyclic scan.
std::optional<uint16_t> PayloadStore::AllocateSlot(Time now) {
  if (!free_indexes_.empty()) {
    const uint16_t index = free_indexes_.back();
    free_indexes_.pop_back();
    return index;
  }
  for (size_t count = std::min(kScanLength, slots_.size()); count > 0; --count) {
    if (++scan_index_ >= slots_.size()) scan_index_ = 0;
    if (slots_[scan_index_].expiry_time < now) return scan_index_;
  }
  if (slots_.size() == max_slot_count_) return std::nullopt;
  slots_.emplace_back();
  return slots_.size() - 1;
}

}  // namespace shardnat::router
