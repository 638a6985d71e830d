#pragma once

#include <cstdint>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/prefetch.h"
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
  void PrefetchTimer(uint32_t id) const { PrefetchRange(&deadlines_[id], 1); }
  // Makes every running timer fire early, in O(1). A pass that is running ends first.
  void FireAllEarly();

  // Stops some of the timers that are due, a few hundred at most, and passes their ids to `fire`.
  //
  // Apart from a few timers per call, a pass that starts on time fires no more of its timers than
  // `elapsed_fraction`, the part of the tick `now` that has passed. Returns whether that stopped
  // it.
  bool FireDueTimers(Tick now, absl::FunctionRef<void(std::span<const uint32_t>)> fire,
                     double elapsed_fraction = 1);
  // The tick at which FireDueTimers() has work; 0 during a pass.
  Tick GetNextDeadline() const { return is_pass_running_ ? 0 : earliest_deadline_; }

 private:
  void StartPass(uint32_t due_count);
  uint32_t EstimateDueCount(Tick now) const;
  // Returns true if it stops because `fired_ids_` has reached `paced_count`.
  bool ContinuePass(Tick due_tick, double paced_count);
  // Moves the due timers of `block` to `fired_ids_`.
  void ScanBlock(uint32_t block, Tick due_tick);

  // In both arrays 0 means that no timer is running.
  std::span<Tick> deadlines_;
  std::span<Tick> block_deadlines_;
  uint32_t block_count_ = 0;
  uint32_t next_block_ = 0;
  Tick earliest_deadline_ = kNeverTick;
  Tick pass_deadline_ = 0;  // The deadline that started the pass.
  uint32_t pass_due_count_ = 0;
  uint32_t pass_fired_count_ = 0;
  std::vector<uint32_t> fired_ids_;  // In the current call.
  bool is_pass_running_ = false;
  bool is_firing_all_ = false;
  bool must_fire_all_next_ = false;
};

}  // namespace shardnat::nat
