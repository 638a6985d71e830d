#include "host/delivery_history.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace shardnat::host {
namespace {

// Of the underlay, which a packet's age omits.
constexpr Duration kMaxNetworkDelay = 5ms;

// The TCP checksum stands in for the options and the payload.
uint64_t HashSegment(uint64_t seed, AttachmentKey attachment, const packet::PacketView& packet) {
  const uint8_t* header = packet.GetTransportBytes().data();
  const uint64_t ip_fields = uint64_t{packet.GetSourceAddress().value} << 32 |
                             uint64_t{packet.GetIpId()} << 16 | packet.bytes.size();
  uint64_t hash = seed;
  for (const uint64_t word : {ToNumber(attachment), ip_fields, LoadUnaligned<uint64_t>(header),
                              LoadUnaligned<uint64_t>(header + sizeof(uint64_t)),
                              uint64_t{Load16(header + packet::tcp::kChecksumOffset)}}) {
    hash = MixBits(hash ^ word);
  }
  return hash;
}

}  // namespace

bool DeliveryHistory::RecordDelivery(Time arrival_time, Duration age, AttachmentKey attachment,
                                     const packet::PacketView& packet) {
  // Equal segments without data can be duplicate ACKs, each of which signals a loss.
  if (packet.kind != packet::PacketKind::kTcp || packet.GetPayload().empty()) return true;
  const uint64_t hash = HashSegment(hash_seed_, attachment, packet);
  auto& entries = sets_[(hash >> 32) * sets_.size() >> 32].entries;
  // A retransmission can have the same headers, but it enters the gateway after the first arrival.
  // Of an original and its copy, the later one has been in the gateway since before that.
  const Duration max_age = age + std::min(age, kMaxNetworkDelay);
  const auto previous = std::ranges::find(entries, hash, &Entry::hash);
  if (previous != entries.end() && arrival_time - previous->arrival_time < max_age) return false;
  std::shift_right(entries.begin(), entries.end(), 1);
  entries.front() = {hash, arrival_time};
  return true;
}

}  // namespace shardnat::host
