#pragma once

#include "fastpath/plain_packet.h"
#include "fastpath/tables.h"

namespace shardnat::fastpath {

// A consistent copy of a session and of its VM's location.
struct SessionMatch {
  Session* session = nullptr;  // Null if there is none.
  VmEntry* vm = nullptr;       // Null unless `location` is known and fits the session.
  nat::SessionHeader binding;
  tunnel::ConnectionNumber connection_number;
  VmLocation location;

  uint32_t location_version = 0;
};

// Names a session by a packet's fields. It is three words, because a BPF function takes only
// scalars.
struct SessionQuery {
  // For an outbound packet.
  static SessionQuery ForFlow(TableId table, const packet::FlowKey& flow) {
    return {PackEndpoint(flow.inside) << 16 | table, PackRemote(flow.remote, flow.protocol),
            ToNumber(flow.tenant)};
  }
  static SessionQuery ForReply(TableId table, packet::Protocol protocol, Endpoint remote,
                               Endpoint public_endpoint) {
    return {PackEndpoint(public_endpoint) << 16 | table, PackRemote(remote, protocol), kAnyTenant};
  }

  IndexKey GetIndexKey(const nat::IndexSettings& settings) const {
    const auto table = static_cast<TableId>(local_and_table);
    const Endpoint local = UnpackEndpoint(local_and_table >> 16);
    if (tenant == kAnyTenant) return IndexKey::ForPublicEndpoint(settings, table, local);
    return IndexKey::ForFlow(
        settings, table,
        {static_cast<TenantId>(tenant), static_cast<packet::Protocol>(remote_and_protocol & 0xff),
         local, UnpackEndpoint(remote_and_protocol >> 8)});
  }
  bool Matches(const nat::SessionHeader& session) const {
    const Endpoint local =
        tenant == kAnyTenant ? session.GetPublicEndpoint() : session.GetInsideEndpoint();
    return session.table != 0 && (PackEndpoint(local) << 16 | session.table) == local_and_table &&
           PackRemote(session.GetRemoteEndpoint(), session.protocol) == remote_and_protocol &&
           (tenant == kAnyTenant || tenant == ToNumber(session.tenant));
  }

  static constexpr uint64_t kAnyTenant = uint64_t{1} << 32;
  static uint64_t PackRemote(Endpoint remote, packet::Protocol protocol) {
    return PackEndpoint(remote) << 8 | ToNumber(protocol);
  }

  uint64_t local_and_table;  // The inside endpoint, or for a reply the public one.
  uint64_t remote_and_protocol;
  uint64_t tenant;
};

// What a slice allows at one moment.
struct SliceState {
  uint64_t time_ns = 0;
  TableId table = 0;
  bool has_lease = false;
  bool is_complete = false;
  uint8_t ip_id_parity = 0;
};

// Looks up entries while workers change them. `Memory` has a method `GetEntry<Entry>(index)` for
// each table, which returns null if `index` is out of range.
template <typename Memory>
class TableReader {
 public:
  TableReader(Memory& memory, const ShardEntry& shard) : memory_(memory), shard_(shard) {}

  SliceState ReadSlice(SliceId id, uint64_t now_ns) const {
    const auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    if (slice == nullptr) return {};
    // In this order, so that the lease of a new table is never applied to the previous one.
    const uint64_t lease_end_ns = tunnel::LoadShared(slice->lease_end_ns);
    SliceState state{.time_ns = now_ns, .has_lease = now_ns < lease_end_ns};
    state.table = tunnel::LoadShared(slice->table);
    state.is_complete = tunnel::LoadShared(slice->is_complete);
    state.ip_id_parity = tunnel::LoadShared(slice->ip_id_parity);
    return state;
  }

