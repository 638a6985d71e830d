#pragma once

#include <type_traits>

#include "absl/container/btree_set.h"
#include "base/address.h"
#include "fastpath/table_set.h"
#include "nat/session_publisher.h"

namespace shardnat::fastpath {

// The fast path's entry of one slice, for as long as this shard has a replica of it. It starts with
// no table and no lease, so the worker gets all packets. Only the slice's worker uses it.
class SliceWriter {
 public:
  // `id` must be below Config::slice_capacity. The slice starts with the addresses of `prefix`.
  SliceWriter(const TableSet& tables, SliceId id, Ipv4Prefix prefix);
  ~SliceWriter();
  SliceWriter(const SliceWriter&) = delete;
  SliceWriter& operator=(const SliceWriter&) = delete;

  // All are idempotent. Of two slices with one address, that with the greater id gets its packets:
  // a removed slice can still have an entry when a later one gets the address.
  void AddPrefix(Ipv4Prefix prefix);
  void AddAddress(Ipv4Address address);
  void RemoveAddress(Ipv4Address address);

  // Replaces all sessions of the slice in one step.
  void ActivateTable(TableId table, bool is_complete);
  // See SliceEntry::is_complete.
  void SetComplete(bool is_complete) { StoreIfChanged(entry_.is_complete, is_complete); }
  void SetTableCommitTime(uint64_t time_ns) {
    StoreIfChanged(entry_.table_commit_time_ns, time_ns);
  }
  void SetSoleHolderVersion(MapVersion version) {
    StoreIfChanged(entry_.sole_holder_version, version);
  }
  void SetLeaseEnd(Time time) { StoreIfChanged(entry_.lease_end_ns, ToNanoseconds(time)); }
  void SetIpIdParity(bool parity) { StoreIfChanged(entry_.ip_id_parity, parity); }
  // Up to 68 ms after the last packet that the fast path has translated, or nullopt if none.
  std::optional<Time> GetLastPacketTime(Time now) const {
    return nat::ToLatestTime(tunnel::LoadShared(entry_.last_packet_time), now);
  }

 private:
  // Every packet reads the entry, so a store takes its cache line from all of the fast path's CPUs.
  template <typename Field>
  static void StoreIfChanged(Field& field, std::type_identity_t<Field> value) {
    if (field != value) tunnel::StoreShared(field, value);
  }
  // Returns false if the bucket of `address` has no slot that equals `expected`.
  bool TryReplaceSlot(Ipv4Address address, uint64_t expected, uint64_t replacement);

  TableSet tables_;
  SliceId id_;
  SliceEntry& entry_;
  absl::btree_set<Ipv4Address> addresses_;
};

}  // namespace shardnat::fastpath
