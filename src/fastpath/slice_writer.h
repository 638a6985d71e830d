#pragma once

#include "base/address.h"
#include "fastpath/table_set.h"

namespace shardnat::fastpath {

// The fast path's entry of one slice, for as long as this shard has a replica of it. It starts with
// no table and no lease, so the worker gets all packets. Only the slice's worker uses it.
class SliceWriter {
 public:
  // `id` must be below Config::slice_capacity.
  SliceWriter(const TableSet& tables, SliceId id, Ipv4Prefix prefix);
  ~SliceWriter();
  SliceWriter(const SliceWriter&) = delete;
  SliceWriter& operator=(const SliceWriter&) = delete;

  // Returns a generation for the sessions of a new table. They are ignored until ActivateTable().
  TableGeneration CreateGeneration();
  // Replaces all sessions of the slice in one step.
  void ActivateTable(TableGeneration generation, bool is_complete);
  // See SliceEntry::is_complete.
  void SetComplete(bool is_complete) { tunnel::StoreShared(entry_.is_complete, is_complete); }
  void SetHasMissingSessions(bool has_missing_sessions) {
    tunnel::StoreShared(entry_.has_missing_sessions, has_missing_sessions);
  }
  void SetSoleHolderVersion(MapVersion version) {
    tunnel::StoreShared(entry_.sole_holder_version, version);
  }
  void SetLeaseEnd(Time time) { tunnel::StoreShared(entry_.lease_end_ns, ToNanoseconds(time)); }
  void SetIpIdParity(bool parity) { tunnel::StoreShared(entry_.ip_id_parity, parity); }
  // Up to 68 ms after the last packet that the fast path has translated, or nullopt if none.
  std::optional<Time> GetLastPacketTime(Time now) const {
    return ToLatestTime(tunnel::LoadShared(entry_.last_packet_time), now);
  }

 private:
  TableSet tables_;
  SliceId id_;
  SliceEntry& entry_;
};

}  // namespace shardnat::fastpath
