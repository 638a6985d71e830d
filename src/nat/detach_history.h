#pragma once

#include <deque>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "nat/session.h"

namespace shardnat::nat {

// The recent detaches that one worker has learned of. A detach ends only the sessions that exist
// when it takes effect, so a worker that misses the VM's next attachment harms no later session.
class DetachHistory {
 public:
  // From learning of a detach until it takes effect. It covers the VM's packets in transit, and
  // lets a watch that is catching up reach the VM's next attachment.
  static constexpr Duration kDelay = 1s;
  // A detach also applies to the slices that the worker comes to own within this time.
  static constexpr Duration kRetention = 1h;

  // `move_counter` is that of the last attachment that the detach ends.
  void RecordDetach(Time now, VmId vm, uint32_t move_counter);
  // Exempts the sessions of `vm` that have `tenant` and `inside_address` from its earlier detaches,
  // except for connections whose number shows an ended attachment. No host would report their
  // close.
  void RecordAttachment(VmId vm, TenantId tenant, Ipv4Address inside_address,
                        uint32_t move_counter);
  // Calls `handle_detach` for each detach that takes effect. Returns the time of the next call.
  Time Poll(Time now, absl::FunctionRef<void(VmId)> handle_detach);

  // Whether no attachment of `vm` has followed its last detach.
  bool IsDetached(VmId vm) const {
    const auto entry = entries_.find(vm);
    return entry != entries_.end() && !entry->second.is_attached;
  }
  // Whether a detach has ended `session`, which was created no earlier than `creation_time`.
  bool HasEnded(Time now, const Session& session, Time creation_time) const;

 private:
  struct VmEntry {
    Time effective_time;  // Of the last detach.
    uint32_t ended_move_counter = 0;
    bool is_attached = false;
    TenantId tenant{};  // These three are those of the attachment.
    Ipv4Address inside_address;
    uint32_t move_counter = 0;
  };
  struct Detach {
    Time effective_time;
    VmId vm{};
  };

  // A tree, because the growth of a hash table would stall the worker.
  absl::btree_map<VmId, VmEntry> entries_;
  std::deque<Detach> detaches_;
  size_t effective_count_ = 0;  // The first ones of `detaches_`.
};

}  // namespace shardnat::nat
