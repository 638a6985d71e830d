#include "server/signals.h"

#include <csignal>

#include "absl/time/time.h"

namespace shardnat::server {
namespace {

sigset_t GetHandledSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, number);
  return signals;
}

}  // namespace

void BlockSignals() {
  const sigset_t signals = GetHandledSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
}

Signal WaitForSignal(Duration timeout) {
  const sigset_t signals = GetHandledSignals();
  const timespec limit = absl::ToTimespec(absl::FromChrono(timeout));
  const int number = sigtimedwait(&signals, nullptr, &limit);
  if (number < 0) return Signal::kNone;
  return number == SIGHUP ? Signal::kReload : Signal::kTerminate;
}

}  // namespace shardnat::server
