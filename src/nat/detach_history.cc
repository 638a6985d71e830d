#include "nat/detach_history.h"

namespace shardnat::nat {

void DetachHistory::RecordDetach(Time now, VmId vm, uint32_t move_counter) {
  entries_[vm] = {.effective_time = now + kDelay, .ended_move_counter = move_counter};
  detaches_.push_back({now + kDelay, vm});
}

void DetachHistory::RecordAttachment(VmId vm, TenantId tenant, Ipv4Address inside_address,
                                     uint32_t move_counter) {
  const auto entry = entries_.find(vm);
  if (entry == entries_.end()) return;
  entry->second = {entry->second.effective_time,
                   entry->second.ended_move_counter,
                   true,
                   tenant,
                   inside_address,
                   move_counter};
}

Time DetachHistory::Poll(Time now, absl::FunctionRef<void(VmId)> handle_detach) {
  while (effective_count_ < detaches_.size() && detaches_[effective_count_].effective_time <= now) {
    handle_detach(detaches_[effective_count_++].vm);
  }
  while (effective_count_ > 0 && detaches_.front().effective_time + kRetention <= now) {
    const auto entry = entries_.find(detaches_.front().vm);
    if (entry != entries_.end() && entry->second.effective_time + kRetention <= now) {
      entries_.erase(entry);
    }
    detaches_.pop_front();
    --effective_count_;
  }
  return effective_count_ < detaches_.size() ? detaches_[effective_count_].effective_time : kNever;
}

bool DetachHistory::HasEnded(Time now, const Session& session, Time creation_time) const {
  const auto entry = entries_.find(session.vm);
  if (entry == entries_.end()) return false;
  const VmEntry& vm = entry->second;
  const bool is_attached =
      vm.is_attached && vm.tenant == session.tenant && vm.inside_address == session.inside_address;
  const uint32_t move_counter = session.connection_number.move_counter;
  const bool is_of_ended_attachment = session.protocol == packet::Protocol::kTcp &&
                                      move_counter <= vm.ended_move_counter &&
                                      move_counter < vm.move_counter;
  return (!is_attached || is_of_ended_attachment) && creation_time <= vm.effective_time &&
         vm.effective_time <= now;
}

}  // namespace shardnat::nat
