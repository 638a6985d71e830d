#pragma once

#include <deque>

#include "absl/container/flat_hash_map.h"
#include "shard/slice_input.h"
#include "slice/arrival_times.h"

namespace shardnat::shard {

// The input of one slice that waits for a takeover or a handoff, in order of arrival. No account
// can hold more bytes than remain free.
class HoldQueue {
 public:
  using Account = uint64_t;  // The number of a TenantId, or one of the following.
  static constexpr Account kMessageAccount = Account{1} << 32;
  static constexpr Account kUnsolicitedAccount = kMessageAccount + 1;

  struct Entry {
    StoredInput input;
    Time arrival_time;
    Account account;
  };

  explicit HoldQueue(size_t max_byte_count) : free_byte_count_(max_byte_count) {}

  // Both return false if `account` would exceed its bound.
  bool AppendInput(Time now, const SliceInput& input, Account account) {
    return InsertInput(appended_, now, input, account);
  }
  // For input that arrived before all appended input: it follows only other returned input.
  bool ReturnInput(Time now, const SliceInput& input, Account account) {
    return InsertInput(returned_, std::min(now, GetOldestArrival()), input, account);
  }

  bool IsEmpty() const { return returned_.empty() && appended_.empty(); }
  Time GetOldestArrival() const { return IsEmpty() ? kNever : GetOldest().arrival_time; }
  Time GetEarliestArrival() const { return arrival_times_.GetEarliestTime(); }
  // The queue must not be empty for these two.
  const Entry& GetOldest() const { return (returned_.empty() ? appended_ : returned_).front(); }
  void RemoveOldest();

 private:
  bool InsertInput(std::deque<Entry>& entries, Time arrival_time, const SliceInput& input,
                   Account account);

  std::deque<Entry> returned_;
  std::deque<Entry> appended_;
  slice::ArrivalTimes arrival_times_;
  size_t free_byte_count_;
  absl::flat_hash_map<Account, size_t> byte_counts_;  // None is 0.
};

}  // namespace shardnat::shard
