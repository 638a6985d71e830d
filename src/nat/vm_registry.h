#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/ids.h"

namespace shardnat::nat {

// Gives each VM that has a session on one worker an index, under which the fast path finds the VM's
// location. The indexes are dense, so the worker's tables count their sessions by VM in arrays.
class VmRegistry {
 public:
  // No index is below `first_index`.
  explicit VmRegistry(uint32_t first_index) : first_index_(first_index) {}
  virtual ~VmRegistry() = default;

  // Returns the index of `vm`, or nullopt if there is no room.
  std::optional<uint32_t> AddReference(VmId vm);
  void RemoveReference(uint32_t vm_index);
  bool HasReference(VmId vm) const { return indexes_.contains(vm); }
  virtual bool HasRoom() const = 0;

  std::optional<uint32_t> FindIndex(VmId vm) const {
    const auto entry = indexes_.find(vm);
    return entry != indexes_.end() ? std::optional(entry->second) : std::nullopt;
  }
  void PrefetchIndex(VmId vm) const { indexes_.prefetch(vm); }
  // `vm_index` must have a reference.
  VmId GetVm(uint32_t vm_index) const { return usages_[vm_index - first_index_].vm; }
  uint32_t first_index() const { return first_index_; }

  // Starts loading what the worker writes when it translates a packet of the VM.
  virtual void PrefetchCounters(uint32_t /*vm_index*/) const {}

 protected:
  const absl::flat_hash_map<VmId, uint32_t>& indexes() const { return indexes_; }

 private:
  struct Usage {
    VmId vm{};
    uint32_t reference_count = 0;
  };

  // These two are called for a VM's first and last reference.
  virtual std::optional<uint32_t> TakeIndex(VmId vm) = 0;
  virtual void FreeIndex(uint32_t vm_index) = 0;

  uint32_t first_index_;
  absl::flat_hash_map<VmId, uint32_t> indexes_;
  std::vector<Usage> usages_;  // From `first_index_`.
};

}  // namespace shardnat::nat
