#pragma once

#include <cstdint>

#include "absl/functional/function_ref.h"
#include "nat/arena.h"
#include "nat/tick.h"

namespace shardnat::nat {

// One timer for each dense id, in 4 bytes. Each block of 64 timers has a lower bound of its
// deadlines, so a pass reads only the blocks that are due. A pass starts at most once per tick.
class TimerArray {
 public:
  TimerArray(Arena& arena, uint32_t id_limit);

  // Replaces the deadline of `id`. `deadline` must not be 0.
  void SetTimer(uint32_t id, Tick deadline);
  void CancelTimer(uint32_t id) { deadlines_[id] = 0; }
  // Makes every running timer fire early, in O(1).
  void FireAllEarly();

  // Stops some of the timers that are due and calls `fire(id)` for each, a few hundred at most.
  // `fire` may set the timer of `id`, but no other.
  //
  // Apart from a few timers per call, a pass that starts on time gets no further ahead than
  // `elapsed_fraction`, the part of the tick `now` that has passed. Returns whether that stopped
  // it.
  bool FireDueTimers(Tick now, absl::FunctionRef<void(uint32_t)> fire, double elapsed_fraction = 1);
  // The tick at which FireDueTimers() has work; 0 during a pass.
  Tick GetNextDeadline() const { return is_pass_running_ ? 0 : earliest_deadline_; }

 private:
  void StartPass();
  // Returns the number of timers fired.
  uint32_t FireBlock(uint32_t block, Tick due_tick, absl::FunctionRef<void(uint32_t)> fire);

  // In both arrays 0 means that no timer is running.
  std::span<Tick> deadlines_;
  std::span<Tick> block_deadlines_;
  uint32_t block_count_ = 0;
  uint32_t next_block_ = 0;
  Tick earliest_deadline_ = kNeverTick;
  Tick pass_deadline_ = 0;  // The deadline that started the pass.
  bool is_pass_running_ = false;
  bool is_firing_all_ = false;
};

}  // namespace shardnat::nat
