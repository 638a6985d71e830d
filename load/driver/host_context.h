#pragma once

#include <utility>
#include <vector>

#include "io/event_loop.h"
#include "load/driver/fabric_access.h"
#include "load/driver/frame_injector.h"
#include "load/driver/packet_capture.h"
#include "load/traffic/generator.h"
#include "os/clock.h"

namespace shardnat::load {

// Measures the time for which a thread runs host agents, as opposed to the simulation around them.
class HostStopwatch {
 public:
  // Sets the state of the stopwatch for its own lifetime. Scopes may nest.
  class Scope {
   public:
    Scope(HostStopwatch& stopwatch, bool is_running)
        : stopwatch_(stopwatch), was_running_(stopwatch.SetRunning(is_running)) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { stopwatch_.SetRunning(was_running_); }

    // The latest reading of the clock.
    Time GetTime() const { return stopwatch_.switch_time_; }

   private:
    HostStopwatch& stopwatch_;
    bool was_running_;
  };

  Duration TakeElapsedTime() { return std::exchange(elapsed_, 0s); }

 private:
  bool SetRunning(bool is_running) {
    const Time previous_time = std::exchange(switch_time_, os::ReadClock());
    if (is_running_) elapsed_ += switch_time_ - previous_time;
    return std::exchange(is_running_, is_running);
  }

  bool is_running_ = false;
  Time switch_time_;
  Duration elapsed_{};
};

// The link events of simulated nodes mirror those in the routers' logs.
class NullEventSink final : public EventSink {
 public:
  void ReportEvent(Event) override {}
};

// Repeats `read_batch` while input remains, up to a bound. A thread's iteration can take longer
// than the arrival of one batch, because a datagram has only one packet.
template <typename BatchReader>
InputState ReadBatches(BatchReader read_batch) {
  constexpr int kMaxBatchCount = 16;
  for (int count = 0; count < kMaxBatchCount; ++count) {
    if (read_batch() == InputState::kDrained) return InputState::kDrained;
  }
  return InputState::kBacklogged;
}

// What the simulated hosts of one thread share.
struct HostContext {
  const FabricAccess& fabric;
  const GeneratorConfig& config;
  Generator& generator;
  io::EventLoop& loop;
  uint64_t first_vm_id = 0;                // The VmId of VM 0 of the population.
  const PacketCapture* capture = nullptr;  // Optional. The thread reads queue `config.id`.
  std::unique_ptr<FrameInjector> injector;
  Time run_start = kNever;
  io::ReceiveBatch receive_batch;
  std::vector<uint8_t> captured_datagram;  // A writable copy, for the agent.
  HostStopwatch stopwatch;
  NullEventSink events;

  Micros ToRunTime(Time time) const {
    return time < run_start ? 0s : std::chrono::floor<Micros>(time - run_start);
  }
};

}  // namespace shardnat::load
