#include "shard/vm_directory.h"

#include "tunnel/keys.h"

namespace shardnat::shard {

using fastpath::VmLocation;

void VmDirectory::SetRecords(const store::VmTable& records) {
  if (records.SharesStorageWith(records_)) return;
  const store::VmTable old_records = std::exchange(records_, records);
  records.VisitChangesSince(old_records, [&](const store::VmPage* old_page,
                                             const store::VmPage* page) {
    if (page == nullptr) return;
    for (const store::VmRecord& record : *page->records) {
      const store::VmRecord* old = old_page != nullptr ? old_page->FindRecord(record.id) : nullptr;
      if (old != nullptr && *old == record) continue;
      const auto observed = observed_.find(record.id);
      if (observed != observed_.end() &&
          observed->second.attachment.move_counter <= record.move_counter) {
        observed_.erase(observed);
      }
      handle_change_(record.id);
    }
  });
}

VmLocation VmDirectory::MakeLocation(const tunnel::AttachmentId& attachment,
                                     Ipv4Address inside_address) const {
  const tunnel::ClusterKey* key = tunnel::FindClusterKey(keys_, attachment.key_id);
  if (key == nullptr) return {};
  return {attachment, tunnel::DeriveAttachmentKey(key->attachment_key, attachment, inside_address),
          inside_address, /*is_known=*/true};
}

VmLocation VmDirectory::Locate(VmId vm) const {
  const auto observed = observed_.find(vm);
  if (observed == observed_.end()) return LocateInStore(vm);
  return MakeLocation(observed->second.attachment, observed->second.inside_address);
}

VmLocation VmDirectory::LocateInStore(VmId vm) const {
  const store::VmRecord* record = store::FindVmRecord(records_, vm);
  if (record == nullptr || record->is_detached) return {};
  return MakeLocation({vm, record->tenant, record->move_counter, record->host_endpoint.address,
                       record->host_endpoint.port, tunnel::KeyId{record->key_id}},
                      record->inside_address);
}

bool VmDirectory::Observe(const VmLocation& sender) {
  const VmId vm = sender.attachment.vm;
  const VmLocation current = Locate(vm);
  if (current == sender) return true;
  const store::VmRecord* record = store::FindVmRecord(records_, vm);
  if (sender.attachment.move_counter <
      std::max(current.attachment.move_counter, record != nullptr ? record->move_counter : 0)) {
    return false;
  }
  if (sender == LocateInStore(vm)) {
    observed_.erase(vm);
  } else {
    observed_[vm] = sender;
  }
  handle_change_(vm);
  return true;
}

}  // namespace shardnat::shard
