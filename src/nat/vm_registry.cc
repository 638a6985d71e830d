#include "nat/vm_registry.h"

#include "base/check.h"

namespace shardnat::nat {

std::optional<uint32_t> VmRegistry::AddReference(VmId vm) {
  std::optional<uint32_t> index = FindIndex(vm);
  if (!index) {
    index = TakeIndex(vm);
    if (!index) return std::nullopt;
    indexes_.emplace(vm, *index);
    if (*index - first_index_ >= usages_.size()) usages_.resize(*index - first_index_ + 1);
    usages_[*index - first_index_].vm = vm;
  }
  ++usages_[*index - first_index_].reference_count;
  return index;
}

void VmRegistry::RemoveReference(uint32_t vm_index) {
  Usage& usage = usages_.at(vm_index - first_index_);
  SHARDNAT_CHECK(usage.reference_count > 0);
  if (--usage.reference_count > 0) return;
  indexes_.erase(usage.vm);
  FreeIndex(vm_index);
}

}  // namespace shardnat::nat
