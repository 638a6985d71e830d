#include "nat/timer_array.h"

#include <algorithm>

namespace shardnat::nat {
namespace {

constexpr uint32_t kBlockSize = 64;

// The work of one FireDueTimers() call, in units of one skipped block (about 1 ns).
constexpr uint32_t kWorkLimit = 32'768;
constexpr uint32_t kWorkPerScannedBlock = 64;
constexpr uint32_t kWorkPerFiredTimer = 64;
// So many timers fire in one call even if the pass is ahead of the clock.
constexpr uint32_t kUnpacedTimerCount = 8;

}  // namespace

TimerArray::TimerArray(Arena& arena, uint32_t id_limit)
    : deadlines_(arena.AllocateArray<Tick>(id_limit + kBlockSize)),
      block_deadlines_(arena.AllocateArray<Tick>(id_limit / kBlockSize + 1)) {}

void TimerArray::SetTimer(uint32_t id, Tick deadline) {
  deadlines_[id] = deadline;
  Tick& block_deadline = block_deadlines_[id / kBlockSize];
  if (block_deadline == 0 || deadline < block_deadline) block_deadline = deadline;
  block_count_ = std::max(block_count_, id / kBlockSize + 1);
  earliest_deadline_ = std::min(earliest_deadline_, deadline);
}

void TimerArray::FireAllEarly() {
  StartPass();
  is_firing_all_ = true;
}

void TimerArray::StartPass() {
  is_pass_running_ = true;
  next_block_ = 0;
  pass_deadline_ = earliest_deadline_;
  earliest_deadline_ = kNeverTick;
}

bool TimerArray::FireDueTimers(Tick now, absl::FunctionRef<void(uint32_t)> fire,
                               double elapsed_fraction) {
  if (now < GetNextDeadline()) return false;
  if (!is_pass_running_) StartPass();
  const Tick due_tick = is_firing_all_ ? kNeverTick : now;
  const double paced_block_count = block_count_ * (now == pass_deadline_ ? elapsed_fraction : 1);
  uint32_t fired_count = 0;
  for (uint32_t work = 0; next_block_ < block_count_; ++next_block_, ++work) {
    if (fired_count >= kUnpacedTimerCount && next_block_ >= paced_block_count) return true;
    if (work + kWorkPerFiredTimer * fired_count >= kWorkLimit) return false;
    const Tick block_deadline = block_deadlines_[next_block_];
    if (block_deadline > due_tick) {
      earliest_deadline_ = std::min(earliest_deadline_, block_deadline);
    } else if (block_deadline != 0) {
      work += kWorkPerScannedBlock;
      fired_count += FireBlock(next_block_, due_tick, fire);
    }
  }
  is_pass_running_ = is_firing_all_ = false;
  return false;
}

uint32_t TimerArray::FireBlock(uint32_t block, Tick due_tick,
                               absl::FunctionRef<void(uint32_t)> fire) {
  uint32_t fired_count = 0;
  Tick block_deadline = kNeverTick;
  for (uint32_t id = block * kBlockSize; id < (block + 1) * kBlockSize; ++id) {
    if (deadlines_[id] != 0 && deadlines_[id] <= due_tick) {
      CancelTimer(id);
      fire(id);
      ++fired_count;
    }
    if (deadlines_[id] != 0) block_deadline = std::min(block_deadline, deadlines_[id]);
  }
  block_deadlines_[block] = block_deadline == kNeverTick ? 0 : block_deadline;
  earliest_deadline_ = std::min(earliest_deadline_, block_deadline);
  return fired_count;
}

}  // namespace shardnat::nat
