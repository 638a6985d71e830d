#pragma once

#include "nat/arena.h"
#include "nat/session_pool.h"

namespace shardnat::nat {

class UnlimitedVms : public VmRegistry {
 public:
  UnlimitedVms() : VmRegistry(/*first_index=*/0) {}

 private:
  std::optional<uint32_t> TakeIndex(VmId vm) override {
    return indexes_.try_emplace(vm, indexes_.size()).first->second;
  }
  void FreeIndex(uint32_t /*vm_index*/) override {}
  bool HasRoom() const override { return true; }

  absl::flat_hash_map<VmId, uint32_t> indexes_;
};

// A pool for one worker, which no fast path reads.
class TestPool {
 public:
  static constexpr uint32_t kDefaultCapacity = 1 << 20;

  // `capacity` is a multiple of kSessionsPerPage.
  explicit TestPool(uint32_t capacity = kDefaultCapacity)
      : memory(AllocateMemory(capacity)), pool(memory, {blocks}, 0, vms_) {}

 private:
  SessionMemory AllocateMemory(uint32_t capacity) {
    const uint32_t bucket_count = SessionMemory::GetBucketsPerWorker(capacity);
    return {.entries = arena_.AllocateArray<Session>(size_t{3} * capacity),
            .buckets = arena_.AllocateArray<IndexBucket>(bucket_count),
            .index = {{0x243f'6a88'85a3'08d3, 0x1319'8a2e'0370'7345}, bucket_count, 1},
            .capacity_per_worker = capacity};
  }
  Arena arena_;
  UnlimitedVms vms_;

 public:
  const SessionMemory memory;
  const std::span<Block> blocks = arena_.AllocateArray<Block>(1 << 16);
  SessionPool pool;
};

}  // namespace shardnat::nat
