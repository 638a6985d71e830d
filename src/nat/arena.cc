#include "nat/arena.h"

#include <sys/mman.h>

#include <cstring>
#include <new>

#include "base/check.h"

namespace shardnat::nat {
namespace {

// calloc() is not lazy enough: it clears recycled blocks of up to 32 MiB with memset().
constexpr size_t kMinMappedByteCount = 64 << 10;
constexpr size_t kMaxPopulatedByteCount = 4 << 20;
// Multiples of every page size. Each step takes at most about 0.1 ms.
constexpr size_t kPopulationStepByteCount = 64 << 10;
constexpr size_t kReleaseStepByteCount = 512 << 10;
constexpr std::align_val_t kAlignment{kCacheLineSize};

}  // namespace

Arena::~Arena() {
  for (void* block : heap_blocks_) ::operator delete(block, kAlignment);
  for (const std::span<uint8_t> mapping : mappings_) munmap(mapping.data(), mapping.size());
}

void* Arena::AllocateBytes(size_t byte_count) {
  if (byte_count < kMinMappedByteCount) {
    return std::memset(heap_blocks_.emplace_back(::operator new(byte_count, kAlignment)), 0,
                       byte_count);
  }
  void* data = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  SHARDNAT_CHECK(data != MAP_FAILED);
  mappings_.emplace_back(static_cast<uint8_t*>(data), byte_count);
  return data;
}

void Arena::SchedulePopulation(std::span<std::byte> bytes) {
  if (bytes.size() < kMinMappedByteCount || bytes.size() > kMaxPopulatedByteCount) return;
  unpopulated_arrays_.push_back(bytes);
}

void Arena::PopulateMemoryStep() {
  if (IsPopulated()) return;
  std::span<std::byte>& bytes = unpopulated_arrays_.back();
  const size_t size = std::min(bytes.size(), kPopulationStepByteCount);
  madvise(bytes.data(), size, MADV_POPULATE_WRITE);  // A failure only costs time.
  bytes = bytes.subspan(size);
  if (bytes.empty()) unpopulated_arrays_.pop_back();
}

bool Arena::ReleaseMemoryStep() {
  if (mappings_.empty()) return true;
  std::span<uint8_t>& mapping = mappings_.back();
  const size_t kept_size = (mapping.size() - 1) / kReleaseStepByteCount * kReleaseStepByteCount;
  munmap(&mapping[kept_size], mapping.size() - kept_size);
  mapping = mapping.first(kept_size);
  if (mapping.empty()) mappings_.pop_back();
  return mappings_.empty();
}

}  // namespace shardnat::nat
