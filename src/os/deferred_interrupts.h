#pragma once

#include <csignal>

namespace shardnat::os {

// Blocks SIGINT, SIGTERM and SIGHUP in the calling thread, and in the threads that it starts, so
// that an operation can clean up first. A pending signal is delivered on destruction.
class DeferredInterrupts {
 public:
  DeferredInterrupts() {
    sigemptyset(&signals_);
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals_, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals_, &original_mask_);
  }
  DeferredInterrupts(const DeferredInterrupts&) = delete;
  DeferredInterrupts& operator=(const DeferredInterrupts&) = delete;
  ~DeferredInterrupts() { pthread_sigmask(SIG_SETMASK, &original_mask_, nullptr); }

  bool IsPending() const {
    sigset_t pending{};
    sigpending(&pending);
    sigandset(&pending, &pending, &signals_);
    return sigisemptyset(&pending) == 0;
  }

 private:
  sigset_t signals_{};
  sigset_t original_mask_{};
};

}  // namespace shardnat::os
