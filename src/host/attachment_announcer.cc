#include "host/attachment_announcer.h"

#include <algorithm>
#include <utility>

namespace shardnat::host {
namespace {

constexpr Duration kBudgetInterval = 25ms;
constexpr size_t kMaxCountPerInterval = 64;
constexpr Duration kRetryIntervalStep = 100ms;
constexpr Duration kMaxRetryInterval = 1s;
// A slice can be silent for long, so later passes get only a part of the budget's rate.
constexpr int kFullRatePassCount = 3;
constexpr size_t kLatePassCost = 16;

}  // namespace

void AttachmentAnnouncer::StartAnnouncing(VmId vm) {
  announcements_[vm] = {};
  due_time_ = Time::min();
}

void AttachmentAnnouncer::HandleAck(VmId vm, SliceId slice, MapVersion map_version) {
  const auto entry = announcements_.find(vm);
  if (entry == announcements_.end()) return;
  std::vector<bool>& is_acknowledged = entry->second.is_acknowledged;
  is_acknowledged.resize(std::max<size_t>(is_acknowledged.size(), ToNumber(slice) + 1));
  is_acknowledged[ToNumber(slice)] = true;
  entry->second.max_map_version = std::max(entry->second.max_map_version, map_version);
}

Time AttachmentAnnouncer::Poll(Time now, const placement::MapPointer& map,
                               absl::FunctionRef<void(VmId, SliceId)> send) {
  if (map == nullptr) return kNever;
  if (std::exchange(map_version_, map->version()) != map->version()) {
    for (auto& [vm, announcement] : announcements_) {
      if (announcement.due_time != kNever) continue;
      announcement.due_time = due_time_ = now;
      announcement.pass_count = 0;
    }
  }
  if (now < due_time_) return due_time_;
  if (now >= budget_end_time_) {
    budget_end_time_ = now + kBudgetInterval;
    budget_ = kMaxCountPerInterval;
  }
  if (budget_ == 0) return budget_end_time_;

  // New attachments come first, so repetitions for a silent slice do not delay them.
  std::vector<std::pair<Time, VmId>> queue;
  for (const auto& [vm, announcement] : announcements_) {
    if (announcement.due_time <= now) queue.emplace_back(announcement.due_time, vm);
  }
  std::ranges::sort(queue);
  const auto& slices = map->slices();
  for (const auto& [due_time, vm] : queue) {
    Announcement& announcement = announcements_.at(vm);
    const auto has_acknowledged = [&](const placement::SliceEntry& slice) {
      return ToNumber(slice.id) < announcement.is_acknowledged.size() &&
             announcement.is_acknowledged[ToNumber(slice.id)];
    };
    for (size_t& index = announcement.next_slice_index; index < slices.size(); ++index) {
      if (has_acknowledged(slices[index])) continue;
      const size_t cost = announcement.pass_count < kFullRatePassCount ? 1 : kLatePassCost;
      if (budget_ < cost) {
        budget_ = 0;
        return budget_end_time_;
      }
      budget_ -= cost;
      send(vm, slices[index].id);
    }
    announcement.next_slice_index = 0;
    announcement.due_time =
        now + std::min(++announcement.pass_count * kRetryIntervalStep, kMaxRetryInterval);
    if (!std::ranges::all_of(slices, has_acknowledged)) continue;
    announcement.due_time = kNever;
    if (announcement.max_map_version <= map->version()) announcements_.erase(vm);
  }

  due_time_ = kNever;
  for (const auto& [vm, announcement] : announcements_) {
    due_time_ = std::min(due_time_, announcement.due_time);
  }
  return due_time_;
}

}  // namespace shardnat::host
