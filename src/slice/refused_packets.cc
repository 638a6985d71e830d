#include "slice/refused_packets.h"

#include "base/mix_bits.h"

namespace shardnat::slice {
namespace {

// Covers a failover of 200 ms at 300,000 refusals per second, in 3 MiB.
constexpr size_t kMaxEntryCount = 65'536;
constexpr int kMaxErasuresPerCall = 1024;

}  // namespace

uint64_t ComputeFingerprint(const TransitPacket& packet) {
  const packet::PacketView& view = packet.view;
  const Bytes transport = view.GetTransportBytes();
  const uint64_t tcp_checksum =
      view.kind == packet::PacketKind::kTcp ? Load16(&transport[packet::tcp::kChecksumOffset]) : 0;
  // The first 8 bytes of the transport header have the ports and a sequence number or a checksum.
  uint64_t hash = MixBits(ToNumber(packet.header.tenant));
  for (const uint64_t word :
       {ToNumber(packet.header.vm),
        LoadUnaligned<uint64_t>(&view.bytes[packet::ipv4::kSourceOffset]),
        LoadUnaligned<uint64_t>(transport.data()),
        tcp_checksum << 24 | uint64_t{view.GetIpId()} << 8 | ToNumber(view.flow_protocol)}) {
    hash = MixBits(hash ^ word);
  }
  return hash;
}

void RefusedPackets::Insert(uint64_t fingerprint, Time end_time) {
  if (insertions_.size() == kMaxEntryCount) EraseOldest();
  end_times_[fingerprint] = end_time;
  insertions_.emplace_back(fingerprint, end_time);
}

void RefusedPackets::EraseEndedBefore(Time time) {
  for (int count = 0; count < kMaxErasuresPerCall; ++count) {
    if (insertions_.empty() || insertions_.front().second >= time) return;
    EraseOldest();
  }
}

void RefusedPackets::EraseOldest() {
  const auto [fingerprint, end_time] = insertions_.front();
  insertions_.pop_front();
  const auto found = end_times_.find(fingerprint);
  if (found != end_times_.end() && found->second == end_time) end_times_.erase(found);
}

}  // namespace shardnat::slice
