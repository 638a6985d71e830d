#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "nat/quarantine_queue.h"

namespace shardnat::nat {

// For the few remote endpoints that have used most ports of an address: a bitmap of the address's
// ports for which QuarantineQueue::HasServed() is true. It is a cache of the queue.
class ServedPorts {
 public:
  // A port serves at most five remote endpoints within the default quarantines.
  static constexpr size_t kMaxBitmapsPerAddress = 8;

  explicit ServedPorts(uint32_t ports_per_address) : ports_per_address_(ports_per_address) {}

  // Creates the missing bitmaps of `remote` for `address_indexes`, in one pass over `queue`. They
  // replace the least recently loaded ones.
  void LoadBitmaps(const QuarantineQueue& queue, Endpoint remote,
                   std::span<const uint32_t> address_indexes);
  // Empty unless it is loaded.
  std::span<const uint64_t> FindBitmap(uint32_t address_index, Endpoint remote) const;
  // The highest number of set bits in one bitmap of the address.
  uint32_t GetMaxServedCount(uint32_t address_index) const;

  // Call it after `queue` has gained or lost `release`.
  void HandleChange(const QuarantineQueue& queue, const PortRelease& release) {
    if (!bitmaps_.empty()) UpdateBit(queue, release);
  }

 private:
  struct Bitmap {
    Endpoint remote;
    std::vector<uint64_t> words;
    uint32_t served_count = 0;

    void SetBit(uint32_t offset, bool has_served);
  };

  std::span<const Bitmap> GetBitmaps(uint32_t address_index) const;
  void UpdateBit(const QuarantineQueue& queue, const PortRelease& release);

  uint32_t ports_per_address_;
  absl::flat_hash_map<uint32_t, std::vector<Bitmap>> bitmaps_;  // By address, oldest first.
};

}  // namespace shardnat::nat
