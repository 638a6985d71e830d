#include "shard/vm_directory.h"

#include <algorithm>

#include "base/check.h"
#include "tunnel/keys.h"

namespace shardnat::shard {

using fastpath::VmLocation;
using store::VmPage;
using store::VmRecord;

void VmDirectory::SetKeys(std::vector<tunnel::ClusterKey> keys) {
  keys_ = std::move(keys);
  for (auto& [vm, entry] : entries_) entry.location.reset();
  absl::erase_if(observed_, [&](const auto& entry) {
    return GetRank(entry.second.attachment) < GetRank(LocateInStore(entry.first).attachment);
  });
}

std::tuple<uint32_t, Endpoint, ptrdiff_t> VmDirectory::GetRank(
    const tunnel::AttachmentId& attachment) const {
  const tunnel::ClusterKey* key = tunnel::FindClusterKey(keys_, attachment.key_id);
  return {attachment.move_counter, attachment.GetHostEndpoint(),
          key == nullptr ? -1 : key - keys_.data()};
}

void VmDirectory::SetRecords(Time now, const store::VmTable& records) {
  const bool had_records = std::exchange(has_records_, true);
  if (records.SharesStorageWith(records_)) return;
  const auto apply_change = [&](VmId vm, const VmRecord* old_record, const VmRecord* record) {
    if (had_records) UpdateDetaches(now, old_record, record);
    HandleRecordChange(vm, record);
  };
  const store::VmTable old_records = std::exchange(records_, records);
  records.VisitChangesSince(old_records, [&](const VmPage* old_page, const VmPage* page) {
    SHARDNAT_CHECK(page != nullptr);  // A ClusterState never loses a key.
    for (const VmRecord& record : *page->records) {
      const VmRecord* old = old_page != nullptr ? old_page->FindRecord(record.id) : nullptr;
      if (old == nullptr || *old != record) apply_change(record.id, old, &record);
    }
    if (old_page == nullptr) return;
    for (const VmRecord& old : *old_page->records) {
      if (page->FindRecord(old.id) == nullptr) apply_change(old.id, &old, nullptr);
    }
  });
}

void VmDirectory::UpdateDetaches(Time now, const VmRecord* old_record, const VmRecord* record) {
  // A stale worker can skip the record of a detach.
  if (old_record != nullptr && !old_record->is_detached &&
      (record == nullptr || record->tenant != old_record->tenant ||
       record->inside_address != old_record->inside_address)) {
    detaches_.RecordDetach(now, old_record->id, old_record->move_counter);
  }
  if (record == nullptr) return;
  if (record->is_detached) {
    detaches_.RecordDetach(now, record->id, record->move_counter);
  } else {
    detaches_.RecordAttachment(record->id, record->tenant, record->inside_address,
                               record->move_counter);
  }
}

void VmDirectory::HandleRecordChange(VmId vm, const store::VmRecord* record) {
  InvalidateLocation(vm);
  const auto observed = observed_.find(vm);
  if (record != nullptr && observed != observed_.end()) {
    const tunnel::AttachmentId& attachment = observed->second.attachment;
    if (record->is_detached ? attachment.move_counter <= record->move_counter
                            : GetRank(attachment) <= GetRank(LocateInStore(vm).attachment)) {
      observed_.erase(observed);
    }
  }
  if (const auto newer = observed_.find(vm); newer != observed_.end()) {
    const VmLocation& location = newer->second;
    detaches_.RecordAttachment(vm, location.attachment.tenant, location.inside_address,
                               location.attachment.move_counter);
  } else if (record == nullptr || record->is_detached) {
    EraseEntry(vm);
  }
  handle_change_(vm);
}

VmDirectory::Entry* VmDirectory::SearchEntry(VmId vm) const {
  const auto entry = entries_.find(vm);
  last_vm_ = vm;
  return last_entry_ = entry != entries_.end() ? &entry->second : nullptr;
}

VmDirectory::Entry& VmDirectory::FindOrAddEntry(VmId vm) const {
  if (FindEntry(vm) == nullptr) last_entry_ = &entries_[vm];
  return *last_entry_;
}

void VmDirectory::EraseEntry(VmId vm) {
  entries_.erase(vm);
  last_entry_ = nullptr;
}

void VmDirectory::InvalidateLocation(VmId vm) {
  if (Entry* entry = FindEntry(vm)) entry->location.reset();
}

const VmDirectory::HostClock* VmDirectory::FindClock(VmId vm) const {
  const Entry* entry = FindEntry(vm);
  return entry != nullptr && entry->clock ? &*entry->clock : nullptr;
}

VmLocation VmDirectory::MakeLocation(const tunnel::AttachmentId& attachment,
                                     Ipv4Address inside_address) const {
  if (const Entry* entry = FindEntry(attachment.vm)) {
    const std::optional<VmLocation>& location = entry->location;
    if (location && location->attachment == attachment &&
        location->inside_address == inside_address) {
      return *location;
    }
  }
  return DeriveLocation(attachment, inside_address);
}

VmLocation VmDirectory::DeriveLocation(const tunnel::AttachmentId& attachment,
                                       Ipv4Address inside_address) const {
  const tunnel::ClusterKey* key = tunnel::FindClusterKey(keys_, attachment.key_id);
  if (key == nullptr) return {.attachment = attachment, .inside_address = inside_address};
  return {attachment, tunnel::DeriveAttachmentKey(key->attachment_key, attachment, inside_address),
          inside_address, /*is_known=*/true};
}

VmLocation VmDirectory::Locate(VmId vm) const {
  const Entry* entry = FindEntry(vm);
  if (entry != nullptr && entry->location) return *entry->location;
  const auto observed = observed_.find(vm);
  const VmLocation location =
      observed == observed_.end()
          ? LocateInStore(vm)
          : DeriveLocation(observed->second.attachment, observed->second.inside_address);
  if (location != VmLocation()) FindOrAddEntry(vm).location = location;
  return location;
}

VmLocation VmDirectory::LocateInStore(VmId vm) const {
  const store::VmRecord* record = store::FindVmRecord(records_, vm);
  if (record == nullptr || record->is_detached) return {};
  return DeriveLocation({vm, record->tenant, record->move_counter, record->host_endpoint.address,
                         record->host_endpoint.port, tunnel::KeyId{record->key_id}},
                        record->inside_address);
}

bool VmDirectory::Observe(const VmLocation& sender) {
  const VmId vm = sender.attachment.vm;
  const VmLocation current = Locate(vm);
  if (current == sender) {
    FindOrAddEntry(vm).is_recent = true;
    return true;
  }
  const store::VmRecord* record = store::FindVmRecord(records_, vm);
  // A detach ends the attachment that it names. The next one gets a greater move counter.
  if (record != nullptr && record->is_detached &&
      sender.attachment.move_counter == record->move_counter) {
    return false;
  }
  if (sender.attachment.move_counter <
      std::max(current.attachment.move_counter, record != nullptr ? record->move_counter : 0)) {
    return false;
  }
  if (GetRank(sender.attachment) < GetRank(current.attachment)) {
    // A datagram from before a change of key is valid, but must not undo that change.
    return sender.attachment.GetHostEndpoint() == current.attachment.GetHostEndpoint();
  }
  if (sender == LocateInStore(vm)) {
    observed_.erase(vm);
  } else {
    observed_[vm] = sender;
    FindOrAddEntry(vm).is_recent = true;
  }
  InvalidateLocation(vm);
  if (record != nullptr)
    detaches_.RecordAttachment(vm, sender.attachment.tenant, sender.inside_address,
                               sender.attachment.move_counter);
  handle_change_(vm);
  return true;
}

std::optional<tunnel::AttachmentMessage> VmDirectory::ExportLocation(VmId vm) const {
  if (const VmLocation location = Locate(vm); location != VmLocation()) {
    const HostClock* entry = FindClock(vm);
    const bool has_clock = entry != nullptr && entry->host == location.attachment.GetHostEndpoint();
    return tunnel::AttachmentMessage{location.attachment, location.inside_address,
                                     has_clock ? entry->clock.latest_send_time() : 0};
  }
  const VmRecord* record = store::FindVmRecord(records_, vm);
  if (record == nullptr || !detaches_.IsDetached(vm)) return std::nullopt;
  return tunnel::AttachmentMessage{{.vm = vm, .move_counter = record->move_counter}};
}

void VmDirectory::ImportLocation(Time now, const tunnel::AttachmentMessage& location) {
  const VmId vm = location.attachment.vm;
  if (const Endpoint host = location.attachment.GetHostEndpoint(); host != Endpoint()) {
    AdoptLocation(location);
    if (location.send_time != 0 && Locate(vm).attachment.GetHostEndpoint() == host) {
      RecordAndGetMinAge(now, location.attachment, location.send_time);
    }
    return;
  }
  const VmRecord* record = store::FindVmRecord(records_, vm);
  if (record != nullptr && record->is_detached && !observed_.contains(vm) &&
      record->move_counter == location.attachment.move_counter && !detaches_.IsDetached(vm)) {
    detaches_.RecordDetach(now, vm, record->move_counter);
  }
}

void VmDirectory::AdoptLocation(const tunnel::AttachmentMessage& location) {
  const tunnel::AttachmentId current = Locate(location.attachment.vm).attachment;
  // Two shards that adopted different locations of equal rank would exchange them for ever.
  if (location.attachment == current || GetRank(location.attachment) > GetRank(current)) {
    Observe(MakeLocation(location.attachment, location.inside_address));
  }
}

Duration VmDirectory::RecordAndGetMinAge(Time arrival_time, const tunnel::AttachmentId& sender,
                                         tunnel::CoarseTime send_time) {
  const HostClock first{sender.GetHostEndpoint(), sender.move_counter, {arrival_time, send_time}};
  std::optional<HostClock>& entry = FindOrAddEntry(sender.vm).clock;
  if (!entry || entry->host != first.host) entry = first;
  entry->move_counter = std::max(entry->move_counter, sender.move_counter);
  return entry->clock.RecordAndGetMinAge(arrival_time, send_time);
}

Duration VmDirectory::GetMinAge(Time now, VmId vm, uint32_t move_counter,
                                tunnel::CoarseTime send_time) const {
  const HostClock* entry = FindClock(vm);
  if (send_time == 0 || entry == nullptr || entry->move_counter != move_counter) return 0s;
  return entry->clock.GetMinAge(now, send_time);
}

std::vector<VmId> VmDirectory::ListVmsHeardSince(Time min_time) const {
  std::vector<VmId> vms;
  for (const auto& [vm, entry] : entries_) {
    if (entry.clock && entry.clock->clock.GetAdvanceTime() >= min_time) vms.push_back(vm);
  }
  return vms;
}

void VmDirectory::ForgetUnusedVms(absl::FunctionRef<bool(VmId)> may_have_sessions) {
  for (auto next = observed_.begin(); next != observed_.end();) {
    const auto entry = next++;
    const VmId vm = entry->first;
    if (std::exchange(FindOrAddEntry(vm).is_recent, false) ||
        store::FindVmRecord(records_, vm) != nullptr || may_have_sessions(vm)) {
      continue;
    }
    EraseEntry(vm);
    observed_.erase(entry);
  }
}

}  // namespace shardnat::shard
