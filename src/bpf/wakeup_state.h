#pragma once

// BPF programs include this.

#include <cstdint>

#include "tunnel/shared_memory.h"

namespace shardnat::bpf {

// Decides which records of a WorkerQueue wake its reader. A wakeup costs the program's CPU two
// interrupts, and the reader an iteration of its event loop. It starts as zero bytes.
class alignas(64) WakeupState {
 public:
  static constexpr uint64_t kMaxDelayNs = 1'000'000;

  // The program calls it for each record. One that is not urgent may wait for kMaxDelayNs.
  bool TakeWakeup(uint64_t now_ns, bool is_urgent) {
    if (!is_urgent && now_ns < GetNextReadTimeNs()) return false;
    return tunnel::LoadShared(has_wakeup_) == 0 && __sync_lock_test_and_set(&has_wakeup_, 1) == 0;
  }

  // The reader calls these around each read, and reads again at GetNextReadTimeNs().
  void StartRead() { __sync_lock_test_and_set(&has_wakeup_, 0); }
  void FinishRead(uint64_t now_ns, uint64_t record_count) {
    if (record_count > 0) tunnel::StoreShared(next_read_time_ns_, now_ns + kMaxDelayNs);
  }
  uint64_t GetNextReadTimeNs() const { return tunnel::LoadShared(next_read_time_ns_); }

 private:
  uint64_t has_wakeup_ = 0;
  uint64_t next_read_time_ns_ = 0;
};

}  // namespace shardnat::bpf
