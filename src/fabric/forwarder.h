#pragma once

// The data path of a router. This one header runs as the XDP program, in the worker and in the
// simulator. It reads only a datagram's HopHeader, or a packet's IP header and ports.

#include "base/mix_bits.h"
#include "fabric/tables.h"
#include "packet/ip_header.h"

namespace shardnat::fabric {

struct Verdict {
  Outcome outcome = Outcome::kMalformedDatagram;
  bool wakes_worker = false;  // The caller must make the worker poll.
  bool is_probe = false;      // The caller must get the outcome from AnswerProbe().
  // To forward a packet, send `hop` and the body along `route`. The body is what follows the
  // HopHeader of a datagram, or a plain packet without its padding.
  uint16_t body_size = 0;
  uint16_t source_port = 0;
  Route route;
  tunnel::HopHeader hop;
};

// Chooses the next hop of one packet, and changes no table. `verdict` must be new.
class RouteFinder {
 public:
  RouteFinder(const RouterEntry& router, Verdict& verdict) : router_(router), verdict_(verdict) {}

  // Takes an untrusted UDP payload of `size` bytes, which padding may follow up to `end`.
  void RouteDatagram(Endpoint source, const uint8_t* datagram, uint64_t size, const uint8_t* end) {
    using tunnel::Type;
    if (datagram + sizeof(tunnel::HopHeader) > end || size < sizeof(tunnel::HopHeader) ||
        size > static_cast<uint64_t>(end - datagram)) {
      return;
    }
    const auto hop = LoadUnaligned<tunnel::HopHeader>(datagram);
    if (!hop.HasKnownFormat()) return;
    if (hop.type == Type::kEcho) verdict_.outcome = Outcome::kPassedToKernel;
    verdict_.is_probe = hop.type == Type::kProbe;
    if (!tunnel::IsAddressedToSlice(hop.type)) return;
    if (router_.routers.IsForgedInbound(source.address, datagram, end)) {
      verdict_.outcome = Outcome::kUnknownRouter;
      return;
    }
    verdict_.body_size = size - sizeof(hop);
    RouteToSlice(hop, uint64_t{source.address.value} << 16 | source.port);
  }

  // Takes an untrusted IPv4 packet that has arrived outside the tunnel.
  void RoutePlainPacket(const uint8_t* ip_header, const uint8_t* end, bool is_worker = false) {
    namespace ipv4 = packet::ipv4;
    verdict_.outcome = Outcome::kPassedToKernel;
    if (ip_header + ipv4::kMinHeaderSize > end) return;
    const SliceId slice = FindSlice({Load32(ip_header + ipv4::kDestinationOffset)});
    if (slice == tunnel::kAnySlice) return;
    verdict_.body_size = Load16(ip_header + ipv4::kLengthOffset);
    if (verdict_.body_size < ipv4::kMinHeaderSize || verdict_.body_size > end - ip_header) {
      verdict_.outcome = Outcome::kMalformedPacket;
      return;
    }
    RouteToSlice({.type = tunnel::Type::kInbound, .slice = slice}, GetFlowKey(ip_header, end));
    // A short fragment must not overtake the long ones of its packet, which the worker splits.
    if (verdict_.body_size > router_.settings.tunnel_mtu || (!is_worker && IsFragment(ip_header))) {
      verdict_.outcome = Outcome::kPassedToWorker;
    }
  }

