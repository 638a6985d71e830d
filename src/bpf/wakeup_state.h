#pragma once

// BPF programs include this.

#include <cstdint>

#include "tunnel/shared_memory.h"

namespace shardnat::bpf {

// Decides which records of a worker's queues wake it. A wakeup costs the program's CPU two
// interrupts, and the worker an iteration of its event loop. It starts as zero bytes.
class alignas(64) WakeupState {
 public:
  // The program calls it after submitting a record that must not wait for the worker's next timer,
  // and wakes the worker if it returns true.
  bool TakeWakeup(uint64_t now_ns, bool is_deferrable) {
    if (is_deferrable && now_ns < tunnel::LoadShared(deferral_end_ns_)) return false;
    return tunnel::LoadShared(state_) != kHasRecord &&
           __sync_lock_test_and_set(&state_, kHasRecord) == kSleeping;
  }

  // The worker calls it before it reads its queues. It ends a deferral.
  void StartRead() {
    tunnel::StoreShared(deferral_end_ns_, 0);
    __sync_lock_test_and_set(&state_, kRunning);
  }
  // For a worker that expects other input soon: a deferrable record that arrives before `end_ns`
  // waits for that input, or for a later record.
  void DeferRecords(uint64_t end_ns) { tunnel::StoreShared(deferral_end_ns_, end_ns); }
  // Returns false if a record has arrived since StartRead(), so that the worker must read again.
  bool TryStartSleep() {
    return __sync_val_compare_and_swap(&state_, kRunning, kSleeping) == kRunning;
  }

 private:
  static constexpr uint64_t kSleeping = 0;
  static constexpr uint64_t kRunning = 1;
  static constexpr uint64_t kHasRecord = 2;

  uint64_t state_ = kSleeping;
  uint64_t deferral_end_ns_ = 0;
};

}  // namespace shardnat::bpf
