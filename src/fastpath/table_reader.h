#pragma once

#include "fastpath/index.h"
#include "fastpath/plain_packet.h"
#include "fastpath/tables.h"

namespace shardnat::fastpath {

// A consistent copy of a session and of its VM's location.
struct SessionMatch {
  Session* session = nullptr;  // Null if there is none.
  VmEntry* vm = nullptr;       // Null unless `location` is known and fits the session.
  Binding binding;
  VmLocation location;
  uint32_t session_index = 0;
  uint32_t session_version = 0;
  uint32_t location_version = 0;
  SessionMode mode = SessionMode::kPassToWorker;
};

// What a slice allows at one moment.
struct SliceState {
  TableGeneration generation = 0;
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
    state.generation = tunnel::LoadShared(slice->generation);
    state.is_complete = tunnel::LoadShared(slice->is_complete);
    state.ip_id_parity = tunnel::LoadShared(slice->ip_id_parity);
    return state;
  }

  // Whether the table that `state` describes is still the slice's, so that a miss in it counts.
  bool IsCurrent(SliceId id, const SliceState& state) const {
    const auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    return slice != nullptr && tunnel::LoadShared(slice->generation) == state.generation;
  }

  bool IsSoleHolder(SliceId id, MapVersion version) const {
    const auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    return slice != nullptr && version != 0 &&
           tunnel::LoadShared(slice->sole_holder_version) == version;
  }

  bool HasMissingSessions(SliceId id) const {
    const auto* slice = GetEntry<SliceEntry>(ToNumber(id));
    return slice != nullptr && tunnel::LoadShared(slice->has_missing_sessions);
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
    SliceId result = tunnel::kAnySlice;
    SearchIndex(IndexKey::ForPublicAddress(shard_.settings, address), [&](uint32_t id) {
      const auto* slice = GetEntry<SliceEntry>(id);
      if (slice == nullptr || address.value - slice->prefix_base.value >= slice->address_count) {
        return false;
      }
      result = static_cast<SliceId>(id);
      return true;
    });
    return result;
  }

  // Finds the session whose binding satisfies `matches`, and leaves `match.session` null if none.
  // Pins it in `Memory::GetCpuEntry()`, so the driver must call UnpinSession() after the packet.
  template <typename Predicate>
  void FindSession(const IndexKey& key, Predicate matches, SessionMatch& match) const {
    Session* session = nullptr;
    const bool is_found = SearchIndex(key, [&](uint32_t id) {
      session = GetEntry<Session>(id);
      if (session == nullptr) return false;
      match.session_index = id;
      match.session_version = session->binding.StartRead(match.binding);
      return matches(match.binding) && session->binding.IsUnchangedSince(match.session_version);
    });
    if (!is_found) return;
    CpuEntry* cpu = memory_.GetCpuEntry();
    if (cpu == nullptr) return;
    PinSession(*cpu, match.session_index);
    match.mode = tunnel::LoadShared(session->mode);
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
    if (session->binding.IsUnchangedSince(match.session_version)) {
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

  template <typename Predicate>
  bool SearchIndex(const IndexKey& key, Predicate matches) const {
    const auto* bucket = GetEntry<Bucket>(key.bucket_index());
    return bucket != nullptr && key.Find(*bucket, matches);
  }

  Memory& memory_;
  const ShardEntry& shard_;
};

}  // namespace shardnat::fastpath
