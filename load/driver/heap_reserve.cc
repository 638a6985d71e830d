#include "load/driver/heap_reserve.h"

#include <malloc.h>

#include <climits>
#include <cstdint>
#include <utility>
#include <vector>

namespace shardnat::load {

void ConfigureHeap() {
  constexpr int kArenaHeapBytes = 64 << 20;
  mallopt(M_TOP_PAD, kArenaHeapBytes);
  mallopt(M_MMAP_THRESHOLD, kArenaHeapBytes / 2);
  mallopt(M_TRIM_THRESHOLD, INT_MAX);
}

void ReserveHeap(size_t byte_count) {
  constexpr size_t kBlockBytes = 1 << 20;
  std::vector<std::vector<uint8_t>> blocks(byte_count / kBlockBytes + 1);
  for (std::vector<uint8_t>& block : blocks) block.assign(kBlockBytes, 1);
  // An arena unmaps its latest heaps if they are entirely free.
  thread_local std::vector<uint8_t> last_block;
  last_block = std::move(blocks.back());
}

}  // namespace shardnat::load
