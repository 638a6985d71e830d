#include "slice/refused_packets.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace shardnat::slice {
namespace {

// Covers a failover of 200 ms at 300,000 refusals per second, in 5 MiB.
constexpr size_t kMaxEntryCount = 65'536;
constexpr int kMaxErasuresPerCall = 1024;
constexpr size_t kMaxListedEntryCount = 64;

RefusedPacket MakeEntry(uint64_t fingerprint, const packet::FlowKey& flow,
                        const placement::PlacementMap* map) {
  RefusedPacket entry{fingerprint, ComputeFlowHash(flow)};
  if (map != nullptr) {
    entry.bucket = map->GetBucket(flow.tenant, flow.inside.address, flow.remote.address);
  }
  return entry;
}

}  // namespace

uint64_t ComputeFingerprint(const TransitPacket& packet) {
  const packet::PacketView& view = packet.view;
  const Bytes transport = view.GetTransportBytes();
  const uint64_t tcp_checksum =
      view.kind == packet::PacketKind::kTcp ? Load16(&transport[packet::tcp::kChecksumOffset]) : 0;
  // The first 8 bytes of the transport header have the ports and a sequence number or a checksum.
  uint64_t hash = MixBits(uint64_t{ToNumber(packet.header.tenant)} << 8 | packet.header.send_tick);
  for (const uint64_t word :
       {ToNumber(packet.header.vm), packet::ipv4::GetAddressPair(view.bytes),
        LoadUnaligned<uint64_t>(transport.data()),
        tcp_checksum << 24 | uint64_t{view.GetIpId()} << 8 | ToNumber(view.flow_protocol)}) {
    hash = MixBits(hash ^ word);
  }
  return hash;
}

uint64_t ComputeFingerprint(const packet::FlowKey& flow) {
  uint64_t hash = MixBits(uint64_t{ToNumber(flow.tenant)} << 8 | ToNumber(flow.protocol));
  for (const Endpoint endpoint : {flow.inside, flow.remote}) {
    hash = MixBits(hash ^ (uint64_t{endpoint.address.value} << 16 | endpoint.port));
  }
  return hash;
}

RefusedPacket DescribeEndedFlow(const packet::FlowKey& flow, const placement::PlacementMap* map) {
  return MakeEntry(ComputeFingerprint(flow), flow, map);
}

RefusedPacket DescribeRefusedPacket(const TransitPacket& packet,
                                    const placement::PlacementMap* map) {
  return MakeEntry(ComputeFingerprint(packet), packet.GetFlow(), map);
}

bool RefusedPackets::Insert(Time now, const RefusedPacket& packet) {
  if (!fingerprints_.insert(packet.fingerprint).second) return false;
  if (entries_.size() == kMaxEntryCount) EraseOldest();
  const uint64_t number = erased_count_ + entries_.size() + 1;
  entries_.push_back({packet, now, std::exchange(newest_numbers_[packet.flow_hash], number)});
  return true;
}

std::vector<RefusedPacket> RefusedPackets::ListEntries(const packet::FlowKey& flow) const {
  std::vector<RefusedPacket> packets;
  const auto newest = newest_numbers_.find(ComputeFlowHash(flow));
  uint64_t number = newest == newest_numbers_.end() ? 0 : newest->second;
  for (size_t count = 0; count < kMaxListedEntryCount && number > erased_count_; ++count) {
    const Entry& entry = entries_[number - 1 - erased_count_];
    if (fingerprints_.contains(entry.packet.fingerprint)) packets.push_back(entry.packet);
    number = entry.previous_number;
  }
  return packets;
}

void RefusedPackets::EraseExpired(Time now) {
  for (int count = 0; count < kMaxErasuresPerCall; ++count) {
    if (entries_.empty() || entries_.front().insertion_time + kRetention > now) return;
    EraseOldest();
  }
}

const RefusedPacket* RefusedPackets::ReadNext(Cursor& cursor) const {
  cursor.next_index = std::max(cursor.next_index, erased_count_);
  while (cursor.next_index < cursor.end_index) {
    const RefusedPacket& packet = entries_[cursor.next_index++ - erased_count_].packet;
    if (fingerprints_.contains(packet.fingerprint)) return &packet;
  }
  return nullptr;
}

void RefusedPackets::EraseOldest() {
  fingerprints_.erase(entries_.front().packet.fingerprint);
  const auto newest = newest_numbers_.find(entries_.front().packet.flow_hash);
  if (newest->second == ++erased_count_) newest_numbers_.erase(newest);
  entries_.pop_front();
}

}  // namespace shardnat::slice
