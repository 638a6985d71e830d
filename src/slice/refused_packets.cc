#include "slice/refused_packets.h"

#include <algorithm>

#include "absl/hash/hash.h"
#include "base/mix_bits.h"
#include "base/prefetch.h"

namespace shardnat::slice {
namespace {

// Covers a failover of 200 ms at 300,000 refusals per second, in 3.3 MiB.
constexpr size_t kMaxEntryCount = 65'536;
constexpr size_t kFingerprintChainCount = 2 * kMaxEntryCount;
constexpr size_t kFlowChainCount = kMaxEntryCount;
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

RefusedPackets::RefusedPackets()
    : fingerprint_heads_(arena_.AllocateArray<ChainLink>(kFingerprintChainCount)),
      flow_heads_(arena_.AllocateArray<ChainLink>(kFlowChainCount)) {}

// A tenant can choose fingerprints, so they are hashed again with the process's seed.
RefusedPackets::ChainLink& RefusedPackets::GetFingerprintHead(uint64_t fingerprint) const {
  return fingerprint_heads_[absl::Hash<uint64_t>()(fingerprint) % kFingerprintChainCount];
}

std::optional<size_t> RefusedPackets::FindOffset(uint64_t fingerprint) const {
  size_t offset = GetOffset(GetFingerprintHead(fingerprint));
  for (size_t limit = entries_.size(); offset < limit;) {
    const Entry& entry = entries_[offset];
    if (entry.packet.fingerprint == fingerprint) {
      return entry.is_erased ? std::nullopt : std::optional(offset);
    }
    limit = std::exchange(offset, GetOffset(entry.next_by_fingerprint));
  }
  return std::nullopt;
}

bool RefusedPackets::Insert(Time now, const RefusedPacket& packet) {
  ChainLink& flow_head = flow_heads_[packet.flow_hash % kFlowChainCount];
  PrefetchRange(&flow_head, 1);
  if (FindOffset(packet.fingerprint)) return false;
  if (entries_.size() == kMaxEntryCount) EraseOldest();
  const auto link = static_cast<ChainLink>(first_index_ + entries_.size() + 1);
  entries_.push_back({packet, now, std::exchange(GetFingerprintHead(packet.fingerprint), link),
                      std::exchange(flow_head, link)});
  return true;
}

void RefusedPackets::Erase(uint64_t fingerprint) {
  if (const std::optional<size_t> offset = FindOffset(fingerprint)) {
    entries_[*offset].is_erased = true;
  }
}

std::vector<RefusedPacket> RefusedPackets::ListEntries(const packet::FlowKey& flow) const {
  std::vector<RefusedPacket> packets;
  if (entries_.empty()) return packets;
  const FlowHash flow_hash = ComputeFlowHash(flow);
  size_t offset = GetOffset(flow_heads_[flow_hash % kFlowChainCount]);
  size_t limit = entries_.size();
  for (size_t count = 0; count < kMaxListedEntryCount && offset < limit; ++count) {
    const Entry& entry = entries_[offset];
    if (entry.packet.flow_hash == flow_hash && !entry.is_erased) packets.push_back(entry.packet);
    limit = std::exchange(offset, GetOffset(entry.next_by_flow));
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
  cursor.next_index = std::max(cursor.next_index, first_index_);
  while (cursor.next_index < cursor.end_index) {
    const Entry& entry = entries_[cursor.next_index++ - first_index_];
    if (!entry.is_erased) return &entry.packet;
  }
  return nullptr;
}

void RefusedPackets::EraseOldest() {
  ++first_index_;
  entries_.pop_front();
}

}  // namespace shardnat::slice
