#include "nat/timer_array.h"

#include <algorithm>
#include <utility>

namespace shardnat::nat {
namespace {

constexpr uint32_t kBlockSize = 64;

// The work of one FireDueTimers() call, in units of one skipped block (about 1 ns).
constexpr uint32_t kWorkLimit = 32'768;
constexpr uint32_t kWorkPerScannedBlock = 64;
constexpr uint32_t kWorkPerFiredTimer = 64;
// So many timers fire in one call even if the pass is ahead of the clock.
constexpr uint32_t kUnpacedTimerCount = 32;
constexpr uint32_t kMaxSampledBlockCount = 256;

// The deadline 0 wraps around, and so is never due.
constexpr bool IsDue(Tick deadline, Tick now) { return deadline - 1 < now; }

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
  // A restart would let repeated calls starve the high ids.
  if (is_pass_running_) {
    must_fire_all_next_ = true;
    return;
  }
  StartPass(block_count_ * kBlockSize);
  is_firing_all_ = true;
}

void TimerArray::StartPass(uint32_t due_count) {
  pass_due_count_ = due_count;
  is_pass_running_ = true;
  next_block_ = 0;
  pass_deadline_ = earliest_deadline_;
  earliest_deadline_ = kNeverTick;
  pass_fired_count_ = 0;
}

uint32_t TimerArray::EstimateDueCount(Tick now) const {
  const auto is_due = [now](Tick deadline) { return IsDue(deadline, now); };
  const uint32_t stride = block_count_ / kMaxSampledBlockCount + 1;
  uint32_t count = 0;
  for (uint32_t block = 0; block < block_count_; block += stride) {
    if (!is_due(block_deadlines_[block])) continue;
    count += std::ranges::count_if(
        deadlines_.subspan(size_t{block} * kBlockSize).first<kBlockSize>(), is_due);
  }
  // The timers beyond an estimate that is too low would fire in one burst after the tick.
  return count * stride * 9 / 8;
}

bool TimerArray::FireDueTimers(Tick now, absl::FunctionRef<void(std::span<const uint32_t>)> fire,
                               double elapsed_fraction) {
  if (now < GetNextDeadline()) return false;
  if (!is_pass_running_) StartPass(EstimateDueCount(now));
  fired_ids_.clear();
  const bool is_paced = ContinuePass(is_firing_all_ ? kNeverTick : now,
                                     now == pass_deadline_ && elapsed_fraction < 1
                                         ? pass_due_count_ * elapsed_fraction - pass_fired_count_
                                         : kWorkLimit);
  pass_fired_count_ += fired_ids_.size();
  fire(fired_ids_);
  return is_paced;
}

bool TimerArray::ContinuePass(Tick due_tick, double paced_count) {
  for (uint32_t work = 0; next_block_ < block_count_; ++next_block_, ++work) {
    const uint32_t fired_count = fired_ids_.size();
    if (fired_count >= kUnpacedTimerCount && fired_count >= paced_count) return true;
    if (work + kWorkPerFiredTimer * fired_count >= kWorkLimit) return false;
    if (IsDue(block_deadlines_[next_block_], due_tick)) {
      work += kWorkPerScannedBlock;
      ScanBlock(next_block_, due_tick);
    }
    if (const Tick deadline = block_deadlines_[next_block_]; deadline != 0) {
      earliest_deadline_ = std::min(earliest_deadline_, deadline);
    }
  }
  is_pass_running_ = is_firing_all_ = false;
  if (std::exchange(must_fire_all_next_, false)) FireAllEarly();
  return false;
}

// Branch-free, because it is unpredictable which timers are due.
void TimerArray::ScanBlock(uint32_t block, Tick due_tick) {
  size_t count = fired_ids_.size();
  fired_ids_.resize(count + kBlockSize);
  Tick last_idle_tick = kNeverTick;
  for (uint32_t id = block * kBlockSize; id < (block + 1) * kBlockSize; ++id) {
    const uint32_t is_due = IsDue(deadlines_[id], due_tick);
    const Tick deadline = deadlines_[id] &= is_due - 1;
    fired_ids_[count] = id;
    count += is_due;
    last_idle_tick = std::min(last_idle_tick, deadline - 1);
  }
  fired_ids_.resize(count);
  block_deadlines_[block] = last_idle_tick + 1;
}

}  // namespace shardnat::nat