  // `flow_key` is equal for all datagrams of a flow. Leaves Verdict::body_size to the caller.
  void RouteToSlice(const tunnel::HopHeader& hop, uint64_t flow_key) {
    if (hop.age_us > router_.settings.max_age_us) {
      verdict_.outcome = Outcome::kStalePacket;
      return;
    }
    const auto hash = static_cast<uint32_t>(MixBits(flow_key) >> 32);
    verdict_.source_port = tunnel::GetSourcePort(hash);
    verdict_.hop = {.flags = hop.flags,
                    .slice = hop.slice,
                    .path = router_.settings.path,
                    .age_us = hop.age_us};
    verdict_.hop.SetType(hop.type);
    verdict_.route = GetRoute(hop.slice);
    if (hop.slice == tunnel::kAnySlice) SelectFallbackSlice(hop.type, hash);
    const auto detour = LoadWord<Route>(router_.detour);
    if (detour.health > verdict_.route.health &&
        (hop.flags & tunnel::HopHeader::kDetourFlag) == 0) {
      verdict_.route = detour;
      verdict_.hop.flags |= tunnel::HopHeader::kDetourFlag;
    } else if (!verdict_.route.HasNextHop() && tunnel::LoadShared(router_.has_all_routes) != 0) {
      SelectFallbackSlice(hop.type, hash);  // A host's map may name a slice that has been removed.
    }
    // A copy has one attempt, so it waits rather than go to a next hop that is down.
    const bool can_send = (hop.flags & tunnel::HopHeader::kCopyFlag) != 0
                              ? verdict_.route.health != PathHealth::kDown
                              : verdict_.route.HasNextHop();
    verdict_.outcome = can_send ? Outcome::kForwarded : Outcome::kPassedToWorker;
  }

 private:
  Route GetRoute(SliceId slice) const {
    return LoadWord<Route>(tunnel::GetElement(router_.routes, ToNumber(slice)));
  }

  // Any slice can answer a host's message, or look up the session of its packet.
  void SelectFallbackSlice(tunnel::Type type, uint32_t hash) {
    const uint32_t count = tunnel::LoadShared(router_.fallback_slice_count);
    if (count == 0 || (type != tunnel::Type::kOutbound && type != tunnel::Type::kHostMessage))
      return;
    const SliceId slice =
        tunnel::LoadShared(tunnel::GetElement(router_.fallback_slices, hash % count));
    verdict_.route = GetRoute(slice);
    if (verdict_.route.HasNextHop()) verdict_.hop.slice = slice;
  }

  // A binary search without branches, which would multiply the BPF verifier's paths.
  SliceId FindSlice(Ipv4Address address) const {
    uint64_t index = 0;  // The number of entries with a greater base.
    for (uint64_t step = kPrefixCapacity / 2; step != 0; step /= 2) {
      const uint64_t base = GetPrefix(index + step - 1).base.value;
      // Linux 6.18 treats the AND of a constant with a sign mask as a branch too.
      index += step * tunnel::HideValue(tunnel::HideValue(address.value - base) >> 63);
    }
    const PrefixEntry entry = GetPrefix(index);
    return entry.Contains(address) ? entry.slice : tunnel::kAnySlice;
  }

  PrefixEntry GetPrefix(uint64_t index) const {
    return LoadWord<PrefixEntry>(tunnel::GetElement(router_.prefixes, index));
  }

  static bool IsFragment(const uint8_t* ip_header) {
    namespace ipv4 = packet::ipv4;
    return (Load16(ip_header + ipv4::kFragmentFieldOffset) &
            (ipv4::kMoreFragments | ipv4::kFragmentOffsetMask)) != 0;
  }

  static uint64_t GetFlowKey(const uint8_t* ip_header, const uint8_t* end) {
    namespace ipv4 = packet::ipv4;
    const auto addresses = LoadUnaligned<uint64_t>(ip_header + ipv4::kSourceOffset);
    const auto protocol = packet::Protocol{ip_header[ipv4::kProtocolOffset]};
    const uint8_t* ports = ip_header + ipv4::kMinHeaderSize;
    if (ports + sizeof(uint32_t) > end || ip_header[0] != ipv4::kVersionWithoutOptions ||
        (protocol != packet::Protocol::kTcp && protocol != packet::Protocol::kUdp) ||
        IsFragment(ip_header)) {
      return addresses;
    }
    return MixBits(addresses) ^ LoadUnaligned<uint32_t>(ports);
  }

