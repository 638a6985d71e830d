#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "absl/container/node_hash_map.h"
#include "absl/status/statusor.h"
#include "base/node_core.h"
#include "io/mailbox.h"
#include "io/udp_socket.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Drives any number of NodeCores on one thread, and sleeps while none has input or a due timer.
// Only Stop() and the mailbox are thread-safe; call the other methods before Run() or on the
// loop's thread. Cores, transports and descriptors must stay valid while the loop runs.
//
// Poll() gets InputState::kDrained only if the core's inputs were seen empty just before its `now`,
// even if the process was stopped at an arbitrary instruction.
class EventLoop {
 public:
  enum class CoreId : uint32_t {};

  // Reads one bounded batch, then reads the clock, and passes both to the core. Returns whether
  // input remains.
  using Reader = std::function<InputState()>;

  static absl::StatusOr<std::unique_ptr<EventLoop>> Create();

  // The core is polled in the next iteration, and then after input, after a mailbox task and at
  // the time that its Poll() returned. Cores are polled in the order of their addition.
  CoreId AddCore(NodeCore& core);
  // Passes the datagrams of all sockets of `transport` to the core's Receive().
  absl::Status AddTransport(CoreId core, const UdpTransport& transport);
  // Calls `reader` once in each iteration in which `descriptor` is readable.
  absl::Status AddInput(CoreId core, int descriptor, Reader reader);
  // Polls the core after each event on `descriptor`, which need not be read.
  absl::Status AddWakeupSource(CoreId core, int descriptor);
  // Call it before closing `descriptor`. A reader may remove itself.
  void RemoveInput(int descriptor);
  // Polls the core before the loop next sleeps. For input that bypassed the core's readers.
  void RequestPoll(CoreId core);

  // Lets input and timers accumulate, so that iterations start at least `interval` apart, unless a
  // core is backlogged or asks for another iteration at once.
  void SetBatchInterval(Duration interval) { batch_interval_ = interval; }

  Mailbox& GetMailbox() { return mailbox_; }

  // Runs iterations until Stop().
  void Run();
  // Waits for input, a core's timer or `deadline`, reads the input and polls the cores concerned.
  // The wait can end early.
  void RunIteration(Time deadline);
  void Stop();

 private:
  struct CoreState {
    NodeCore* core = nullptr;
    Time poll_time;
    InputState input_state = InputState::kDrained;
  };
  struct Input {
    CoreId core;
    Reader reader;
    bool is_removed = false;  // The entry remains until its descriptor number is reused.
  };

  EventLoop(os::FileDescriptor epoll, os::FileDescriptor timer,
            os::FileDescriptor event_descriptor);

  absl::Status WatchDescriptor(int descriptor, uint32_t events = EPOLLIN);
  // Makes the timer expire after `now`, and no later than `wake_time`.
  void ArmTimer(Time now, Time wake_time);
  std::span<const epoll_event> CollectEvents(bool may_sleep);
  InputState ReadSocket(NodeCore& core, const UdpSocket& socket, SocketIndex index);
  void ReadInput(int descriptor);
  // Reads until no core is backlogged or half of the batch interval has passed. Returns the new
  // readiness time.
  Time DrainInputs(Time readiness_time);
  void PollCores(Time readiness_time);

  os::FileDescriptor epoll_;
  os::FileDescriptor timer_;
  Time timer_expiry_time_ = Time::min();
  Mailbox mailbox_;
  ReceiveBatch receive_batch_;
  std::vector<CoreState> cores_;
  absl::node_hash_map<int, Input> inputs_;
  std::vector<epoll_event> events_;
  Time next_poll_time_ = kNever;  // The minimum of the cores' poll times.
  Duration batch_interval_{};
  Time next_batch_time_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace shardnat::io
