#include "nat/session_timers.h"

#include <algorithm>
#include <utility>

namespace shardnat::nat {
namespace {

// The work of one FireDueTimers() call, in units of one skipped page (about 1 ns).
constexpr uint32_t kWorkLimit = 32'768;
constexpr uint32_t kWorkPerScannedPage = 512;
constexpr uint32_t kWorkPerFiredTimer = 64;
constexpr Tick kLastTick = kNeverTick - 1;

}  // namespace

void SessionTimers::SetTimer(Session& session, Tick deadline) {
  session.timer_tick = deadline = std::max<Tick>(deadline, 1);  // 0 would mean no timer.
  const uint32_t page_index = store_.GetId(session) / kSessionsPerPage;
  if (page_index >= page_deadlines_.size()) page_deadlines_.resize(page_index + 1, kNeverTick);
  page_deadlines_[page_index] = std::min(page_deadlines_[page_index], deadline);
  earliest_deadline_ = std::min(earliest_deadline_, deadline);
}

void SessionTimers::FireAllEarly() {
  // A restart would let repeated calls starve the high ids.
  if (is_pass_running_) {
    must_fire_all_next_ = true;
    return;
  }
  StartPass(kLastTick);
  is_firing_all_ = true;
}

void SessionTimers::StartPass(Tick due_tick) {
  due_page_count_ =
      std::ranges::count_if(page_deadlines_, [&](Tick deadline) { return deadline <= due_tick; });
  scanned_page_count_ = 0;
  next_page_ = 0;
  is_pass_running_ = true;
  pass_deadline_ = std::exchange(earliest_deadline_, kNeverTick);
}

bool SessionTimers::FireDueTimers(Tick now, absl::FunctionRef<void(Session&)> fire,
                                  double elapsed_fraction) {
  if (now < GetNextDeadline()) return false;
  if (!is_pass_running_) StartPass(now);
  const Tick due_tick = is_firing_all_ ? kLastTick : now;
  const bool is_paced = now == pass_deadline_ && elapsed_fraction < 1;
  for (uint32_t work = 0; next_page_ < page_deadlines_.size(); ++next_page_, ++work) {
    if (work >= kWorkLimit) return false;
    if (page_deadlines_[next_page_] <= due_tick) {
      if (is_paced && scanned_page_count_ > 0 && GetScannedFraction() >= elapsed_fraction) {
        return true;
      }
      ++scanned_page_count_;
      work += kWorkPerScannedPage + kWorkPerFiredTimer * ScanPage(next_page_, due_tick, fire);
    }
    earliest_deadline_ = std::min(earliest_deadline_, page_deadlines_[next_page_]);
  }
  is_pass_running_ = is_firing_all_ = false;
  if (std::exchange(must_fire_all_next_, false)) FireAllEarly();
  return false;
}

uint32_t SessionTimers::ScanPage(uint32_t page_index, Tick due_tick,
                                 absl::FunctionRef<void(Session&)> fire) {
  page_deadlines_[page_index] = kNeverTick;
  uint32_t fired_count = 0;
  for (uint32_t offset = 0; offset < kSessionsPerPage; ++offset) {
    Session* session = store_.GetSession(page_index * kSessionsPerPage + offset);
    if (session == nullptr || session->timer_tick == 0) continue;
    if (session->timer_tick > due_tick) {
      page_deadlines_[page_index] = std::min(page_deadlines_[page_index], session->timer_tick);
      continue;
    }
    CancelTimer(*session);
    fire(*session);
    ++fired_count;
  }
  return fired_count;
}

}  // namespace shardnat::nat
