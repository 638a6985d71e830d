#pragma once

#include <deque>

#include "shard/slice_input.h"
#include "shard/worker_context.h"

namespace shardnat::shard {

// Passes a slice's input from a replica that does not own it to the owner. The router's copy does
// not cover this hop, so the relay keeps its own until the owner has had time to finish the input.
class OwnerRelay {
 public:
  OwnerRelay(WorkerContext& context, SliceId slice) : context_(context), slice_(slice) {}

  // Whether the relay's copy of `input` is as good as `input`. See fastpath/copy_rules.h.
  static bool CanReplay(const SliceInput& input);

  // Returns null unless the link to this incarnation of `owner` is up.
  const wire::Link* FindLink(store::ReplicaId owner);
  // Returns the earliest time for RelayInput() as far as is known now, which may be kNever.
  Time GetRelayTime(const store::SliceRecord& record, const SliceInput& input, Time arrival_time);
  // Sends `input` through a router if FindLink(owner) is null.
  void RelayInput(store::ReplicaId owner, const SliceInput& input);
  // Calls `handle_copy` for the input that a failed owner may have lost.
  void Poll(absl::FunctionRef<void(const SliceInput&)> handle_copy);

  bool HasCopies() const { return !copies_.empty(); }

 private:
  struct Copy {
    StoredInput input;
    store::ReplicaId owner;
    Time send_time;
  };

  WorkerContext& context_;
  const SliceId slice_;
  std::deque<Copy> copies_;
  size_t byte_count_ = 0;
};

}  // namespace shardnat::shard
