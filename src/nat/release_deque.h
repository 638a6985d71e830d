#pragma once

#include <array>
#include <deque>

#include "base/address.h"
#include "nat/port_space.h"
#include "nat/saved_memory.h"
#include "nat/tick.h"

namespace shardnat::nat {

// States that a session of `tenant` with `remote` released `port` during `release_tick`.
struct PortRelease {
  PortIndex port = 0;
  TenantId tenant{};
  Endpoint remote;
  Tick release_tick = 0;
};

uint32_t ComputeChecksum(const PortRelease& release);  // Never 0.

struct SavedRelease {
  PortRelease release;
  uint32_t checksum = 0;                // 0 in an unused entry.
  uint32_t previous_distance : 31 = 0;  // Back to the chain's previous entry; 0 if there is none.
  uint32_t is_superseded : 1 = 0;       // The port has a newer entry.
  uint32_t flow_fingerprint = 0;        // Identifies the flow and its VM; 0 if unknown.
};
using ReleaseBlock = std::array<SavedRelease, sizeof(Block::body) / sizeof(SavedRelease)>;
static_assert(sizeof(SavedRelease) == 32);

// A double-ended queue of releases in the saved memory of a table.
class ReleaseDeque {
 public:
  // `storage` must outlive the deque.
  explicit ReleaseDeque(const TableStorage& storage) : storage_(storage) {}
  ~ReleaseDeque();
  ReleaseDeque(const ReleaseDeque&) = delete;
  ReleaseDeque& operator=(const ReleaseDeque&) = delete;

  bool IsEmpty() const { return size_ == 0; }
  // The `release` of an element must not be changed.
  SavedRelease& operator[](size_t index) const {
    index += first_offset_;
    return blocks_[index / kEntriesPerBlock]->GetBody<ReleaseBlock>()[index % kEntriesPerBlock];
  }

  // These two set the checksum.
  void PushBack(const SavedRelease& entry);
  void PushFront(const SavedRelease& entry);
  void PopFront();
  // Frees a bounded number of blocks, after which no other method may be called. Returns true if
  // none remains.
  bool FreeSomeBlocks();

 private:
  static constexpr size_t kEntriesPerBlock = std::tuple_size_v<ReleaseBlock>;

  void WriteEntry(size_t index, SavedRelease entry);

  const TableStorage& storage_;
  std::deque<Block*> blocks_;
  size_t first_offset_ = 0;  // In the first block.
  size_t size_ = 0;
};

}  // namespace shardnat::nat
