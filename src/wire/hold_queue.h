#pragma once

#include <list>
#include <memory_resource>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "wire/frame.h"

namespace shardnat::wire {

// Who is charged for a frame's use of a shared queue.
using Account = uint64_t;

constexpr Account GetAccount(TenantId tenant) { return ToNumber(tenant); }
constexpr Account GetAccount(Ipv4Address remote) { return (Account{1} << 32) + remote.value; }
// For all frames without a packet.
inline constexpr Account kControlAccount = Account{2} << 32;
// For all packets from the internet that are known to have no session.
inline constexpr Account kUnsolicitedAccount = kControlAccount + 1;
// Returns the account of the tenant in the header of `frame`. An inbound frame names no tenant, and
// is charged to its remote address.
Account GetAccount(const Frame& frame);

// The memory of one or more HoldQueues. No account can hold more bytes than remain free.
class HoldBuffer {
 public:
  explicit HoldBuffer(size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Returns false and changes nothing if `account` would exceed its bound.
  bool ReserveBytes(Account account, size_t byte_count);
  // The memory must have been returned to GetPool() before.
  void ReleaseBytes(Account account, size_t byte_count);
  std::pmr::memory_resource* GetPool() { return &pool_; }

 private:
  const size_t max_byte_count_;
  size_t byte_count_ = 0;
  size_t peak_byte_count_ = 0;  // Since `pool_` was last released.
  absl::flat_hash_map<Account, size_t> byte_counts_;
  std::pmr::unsynchronized_pool_resource pool_;
};

// Copies of frames that cannot be processed yet, in order of arrival.
class HoldQueue {
 public:
  // `buffer` must outlive the queue.
  explicit HoldQueue(HoldBuffer& buffer) : buffer_(buffer), entries_(buffer.GetPool()) {}
  HoldQueue(const HoldQueue&) = delete;
  HoldQueue& operator=(const HoldQueue&) = delete;
  ~HoldQueue() { RemoveOldestFrames(entries_.size()); }

  bool IsEmpty() const { return entries_.empty(); }
  // Returns kNever if the queue is empty.
  Time GetOldestArrival() const { return IsEmpty() ? kNever : entries_.front().arrival; }

  // Both return false if the buffer has no capacity for `account`.
  bool AppendFrame(Time now, const Frame& frame, Account account) {
    if (!InsertFrame(entries_.end(), now, frame, account)) return false;
    if (first_appended_ == entries_.end()) --first_appended_;
    return true;
  }
  // For a frame that arrived before all appended ones: inserts it after other returned frames only.
  bool ReturnFrame(Time now, const Frame& frame, Account account) {
    return InsertFrame(first_appended_, std::min(now, GetOldestArrival()), frame, account);
  }

  // A view is valid until its frame is removed. The queue must not be empty.
  Frame PeekOldestFrame() const { return entries_.front().frame; }
  // Returns views of up to `max_count` of the oldest frames. They end before the first replayed
  // frame that arrived after `latest_copy_arrival`.
  std::vector<Frame> PeekFrames(size_t max_count, Time latest_copy_arrival = kNever) const;
  void RemoveOldestFrames(size_t count);

 private:
  struct Entry {
    Time arrival;
    Account account;
    Frame frame;  // Its body is allocated from the pool of `buffer_`.
  };
  using EntryList = std::pmr::list<Entry>;

  bool InsertFrame(EntryList::iterator position, Time arrival, const Frame& frame, Account account);

  HoldBuffer& buffer_;
  EntryList entries_;
  EntryList::iterator first_appended_ = entries_.end();
};

}  // namespace shardnat::wire
