#pragma once

#include <map>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "placement/placement_map.h"

namespace shardnat::host {

// Announces each new attachment to every slice until that slice acknowledges it, because any slice
// may have a session of the VM from an earlier attachment. See journal/bug-vm-move-without-etcd.md.
//
// The host's map may be stale, and lack such a slice. But a slice admits no flow before the
// previous holders have its map, so their acknowledgments then name a newer version. If none does,
// later slices need no announcement.
class AttachmentAnnouncer {
 public:
  void StartAnnouncing(VmId vm);
  void StopAnnouncing(VmId vm) { announcements_.erase(vm); }
  // `map_version` is that of the slice's owner.
  void HandleAck(VmId vm, SliceId slice, MapVersion map_version);

  // Calls `send` for the announcements that are due, within a rate limit. Returns the time of the
  // next call.
  Time Poll(Time now, const placement::MapPointer& map,
            absl::FunctionRef<void(VmId, SliceId)> send);

 private:
  struct Announcement {
    std::vector<bool> is_acknowledged;  // By slice id.
    Time due_time = Time::min();        // kNever once all slices of the map have acknowledged it.
    MapVersion max_map_version = 0;     // Of the acknowledgments.
    int pass_count = 0;                 // Of complete passes over the map's slices.
    size_t next_slice_index = 0;        // In the current pass.
  };

  std::map<VmId, Announcement> announcements_;
  MapVersion map_version_ = 0;  // Of the previous Poll().
  Time due_time_ = kNever;      // At most the earliest of `announcements_`.
  Time budget_end_time_ = Time::min();
  size_t budget_ = 0;  // The number of datagrams that may be sent until `budget_end_time_`.
};

}  // namespace shardnat::host
