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

// What a slice allows at one moment.
struct SliceState {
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
    SliceState state{.has_lease = now_ns < tunnel::LoadShared(slice->lease_end_ns)};
    state.table = tunnel::LoadShared(slice->table);
    state.is_complete = tunnel::LoadShared(slice->is_complete);
    state.ip_id_parity = tunnel::LoadShared(slice->ip_id_parity);
    return state;
  }

  // Whether the table that `state` describes is still the slice's, so that a miss in it counts.
  bool IsCurrent(SliceId id, const SliceState& state) const {
    const auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    return slice != nullptr && tunnel::LoadShared(slice->table) == state.table;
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

  // Finds the session whose binding satisfies `matches`, and leaves `match.session` null if none.
  template <typename Predicate>
  void FindSession(const IndexKey& key, Predicate matches, SessionMatch& match) const {
    Session* session = nullptr;
    const auto get_bucket = [this](uint32_t index) { return GetEntry<IndexBucket>(index); };
    const bool is_found = key.Find(get_bucket, [&](uint32_t index) {
      session = GetEntry<Session>(index);
      if (session == nullptr) return false;
      session->StartRead(match.binding);
      return matches(match.binding) && session->IsUnchangedSince(match.binding);
    });
    if (!is_found) return;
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
