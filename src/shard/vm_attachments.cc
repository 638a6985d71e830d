#include "shard/vm_attachments.h"

#include <utility>

#include "base/check.h"

namespace shardnat::shard {

using store::VmPage;
using store::VmRecord;

void VmAttachments::SetTable(Time now, const store::VmTable& table) {
  if (std::exchange(has_table_, true) && !table.SharesStorageWith(table_)) {
    table.VisitChangesSince(table_, [&](const VmPage* old_page, const VmPage* page) {
      SHARDNAT_CHECK(page != nullptr);  // A ClusterState never loses a key.
      RecordChanges(now, old_page != nullptr ? *old_page : VmPage(), *page);
    });
  }
  table_ = table;
}

void VmAttachments::RecordChanges(Time now, const VmPage& old_page, const VmPage& page) {
  for (const VmRecord& old : *old_page.records) {
    // A stale worker can skip the record of a detach.
    const VmRecord* record = page.FindRecord(old.id);
    if (!old.is_detached && (record == nullptr || record->tenant != old.tenant ||
                             record->inside_address != old.inside_address)) {
      detaches_.RecordDetach(now, old.id);
    }
  }
  for (const VmRecord& record : *page.records) {
    const VmRecord* old = old_page.FindRecord(record.id);
    if (old != nullptr && *old == record) continue;
    if (record.is_detached) {
      detaches_.RecordDetach(now, record.id);
    } else {
      detaches_.RecordAttachment(record.id, record.tenant, record.inside_address);
    }
  }
}

const VmRecord* VmAttachments::FindAttachment(VmId vm) const {
  const VmRecord* record = store::FindVmRecord(table_, vm);
  return record != nullptr && !record->is_detached ? record : nullptr;
}

}  // namespace shardnat::shard
