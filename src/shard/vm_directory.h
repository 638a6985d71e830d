#pragma once

#include <functional>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/prefetch.h"
#include "fastpath/tables.h"
#include "nat/detach_history.h"
#include "store/vm_records.h"
#include "tunnel/peer_clock.h"

namespace shardnat::shard {

// Where one worker delivers to each VM: to the attachment with the greatest move counter, then the
// greatest host endpoint and then the newest key, whether it is from the store, an authentic
// datagram or another shard. So no packet waits for the store.
class VmDirectory {
 public:
  // Called after Locate() has changed for `vm`.
  using ChangeHandler = std::function<void(VmId vm)>;

  explicit VmDirectory(ChangeHandler handle_change) : handle_change_(std::move(handle_change)) {}

  // May change any location, without a call of the handler.
  void SetKeys(std::vector<tunnel::ClusterKey> keys);
  const std::vector<tunnel::ClusterKey>& keys() const { return keys_; }
  // Costs only the pages that have changed. detaches() omits those of the first table until another
  // shard confirms them: the VM may since have been attached without a record.
  void SetRecords(Time now, const store::VmTable& records);
  nat::DetachHistory& detaches() { return detaches_; }

  // Not `is_known` unless the attachment's cluster key is one of keys().
  fastpath::VmLocation MakeLocation(const tunnel::AttachmentId& attachment,
                                    Ipv4Address inside_address) const;
  // Starts loading what the other methods read for `vms`.
  void PrefetchVms(std::span<const VmId> vms) const {
    for (const VmId vm : vms) entries_.prefetch(vm);
    for (const VmId vm : vms) PrefetchElement(entries_, vm);
  }
  // Returns a default value if the VM has no attachment.
  fastpath::VmLocation Locate(VmId vm) const;
  // Whether the VM's location is one that the store lacks, so that other shards may not have it.
  bool IsAheadOfStore(VmId vm) const { return observed_.contains(vm); }

  // Takes the sender of an authentic datagram. Returns false if another attachment or a detach
  // supersedes it.
  bool Observe(const fastpath::VmLocation& sender);
  // Returns what another replica's ImportLocation() needs, with the host's latest send time. After
  // a recent detach it has no host.
  std::optional<tunnel::AttachmentMessage> ExportLocation(VmId vm) const;
  void ImportLocation(Time now, const tunnel::AttachmentMessage& location);
  // Takes a location from another shard if it is newer than Locate(), even if its key is unknown.
  void AdoptLocation(const tunnel::AttachmentMessage& location);
  // For a datagram of a `sender` that Observe() has accepted. See tunnel::PeerClock.
  Duration RecordAndGetMinAge(Time arrival_time, const tunnel::AttachmentId& sender,
                              tunnel::CoarseTime send_time);

  // For a packet that has waited or has come from another shard. It is 0 if the VM has moved on, or
  // if `send_time` is.
  Duration GetMinAge(Time now, VmId vm, uint32_t move_counter, tunnel::CoarseTime send_time) const;
  // The VMs whose hosts' clocks were seen to advance at `min_time` or later, in any order.
  std::vector<VmId> ListVmsHeardSince(Time min_time) const;

  // Forgets each VM that has no record and has not been observed since the previous call, unless it
  // `may_have_sessions`. Does not call the handler.
  void ForgetUnusedVms(absl::FunctionRef<bool(VmId)> may_have_sessions);

 private:
  struct HostClock {
    Endpoint host;
    uint32_t move_counter = 0;
    tunnel::PeerClock clock;
  };

  // All that a packet needs, in one place.
  struct Entry {
    std::optional<fastpath::VmLocation> location;  // Caches Locate(), which derives a key.
    bool is_recent = false;                        // See ForgetUnusedVms().
    std::optional<HostClock> clock;
  };

  // One datagram needs its VM's entry several times, so these three remember the last.
  Entry* FindEntry(VmId vm) const {
    return last_entry_ != nullptr && last_vm_ == vm ? last_entry_ : SearchEntry(vm);
  }
  Entry& FindOrAddEntry(VmId vm) const;
  void EraseEntry(VmId vm);
  Entry* SearchEntry(VmId vm) const;

  void InvalidateLocation(VmId vm);
  fastpath::VmLocation DeriveLocation(const tunnel::AttachmentId& attachment,
                                      Ipv4Address inside_address) const;
  const HostClock* FindClock(VmId vm) const;
  // Orders the attachments of one VM. An unknown key counts as the oldest.
  std::tuple<uint32_t, Endpoint, ptrdiff_t> GetRank(const tunnel::AttachmentId& attachment) const;
  fastpath::VmLocation LocateInStore(VmId vm) const;
  // `old_record` is null for a new VM, and `record` is null if the store has forgotten the VM.
  void UpdateDetaches(Time now, const store::VmRecord* old_record, const store::VmRecord* record);
  void HandleRecordChange(VmId vm, const store::VmRecord* record);

  ChangeHandler handle_change_;
  std::vector<tunnel::ClusterKey> keys_;
  store::VmTable records_;
  bool has_records_ = false;
  nat::DetachHistory detaches_;
  absl::flat_hash_map<VmId, fastpath::VmLocation> observed_;
  mutable absl::flat_hash_map<VmId, Entry> entries_;  // Only of VMs that are attached or observed.
  mutable VmId last_vm_{};
  mutable Entry* last_entry_ = nullptr;  // Null, or that of `last_vm_`.
};

}  // namespace shardnat::shard
