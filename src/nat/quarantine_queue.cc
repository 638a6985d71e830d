#include "nat/quarantine_queue.h"

#include <algorithm>

namespace shardnat::nat {
namespace {

constexpr uint32_t kPresentFlag = 1U << 31;

// The low 31 bits identify a position, because the queue is far shorter than 2^31 entries.
uint32_t CompressPosition(QuarantineQueue::Position position) {
  return static_cast<uint32_t>(position) | kPresentFlag;
}

}  // namespace

void QuarantineQueue::PushNewest(const PortRelease& release, uint32_t flow_fingerprint) {
  TouchChainHead(release.port);
  if (const Position latest = GetLatestPosition(release.port); latest >= begin_) {
    entries_[latest - begin_].is_superseded = 1;
  }
  Position previous = GetHeadPosition(release.port);
  // A flow that repeatedly takes its port back must not lengthen the chain.
  if (previous >= begin_ && GetEntry(previous).release.port == release.port &&
      GetEntry(previous).release.remote == release.remote) {
    previous = GetPreviousPosition(previous);
  }
  const uint32_t previous_distance = previous >= begin_ ? end_ - previous : 0;
  entries_.PushBack({.release = release,
                     .previous_distance = previous_distance,
                     .flow_fingerprint = flow_fingerprint});
  GetChainHead(release.port) = CompressPosition(end_++);
}

void QuarantineQueue::PushOldest(PortRelease release) {
  if (!entries_.IsEmpty()) {
    release.release_tick = std::min(release.release_tick, entries_[0].release.release_tick);
  }
  const bool is_superseded = FindLatest(release.port) != nullptr;
  const Position new_position = begin_ - 1;
  Position oldest = GetHeadPosition(release.port);
  if (oldest < begin_) {
    GetChainHead(release.port) = CompressPosition(new_position);
  } else {
    while (GetPreviousPosition(oldest) >= begin_) oldest = GetPreviousPosition(oldest);
    entries_[oldest - begin_].previous_distance = oldest - new_position;
  }
  entries_.PushFront({.release = release, .is_superseded = is_superseded});
  begin_ = new_position;
}

void QuarantineQueue::PopOldest() {
  uint32_t& head = GetChainHead(entries_[0].release.port);
  if (head == CompressPosition(begin_)) head = 0;
  entries_.PopFront();
  ++begin_;
}

void QuarantineQueue::PrefetchHeads(PortIndex first_port, uint32_t count) const {
  for (uint32_t offset = 0; offset < count; offset += kCacheLineSize / sizeof(uint32_t)) {
    PrefetchLatest(first_port + offset);
  }
}

void QuarantineQueue::PrefetchEntries(PortIndex port, int count) const {
  for (Position position = GetHeadPosition(port); position >= begin_;
       position = GetPreviousPosition(position)) {
    PrefetchRange(&GetEntry(position), 1);
    if (--count == 0) break;
  }
}

const QuarantineQueue::Entry* QuarantineQueue::FindLatest(PortIndex port) const {
  const Position position = GetLatestPosition(port);
  return position >= begin_ ? &GetEntry(position) : nullptr;
}

bool QuarantineQueue::HasServed(PortIndex port, Endpoint remote) const {
  for (Position position = GetHeadPosition(port); position >= begin_;
       position = GetPreviousPosition(position)) {
    const PortRelease& release = GetEntry(position).release;
    if (release.port == port && release.remote == remote) return true;
  }
  return false;
}

QuarantineQueue::Position QuarantineQueue::GetLatestPosition(PortIndex port) const {
  Position position = GetHeadPosition(port);
  while (position >= begin_ && GetEntry(position).release.port != port) {
    position = GetPreviousPosition(position);
  }
  return position;
}

QuarantineQueue::Position QuarantineQueue::GetHeadPosition(PortIndex port) const {
  const uint32_t compressed = GetChainHead(port);
  if (compressed == 0) return begin_ - 1;
  return begin_ + ((compressed - static_cast<uint32_t>(begin_)) & ~kPresentFlag);
}

QuarantineQueue::Position QuarantineQueue::GetPreviousPosition(Position position) const {
  const uint32_t distance = GetEntry(position).previous_distance;
  return distance == 0 ? begin_ - 1 : position - distance;
}

}  // namespace shardnat::nat
