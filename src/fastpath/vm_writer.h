#pragma once

#include <functional>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "fastpath/index_pool.h"
#include "fastpath/table_set.h"

namespace shardnat::fastpath {

// Keeps a VmEntry for each VM that has a session of one worker in the fast path.
class VmWriter {
 public:
  // Returns a location that is not `is_known` if the worker has no attachment of the VM.
  using Locator = std::function<VmLocation(VmId)>;

  VmWriter(const TableSet& tables, uint32_t worker_index, Locator locate_vm);

  // Returns the index of the VM's entry, or nullopt if the table is full.
  std::optional<uint32_t> AddReference(VmId vm);
  void RemoveReference(uint32_t vm_index);
  bool HasReference(VmId vm) const { return usages_.contains(vm); }

  // These ask the locator again: after a move or a detach, and after a change of keys.
  void RefreshVm(VmId vm);
  void RefreshAllVms();

 private:
  struct Usage {
    uint32_t index = 0;
    uint32_t reference_count = 0;
  };

  void WriteLocation(VmId vm, uint32_t index);

  std::span<VmEntry> entries_;
  IndexPool indexes_;
  Locator locate_vm_;
  absl::flat_hash_map<VmId, Usage> usages_;
};

}  // namespace shardnat::fastpath
