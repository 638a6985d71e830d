#include "server/worker.h"

#include <pthread.h>

#include "os/clock.h"
#include "os/scheduling.h"

namespace shardnat::server {

absl::StatusOr<std::unique_ptr<Worker>> Worker::Create(
    int index, std::unique_ptr<io::UdpTransport> transport) {
  ASSIGN_OR_RETURN(auto loop, io::EventLoop::Create());
  std::unique_ptr<Worker> worker(new Worker(index, std::move(loop), std::move(transport)));
  RETURN_IF_ERROR(worker->loop_->AddTransport(worker->core_id_, *worker->transport_));
  return worker;
}

Worker::Worker(int index, std::unique_ptr<io::EventLoop> loop,
               std::unique_ptr<io::UdpTransport> transport)
    : index_(index),
      loop_(std::move(loop)),
      transport_(std::move(transport)),
      core_id_(loop_->AddCore(*this)) {}

absl::Status Worker::AddDevice(io::TunDevice& device, DeviceHandler handler) {
  RETURN_IF_ERROR(loop_->AddInput(
      core_id_, device.GetDescriptor(), [this, &device, handler = std::move(handler)] {
        const absl::StatusOr<io::PacketBatch> batch = device.ReadPackets();
        if (!batch.ok()) {
          loop_->RemoveInput(device.GetDescriptor());
          handler.report_failure(batch.status());
          return InputState::kDrained;
        }
        handler.receive_packets(os::ReadClock(), batch->packets);
        return std::min(batch->input_state, InputState::kPrimaryDrained);
      }));
  devices_.push_back(&device);
  return absl::OkStatus();
}

absl::Status Worker::AddDatagramInput(const DatagramInput& input) {
  datagram_inputs_.push_back(input);
  return loop_->AddInput(core_id_, input.descriptor, [input] {
    return std::min(input.read_datagrams(os::ReadClock()), InputState::kPrimaryDrained);
  });
}

absl::Status Worker::SetPolledInput(std::unique_ptr<PolledInput> input) {
  polled_input_ = std::move(input);
  return loop_->AddWakeupSource(core_id_, polled_input_->GetWakeupDescriptor());
}

void Worker::AddDropCounters(CounterMap& total) {
  for (const DatagramInput& input : datagram_inputs_) input.add_drop_counters(total);
  for (const Output& output : outputs_) output.add_drop_counters(total);
  transport_->AddDropCounters(total);
  for (const io::TunDevice* device : devices_) device->AddDropCounters(total);
}

absl::Status Worker::Start(NodeCore& core, const config::ProcessSettings& settings) {
  core_ = &core;
  loop_->SetBatchInterval(settings.batch_interval);
  std::promise<absl::Status> promise;
  std::future<absl::Status> result = promise.get_future();
  thread_ = std::thread([this, &settings, promise = std::move(promise)]() mutable {
    const absl::Status status = ConfigureThread(settings);
    promise.set_value(status);
    if (status.ok()) loop_->Run();
  });
  return result.get();
}

void Worker::Stop() {
  if (!thread_.joinable()) return;
  loop_->Stop();
  thread_.join();
}

absl::Status Worker::PinThread(const config::ProcessSettings& settings) const {
  if (settings.cpus.empty()) return absl::OkStatus();
  return os::PinThreadToCpu(settings.cpus[index_ % settings.cpus.size()]);
}

absl::Status Worker::ConfigureThread(const config::ProcessSettings& settings) const {
  pthread_setname_np(pthread_self(), fmt::format("worker-{}", index_).c_str());
  RETURN_IF_ERROR(PinThread(settings));
  if (settings.realtime_priority == 0) return absl::OkStatus();
  return os::SetThreadRealtimePriority(settings.realtime_priority);
}

void Worker::Send(std::span<const DatagramTrain> trains) {
  for (const Output& output : outputs_) {
    if (!output.try_write_train) continue;
    socket_trains_.clear();
    for (const DatagramTrain& train : trains) {
      if (!output.try_write_train(train)) socket_trains_.push_back(train);
    }
    return transport_->Send(socket_trains_);
  }
  transport_->Send(trains);
}

void Worker::Receive(Time now, std::span<const Datagram> datagrams) {
  core_->Receive(now, datagrams);
}

Time Worker::Poll(Time now, InputState input_state) {
  Time next_poll_time = kNever;
  if (polled_input_) {
    const Time start_time = now;
    const auto [state, has_more_input] = polled_input_->Read(now);
    // After a stall, the sockets were last seen empty before it.
    input_state = now != start_time ? InputState::kBacklogged : std::max(input_state, state);
    if (has_more_input || input_state != InputState::kDrained) next_poll_time = start_time;
  }
  next_poll_time = std::min(next_poll_time, core_->Poll(now, input_state));
  for (io::TunDevice* device : devices_) device->FlushPackets();
  for (const Output& output : outputs_) output.flush();
  if (polled_input_ && next_poll_time > now && !polled_input_->TryStartSleep()) return now;
  return next_poll_time;
}

}  // namespace shardnat::server
