#include "wire/hold_queue.h"

#include <algorithm>
#include <cstring>

#include "packet/ip_header.h"

namespace shardnat::wire {
namespace {

// An empty buffer keeps its pooled memory unless it has held more than this.
constexpr size_t kMaxRetainedByteCount = size_t{256} << 10;

}  // namespace

Account GetAccount(const Frame& frame) {
  switch (frame.type) {
    case FrameType::kOutbound:
      return GetAccount(frame.GetHeader<OutboundHeader>().tenant);
    case FrameType::kLookup:
      return GetAccount(frame.GetHeader<LookupHeader>().tenant);
    case FrameType::kDelivery:
      return GetAccount(frame.GetHeader<DeliveryHeader>().tenant);
    case FrameType::kInbound:
      return GetAccount(packet::ipv4::GetSourceAddress(frame.GetPayload<InboundHeader>()));
    default:
      return kControlAccount;
  }
}

bool HoldBuffer::ReserveBytes(Account account, size_t byte_count) {
  const auto entry = byte_counts_.find(account);
  const size_t held_byte_count = entry == byte_counts_.end() ? 0 : entry->second;
  if (held_byte_count + 2 * byte_count > max_byte_count_ - byte_count_) return false;
  byte_counts_[account] += byte_count;
  byte_count_ += byte_count;
  peak_byte_count_ = std::max(peak_byte_count_, byte_count_);
  return true;
}

void HoldBuffer::ReleaseBytes(Account account, size_t byte_count) {
  if ((byte_counts_[account] -= byte_count) == 0) byte_counts_.erase(account);
  byte_count_ -= byte_count;
  if (byte_count_ == 0 && peak_byte_count_ > kMaxRetainedByteCount) {
    pool_.release();
    peak_byte_count_ = 0;
  }
}

bool HoldQueue::InsertFrame(EntryList::iterator position, Time arrival, const Frame& frame,
                            Account account) {
  const size_t size = frame.body.size();
  if (!buffer_.ReserveBytes(account, sizeof(Entry) + size)) return false;
  Frame copy = frame;
  copy.body = {static_cast<uint8_t*>(buffer_.GetPool()->allocate(size, alignof(uint8_t))), size};
  std::memcpy(copy.body.data(), frame.body.data(), size);
  entries_.insert(position, {arrival, account, copy});
  return true;
}

std::vector<Frame> HoldQueue::PeekFrames(size_t max_count, Time latest_copy_arrival) const {
  std::vector<Frame> frames;
  frames.reserve(std::min(max_count, entries_.size()));
  for (const Entry& entry : entries_) {
    if (frames.size() == max_count) break;
    if (entry.frame.history.is_replayed && entry.arrival > latest_copy_arrival) break;
    frames.push_back(entry.frame);
  }
  return frames;
}

void HoldQueue::RemoveOldestFrames(size_t count) {
  for (; count > 0; --count) {
    const Entry entry = entries_.front();
    if (first_appended_ == entries_.begin()) ++first_appended_;
    entries_.pop_front();
    buffer_.GetPool()->deallocate(entry.frame.body.data(), entry.frame.body.size(),
                                  alignof(uint8_t));
    buffer_.ReleaseBytes(entry.account, sizeof(Entry) + entry.frame.body.size());
  }
}

}  // namespace shardnat::wire
