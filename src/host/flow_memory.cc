#include "host/flow_memory.h"

#include <sys/mman.h>

#include "base/check.h"

namespace shardnat::host {

FlowMemory AllocateFlowMemory(uint32_t capacity) {
  const size_t size = FlowTable::GetByteCount(capacity, capacity);
  void* bytes = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  SHARDNAT_CHECK(bytes != MAP_FAILED);
  return {{static_cast<uint8_t*>(bytes), [size](void* mapping) { munmap(mapping, size); }},
          capacity};
}

}  // namespace shardnat::host
