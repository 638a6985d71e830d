#pragma once

#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "nat/session_store.h"

namespace shardnat::nat {

// Finds the sessions whose Session::timer_tick is due, in sequential passes over a table. Each page
// has a lower bound of its timers, so a pass reads only the pages that may be due. A pass starts at
// most once per tick.
class SessionTimers {
 public:
  // `store` must outlive this object.
  explicit SessionTimers(const SessionStore& store) : store_(store) {}

  // Replaces the deadline of `session`. `deadline` must not be 0.
  void SetTimer(Session& session, Tick deadline);
  static void CancelTimer(Session& session) { session.timer_tick = 0; }
  // Makes every running timer fire early, in O(1). A pass that is running ends first.
  void FireAllEarly();

  // Stops some of the timers that are due, a few hundred at most, and passes their sessions to
  // `fire`, which must erase none.
  //
  // Apart from its first page, a pass that starts on time reads no more of its pages than
  // `elapsed_fraction`, the part of the tick `now` that has passed. Returns whether that stopped
  // it.
  bool FireDueTimers(Tick now, absl::FunctionRef<void(Session&)> fire, double elapsed_fraction = 1);
  // The tick at which FireDueTimers() has work; 0 during a pass.
  Tick GetNextDeadline() const { return is_pass_running_ ? 0 : earliest_deadline_; }
  // These two describe the running pass, by the pages that were due at its start.
  uint32_t due_page_count() const { return due_page_count_; }
  double GetScannedFraction() const { return scanned_page_count_ / (due_page_count_ + 1.0); }

 private:
  void StartPass(Tick due_tick);
  // Returns the number of timers that it has fired.
  uint32_t ScanPage(uint32_t page_index, Tick due_tick, absl::FunctionRef<void(Session&)> fire);

  const SessionStore& store_;
  std::vector<Tick> page_deadlines_;  // kNeverTick if no timer is running.
  uint32_t next_page_ = 0;
  Tick earliest_deadline_ = kNeverTick;
  Tick pass_deadline_ = 0;  // The deadline that started the pass.
  uint32_t due_page_count_ = 0;
  uint32_t scanned_page_count_ = 0;
  bool is_pass_running_ = false;
  bool is_firing_all_ = false;
  bool must_fire_all_next_ = false;
};

}  // namespace shardnat::nat