  const RouterEntry& router_;
  Verdict& verdict_;
};

// Prepares the replay of what one CPU forwards. `Memory` has `CopyChunk* GetChunk(uint32_t index)`,
// and `bool CopyBody(size, destination)` for the body of the current datagram.
template <typename Memory>
class SendRecorder {
 public:
  SendRecorder(Memory& memory, RouterEntry& router, CpuEntry& cpu, uint32_t cpu_index)
      : memory_(memory), router_(router), cpu_(cpu), cpu_index_(cpu_index) {}

  // Adds the datagram of a kForwarded verdict to its path's round, and keeps a copy. A datagram
  // that is itself a copy is never replayed, so it belongs to no round.
  void RecordDatagram(uint64_t now_ns, Verdict& verdict) {
    if ((verdict.hop.flags & tunnel::HopHeader::kCopyFlag) != 0) return;
    if (verdict.hop.GetKeptCopyCount() >= tunnel::HopHeader::kMaxKeptCopyCount) return;
    verdict.hop.flags += tunnel::HopHeader::kKeptCopyUnit;
    const NextHopIndex next_hop = verdict.route.next_hop;
    verdict.hop.round = tunnel::LoadShared(tunnel::GetElement(router_.rounds, next_hop));
    const uint32_t count =
        tunnel::GetElement(cpu_.sent_counters, next_hop).AddDatagram(verdict.hop.round);
    verdict.hop.packet_class = (count + cpu_index_) % tunnel::kPacketClassCount;
    AppendCopy({now_ns, verdict.hop, next_hop, verdict.body_size});
    // The exchange is also a memory barrier: either it sees the flag, or the worker sees `count`.
    if (count == 1) verdict.wakes_worker = __sync_lock_test_and_set(&router_.needs_wakeup, 0) != 0;
  }

 private:
  void AppendCopy(const CopyHeader& header) {
    CopyChunk* chunk = memory_.GetChunk(cpu_.chunk_index);
    if (chunk == nullptr) return;
    uint64_t offset = chunk->used_byte_count;
    if (offset > CopyChunk::kMaxOffset || offset + header.GetRecordSize() > CopyChunk::kCapacity) {
      chunk = ExchangeChunk();
      if (chunk == nullptr) return;
      offset = 0;
    }
    tunnel::StoreShared(chunk->last_send_time_ns, header.send_time_ns);
    tunnel::PreventReordering();
    offset = tunnel::HideValue(offset);
    if (offset > CopyChunk::kMaxOffset) return;
    uint8_t* record = chunk->records.data() + offset;
    StoreUnaligned(record, header);
    if (header.body_size == 0 || memory_.CopyBody(header.body_size, record + sizeof(header))) {
      tunnel::StoreShared(chunk->used_byte_count, offset + header.GetRecordSize());
    }
  }

  // Puts the CPU's chunk in the ring, and empties the oldest there. So no two CPUs ever write one
  // chunk, however long one of them is preempted.
  CopyChunk* ExchangeChunk() {
    const uint64_t count = __sync_fetch_and_add(&router_.chunk_exchange_count, 1);
    uint64_t& slot =
        tunnel::GetElement(router_.chunk_ring, count % router_.settings.ring_chunk_count);
    cpu_.chunk_index = __sync_lock_test_and_set(&slot, uint64_t{cpu_.chunk_index});
    CopyChunk* chunk = memory_.GetChunk(cpu_.chunk_index);
    if (chunk == nullptr) return nullptr;
    tunnel::StoreShared(cpu_.overwritten_time_ns,
                        std::max(cpu_.overwritten_time_ns, chunk->last_send_time_ns));
    tunnel::StoreShared(chunk->used_byte_count, 0);
    tunnel::StoreShared(chunk->number, count + 1);
    return chunk;
  }

  Memory& memory_;
  RouterEntry& router_;
  CpuEntry& cpu_;
  const uint32_t cpu_index_;
};

}  // namespace shardnat::fabric
