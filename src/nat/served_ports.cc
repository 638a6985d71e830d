#include "nat/served_ports.h"

#include <algorithm>

namespace shardnat::nat {

void ServedPorts::LoadBitmaps(const QuarantineQueue& queue, Endpoint remote,
                              std::span<const uint32_t> address_indexes) {
  std::vector<uint64_t*> new_bitmaps;  // By address.
  for (const uint32_t index : address_indexes) {
    std::vector<Bitmap>& bitmaps = bitmaps_[index];
    const auto found = std::ranges::find(bitmaps, remote, &Bitmap::remote);
    if (found != bitmaps.end()) {
      std::rotate(found, found + 1, bitmaps.end());
      continue;
    }
    if (bitmaps.size() == kMaxBitmapsPerAddress) bitmaps.erase(bitmaps.begin());
    bitmaps.push_back({remote, std::vector<uint64_t>((ports_per_address_ + 63) / 64)});
    new_bitmaps.resize(std::max<size_t>(new_bitmaps.size(), index + 1));
    new_bitmaps[index] = bitmaps.back().words.data();
  }
  if (new_bitmaps.empty()) return;
  for (auto position = queue.GetBegin(); position < queue.GetEnd(); ++position) {
    const PortRelease& release = queue.GetEntry(position).release;
    if (release.remote != remote) continue;
    const uint32_t index = release.port / ports_per_address_;
    const uint32_t offset = release.port % ports_per_address_;
    if (index < new_bitmaps.size() && new_bitmaps[index] != nullptr) {
      new_bitmaps[index][offset / 64] |= uint64_t{1} << offset % 64;
    }
  }
}

void ServedPorts::UpdateBit(const QuarantineQueue& queue, const PortRelease& release) {
  const auto bitmaps = bitmaps_.find(release.port / ports_per_address_);
  if (bitmaps == bitmaps_.end()) return;
  const auto bitmap = std::ranges::find(bitmaps->second, release.remote, &Bitmap::remote);
  if (bitmap == bitmaps->second.end()) return;
  const uint32_t offset = release.port % ports_per_address_;
  const uint64_t mask = uint64_t{1} << offset % 64;
  uint64_t& word = bitmap->words[offset / 64];
  word = queue.HasServed(release.port, release.remote) ? word | mask : word & ~mask;
}

}  // namespace shardnat::nat
