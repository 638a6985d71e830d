#include "nat/zeroed_array.h"

#include <sys/mman.h>

#include <cstring>
#include <new>

#include "base/check.h"

namespace shardnat::nat {
namespace {

// calloc() is not lazy enough: it clears recycled blocks of up to 32 MiB with memset().
constexpr size_t kMinMappedByteCount = 64 << 10;

}  // namespace

ZeroedMemory::ZeroedMemory(size_t byte_count) : byte_count_(byte_count) {
  if (byte_count < kMinMappedByteCount) {
    data_ =
        std::memset(::operator new (byte_count, std::align_val_t{kCacheLineSize}), 0, byte_count);
    return;
  }
  data_ = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  SHARDNAT_CHECK(data_ != MAP_FAILED);
}

ZeroedMemory::~ZeroedMemory() {
  if (byte_count_ < kMinMappedByteCount) {
    ::operator delete (data_, std::align_val_t{kCacheLineSize});
  } else {
    munmap(data_, byte_count_);
  }
}

}  // namespace shardnat::nat
