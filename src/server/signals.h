#pragma once

#include "base/time.h"

namespace shardnat::server {

enum class Signal : uint8_t {
  kNone,
  kReload,     // SIGHUP
  kTerminate,  // SIGTERM or SIGINT
};

// Reserves those signals for WaitForSignal() and ignores SIGPIPE. Must precede the creation of any
// thread, because threads inherit the signal mask.
void BlockSignals();

Signal WaitForSignal(Duration timeout);

}  // namespace shardnat::server
