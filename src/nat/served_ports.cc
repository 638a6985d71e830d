#include "nat/served_ports.h"

#include <algorithm>

namespace shardnat::nat {

void ServedPorts::LoadBitmaps(const QuarantineQueue& queue, Endpoint remote,
                              std::span<const uint32_t> address_indexes) {
  std::vector<Bitmap*> new_bitmaps;  // By address.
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
    new_bitmaps[index] = &bitmaps.back();
  }
  if (new_bitmaps.empty()) return;
  for (auto position = queue.GetBegin(); position < queue.GetEnd(); ++position) {
    const PortRelease& release = queue.GetEntry(position).release;
    if (release.remote != remote) continue;
    const uint32_t index = release.port / ports_per_address_;
    if (index < new_bitmaps.size() && new_bitmaps[index] != nullptr) {
      new_bitmaps[index]->SetBit(release.port % ports_per_address_, true);
    }
  }
}

std::span<const uint64_t> ServedPorts::FindBitmap(uint32_t address_index, Endpoint remote) const {
  for (const Bitmap& bitmap : GetBitmaps(address_index)) {
    if (bitmap.remote == remote) return bitmap.words;
  }
  return {};
}

uint32_t ServedPorts::GetMaxServedCount(uint32_t address_index) const {
  uint32_t count = 0;
  for (const Bitmap& bitmap : GetBitmaps(address_index)) {
    count = std::max(count, bitmap.served_count);
  }
  return count;
}

std::span<const ServedPorts::Bitmap> ServedPorts::GetBitmaps(uint32_t address_index) const {
  if (bitmaps_.empty()) return {};
  const auto found = bitmaps_.find(address_index);
  if (found == bitmaps_.end()) return {};
  return found->second;
}

void ServedPorts::UpdateBit(const QuarantineQueue& queue, const PortRelease& release) {
  const auto bitmaps = bitmaps_.find(release.port / ports_per_address_);
  if (bitmaps == bitmaps_.end()) return;
  const auto bitmap = std::ranges::find(bitmaps->second, release.remote, &Bitmap::remote);
  if (bitmap == bitmaps->second.end()) return;
  bitmap->SetBit(release.port % ports_per_address_, queue.HasServed(release.port, release.remote));
}

void ServedPorts::Bitmap::SetBit(uint32_t offset, bool has_served) {
  const uint64_t mask = uint64_t{1} << offset % 64;
  uint64_t& word = words[offset / 64];
  served_count += int{has_served} - int{(word & mask) != 0};
  word = has_served ? word | mask : word & ~mask;
}

}  // namespace shardnat::nat
