#pragma once

#include <functional>
#include <future>
#include <memory>
#include <thread>
#include <vector>

#include "config/node_config.h"
#include "io/event_loop.h"
#include "io/tun_device.h"

namespace shardnat::server {

// One thread that drives one core from its sockets and packet devices. After Start(), other threads
// may call only GetIndex(), GetMailbox() and Stop().
class Worker final : private NodeCore, private DatagramSender {
 public:
  struct DeviceHandler {
    std::function<void(Time now, std::span<const Bytes> packets)> receive_packets;
    // Called once, after which the worker no longer reads the device.
    std::function<void(const absl::Status& error)> report_failure;
  };

  // A source of datagrams other than the worker's sockets.
  struct DatagramInput {
    int descriptor = -1;
    std::function<InputState(Time now)> read_datagrams;  // See io::EventLoop::Reader.
    std::function<void(CounterMap& total)> add_drop_counters;
  };

  // Queues that cost no system call to read. Each iteration reads them after all other input.
  class PolledInput {
   public:
    struct Result {
      InputState state = InputState::kDrained;
      bool has_more_input = false;  // Input that is no backlog remains.
    };

    virtual ~PolledInput() = default;
    // Each event on it starts an iteration.
    virtual int GetWakeupDescriptor() const = 0;
    // Reads a bounded amount. It advances `now` if the thread has stalled since that reading.
    virtual Result Read(Time& now) = 0;
    // Returns false if input has arrived since Read() and will cause no event.
    virtual bool TryStartSleep() = 0;
  };

  // A destination of packets other than the worker's sockets and devices.
  struct Output {
    std::function<void()> flush;  // After each poll.
    std::function<void(CounterMap& total)> add_drop_counters;
    // Optional, for one output. Returns false to leave the train to the worker's sockets.
    std::function<bool(const DatagramTrain& train)> try_write_train;
  };

  static absl::StatusOr<std::unique_ptr<Worker>> Create(
      int index, std::unique_ptr<io::UdpTransport> transport);
  ~Worker() override { Stop(); }

  int GetIndex() const { return index_; }
  io::UdpTransport& GetTransport() { return *transport_; }
  DatagramSender& GetSender() { return *this; }
  int GetSocketBufferBytes() const { return transport_->GetSockets().front().GetBufferBytes(); }
  io::Mailbox& GetMailbox() { return loop_->GetMailbox(); }

  // Reads `device`, and flushes it after each poll. It must stay valid until Stop().
  absl::Status AddDevice(io::TunDevice& device, DeviceHandler handler);
  absl::Status AddDatagramInput(const DatagramInput& input);
  absl::Status SetPolledInput(std::unique_ptr<PolledInput> input);
  void AddOutput(Output output) { outputs_.push_back(std::move(output)); }
  void AddDropCounters(CounterMap& total);

  // Before Start(). Runs `function` in a new thread on the CPU that is reserved for this worker, if
  // any. The process's other threads may share few CPUs, and the worker will use the memory.
  auto RunOnIdleCpu(const config::ProcessSettings& settings, auto function) const {
    return std::async(std::launch::async, [this, &settings, function = std::move(function)] {
      PinThread(settings).IgnoreError();  // Start() reports it.
      return function();
    });
  }
  // `core` must stay valid until Stop().
  absl::Status Start(NodeCore& core, const config::ProcessSettings& settings);
  // Joins the thread. Idempotent.
  void Stop();

 private:
  Worker(int index, std::unique_ptr<io::EventLoop> loop,
         std::unique_ptr<io::UdpTransport> transport);

  absl::Status PinThread(const config::ProcessSettings& settings) const;
  absl::Status ConfigureThread(const config::ProcessSettings& settings) const;
  void Send(std::span<const DatagramTrain> trains) override;
  void Receive(Time now, std::span<const Datagram> datagrams) override;
  Time Poll(Time now, InputState input_state) override;

  int index_;
  std::unique_ptr<io::EventLoop> loop_;
  std::unique_ptr<io::UdpTransport> transport_;
  io::EventLoop::CoreId core_id_;
  NodeCore* core_ = nullptr;
  std::vector<io::TunDevice*> devices_;
  std::vector<DatagramInput> datagram_inputs_;
  std::unique_ptr<PolledInput> polled_input_;
  std::vector<Output> outputs_;
  std::vector<DatagramTrain> socket_trains_;
  std::thread thread_;
};

}  // namespace shardnat::server
