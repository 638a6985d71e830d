#pragma once

#include "nat/detach_history.h"
#include "store/vm_records.h"

namespace shardnat::shard {

// One worker's view of the VMs' records: where each VM is, and which have been detached.
class VmAttachments {
 public:
  // Costs only the pages that have changed. The detaches in the first table are ignored: they are
  // of unknown age, and the VM may since have been attached without a record.
  void SetTable(Time now, const store::VmTable& table);

  // Returns null if `vm` is detached or has no record. Valid until the next SetTable().
  const store::VmRecord* FindAttachment(VmId vm) const;
  nat::DetachHistory& detaches() { return detaches_; }

 private:
  void RecordChanges(Time now, const store::VmPage& old_page, const store::VmPage& page);

  store::VmTable table_;
  bool has_table_ = false;
  nat::DetachHistory detaches_;
};

}  // namespace shardnat::shard