  // Whether the table that `state` describes is still the slice's, so that a miss in it counts. A
  // stopped worker may have been replaced unawares, and routers replay what is left to it.
  bool IsCurrent(SliceId id, const SliceState& state) const {
    const auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    const WorkerEntry& worker =
        tunnel::GetElement(shard_.workers, uint32_t{ToNumber(id)} % shard_.settings.worker_count);
    return slice != nullptr && tunnel::LoadShared(slice->table) == state.table &&
           state.time_ns < tunnel::LoadShared(worker.heartbeat_end_ns);
  }

  bool IsSoleHolder(SliceId id, MapVersion version) const {
    const auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    return slice != nullptr && version != 0 &&
           tunnel::LoadShared(slice->sole_holder_version) == version;
  }

  // See nat::SessionPublisher::GetCommitTimeNs().
  uint64_t GetCommitTimeNs(SliceId id, const Session& session) const {
    const auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    if (slice == nullptr) return nat::kUnknownCommitTime;
    return std::max(tunnel::LoadShared(slice->table_commit_time_ns),
                    tunnel::LoadShared(session.commit_time_ns));
  }

  // The store is rare, so the CPUs keep sharing the entry's cache line.
  void RecordPacket(SliceId id, CoarseTime time) const {
    auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    if (slice != nullptr && tunnel::LoadShared(slice->last_packet_time) != time) {
      tunnel::StoreShared(slice->last_packet_time, time);
    }
  }

  // Returns tunnel::kAnySlice if no slice of this shard has `address`.
  SliceId FindSlice(Ipv4Address address) const {
    const auto* bucket =
        GetEntry<AddressBucket>(AddressBucket::GetIndex(shard_.settings.index, address));
    if (bucket == nullptr) return tunnel::kAnySlice;
#pragma GCC unroll 1
    for (const uint64_t& slot : bucket->slots) {
      const SliceId slice = AddressBucket::GetSlice(tunnel::LoadShared(slot), address);
      if (slice != tunnel::kAnySlice) return slice;
    }
    return tunnel::kAnySlice;
  }

  // Returns the index of an entry that seems to match `query`, or -1. It ignores the seqlock.
  int SearchIndex(SessionQuery query) const {
    int found_index = -1;
    const auto get_bucket = [this](uint32_t index) { return GetEntry<IndexBucket>(index); };
    query.GetIndexKey(shard_.settings.index).Find(get_bucket, [&](uint32_t index) {
      const auto* session = GetEntry<Session>(index);
      if (session == nullptr || !query.Matches(*session)) return false;
      found_index = static_cast<int>(index);
      return true;
    });
    return found_index;
  }

  // Leaves `match.session` null if there is no such session.
  void FindSession(SessionQuery query, SessionMatch& match) const {
#ifdef __bpf__
    const int index = memory_.SearchIndex(query);
#else
    const int index = SearchIndex(query);
#endif
    auto* session = index < 0 ? nullptr : GetEntry<Session>(index);
    if (session == nullptr) return;
    session->StartRead(match.binding);
    if (!query.Matches(match.binding) || !session->IsUnchangedSince(match.binding)) return;
    // In this order. See nat::SessionPool::SetConnectionNumber().
    match.connection_number = session->connection_number;
    tunnel::PreventReordering();
    match.binding.mode = tunnel::LoadShared(session->mode);
    auto* vm = GetEntry<VmEntry>(match.binding.vm_index);
    if (vm != nullptr) {
      match.location_version = vm->location.StartRead(match.location);
      if (vm->location.IsUnchangedSince(match.location_version) && match.location.is_known &&
          match.location.attachment.tenant == match.binding.tenant &&
          match.location.inside_address == match.binding.inside_address) {
        match.vm = vm;
      }
    }
    // A VM's entry is reused only after its sessions are gone, so this check covers it too.
    if (session->IsUnchangedSince(match.binding)) {
      match.session = session;
    } else {
      match.vm = nullptr;
    }
  }

 private:
  template <typename Entry>
  Entry* GetEntry(uint32_t index) const {
    return memory_.template GetEntry<Entry>(index);
  }

  Memory& memory_;
  const ShardEntry& shard_;
};

}  // namespace shardnat::fastpath
