#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/node_core.h"
#include "sim/network.h"

namespace shardnat::sim {

class Kernel;

// Where in its event loop a paused worker stops. The last two take effect in its next iteration
// that has more than heartbeats to process, and after kMaxPauseDelay in any iteration.
enum class PausePoint : uint8_t {
  kBetweenIterations,
  kAfterClockRead,  // Its input calls get the time before the pause, and Poll() the time after.
  kBeforeSend,      // After its lease check. It sends the iteration's output on resuming.
};
inline constexpr Duration kMaxPauseDelay = 30ms;

// The simulated thread that drives one NodeCore: its sockets, clock and event loop. It outlives the
// cores that it runs.
class Worker final : public DatagramSender, public EventSink {
 public:
  // An input call on the core, which gets the reading of the worker's clock.
  using Input = std::function<void(Time)>;

  Worker(World& world, Network& network, Node node, int worker_index, Endpoint base_endpoint);

  // The worker's clock reads `offset` plus the true time multiplied by 1 + `drift`.
  void SetClock(Duration offset, double drift);
  Time ReadClock() const;

  void Start(std::unique_ptr<NodeCore> core);
  // Discards all input and output that is queued, and returns the core.
  std::unique_ptr<NodeCore> Stop();
  // `kernel` gets each datagram before the sockets do, also while the worker is stopped. It may be
  // null.
  void SetKernel(Kernel* kernel) { kernel_ = kernel; }
  // Starts an iteration, for Kernel::ReadLastInput().
  void Wake();
  // Limits the worker's capacity: its iterations start at least `duration` apart.
  void SetIterationDuration(Duration duration) { iteration_duration_ = duration; }
  void Pause(PausePoint point);
  void Resume();

  Endpoint base_endpoint() const { return base_endpoint_; }
  Node node() const { return node_; }
  NodeCore* core() const { return core_.get(); }  // Null while stopped.
  // Increases with each Stop(), so that input for an earlier core can be recognized.
  uint64_t run_number() const { return run_number_; }
  bool IsPaused() const { return is_paused_ || requested_pause_.has_value(); }

  // Neither does anything while the worker is stopped. Only a device's queue has a bound.
  void QueueInput(Input input);
  void QueueDeviceInput(Input input);
  // Runs `output` now or, if the worker is paused before a send, when it resumes.
  void EmitOutput(Scheduler::Task output);

  void Send(std::span<const DatagramTrain> trains) override;
  void ReportEvent(Event event) override;

 private:
  struct QueuedDatagram {
    Endpoint source;
    Network::Buffer bytes;
    Time arrival_time;
  };

  void QueueDatagram(SocketIndex socket, QueuedDatagram datagram);
  void ScheduleIteration(Time time);
  void HandleTimer();
  bool HasInput() const;
  bool HasSubstantialInput();
  std::optional<PausePoint> TakeDuePause();
  InputState ReadInput();
  void ReadSocket(Time now, SocketIndex socket);
  void PollCore(InputState input_state);

  World& world_;
  Network& network_;
  Node node_;
  int worker_index_;
  Endpoint base_endpoint_;
  Duration clock_offset_{};
  double clock_drift_ = 0;

  Kernel* kernel_ = nullptr;
  std::unique_ptr<NodeCore> core_;
  uint64_t run_number_ = 0;
  std::array<std::deque<QueuedDatagram>, kSocketsPerWorker> socket_queues_;
  std::vector<Input> inputs_;

  Time iteration_time_ = kNever;  // The true time at which the next iteration is due.
  Duration iteration_duration_{};
  std::vector<Time> timer_times_;  // Of the scheduled calls of HandleTimer(), latest first.
  int idle_iteration_count_ = 0;   // Consecutive immediate iterations without input.

  bool is_woken_ = false;
  bool is_paused_ = false;
  std::optional<PausePoint> requested_pause_;
  Time pause_request_time_;
  std::optional<InputState> postponed_poll_;
  Time input_time_;  // The true time at which the last iteration read its input.
  std::vector<Scheduler::Task> unsent_outputs_;
};

}  // namespace shardnat::sim
