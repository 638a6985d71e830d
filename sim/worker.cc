#include "sim/worker.h"

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "base/check.h"
#include "sim/frames.h"
#include "sim/kernel.h"

namespace shardnat::sim {
namespace {

constexpr size_t kMaxQueueLength = 16'384;
constexpr size_t kMaxBatchSize = 64;
// The time from an input's arrival to its processing, and between immediate iterations.
constexpr Duration kIterationDelay = 10us;
constexpr int kMaxIdleIterationCount = 20'000;

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::ceil<Duration>(duration * factor);
}

}  // namespace

Worker::Worker(World& world, Network& network, Node node, int worker_index, Endpoint base_endpoint)
    : world_(world),
      network_(network),
      node_(node),
      worker_index_(worker_index),
      base_endpoint_(base_endpoint) {
  for (const SocketIndex socket : {SocketIndex::kPrimary, SocketIndex::kSecondary}) {
    const Endpoint endpoint = GetWorkerEndpoint(base_endpoint, worker_index, socket);
    network.BindSocket(node, endpoint, [=, this](Endpoint source, Network::Buffer bytes) {
      if (kernel_ != nullptr && kernel_->TakeDatagram(source, endpoint, bytes)) return;
      QueueDatagram(socket, {source, std::move(bytes), ReadClock()});
    });
  }
}

void Worker::SetClock(Duration offset, double drift) {
  clock_offset_ = offset;
  clock_drift_ = drift;
}

Time Worker::ReadClock() const {
  return world_.now() + clock_offset_ + ScaleDuration(world_.now() - Time(), clock_drift_);
}

void Worker::Start(std::unique_ptr<NodeCore> core) {
  SHARDNAT_CHECK(core_ == nullptr);
  core_ = std::move(core);
  ScheduleIteration(world_.now());
}

std::unique_ptr<NodeCore> Worker::Stop() {
  ++run_number_;
  for (auto& queue : socket_queues_) queue.clear();
  inputs_.clear();
  unsent_outputs_.clear();
  postponed_poll_.reset();
  requested_pause_.reset();
  is_paused_ = false;
  return std::move(core_);
}

void Worker::Pause(PausePoint point) {
  if (core_ == nullptr || IsPaused()) return;
  if (point == PausePoint::kBetweenIterations) {
    is_paused_ = true;
  } else {
    requested_pause_ = point;
    pause_request_time_ = world_.now();
  }
}

void Worker::Resume() {
  requested_pause_.reset();
  if (!std::exchange(is_paused_, false)) return;
  for (const Scheduler::Task& output : std::exchange(unsent_outputs_, {})) output();
  if (const auto input_state = std::exchange(postponed_poll_, {})) PollCore(*input_state);
  ScheduleIteration(world_.now());
}

void Worker::Wake() {
  is_woken_ = true;
  ScheduleIteration(world_.now() + kIterationDelay);
}

void Worker::QueueInput(Input input) {
  if (core_ == nullptr) return;
  inputs_.push_back(std::move(input));
  ScheduleIteration(world_.now() + kIterationDelay);
}

void Worker::QueueDeviceInput(Input input) {
  if (inputs_.size() < kMaxQueueLength) QueueInput(std::move(input));
}

void Worker::QueueDatagram(SocketIndex socket, QueuedDatagram datagram) {
  auto& queue = socket_queues_.at(ToNumber(socket));
  if (core_ == nullptr || queue.size() >= kMaxQueueLength) return;
  queue.push_back(std::move(datagram));
  ScheduleIteration(world_.now() + kIterationDelay);
}

void Worker::EmitOutput(Scheduler::Task output) {
  if (is_paused_) {
    unsent_outputs_.push_back(std::move(output));
  } else {
    output();
  }
}

void Worker::Send(std::span<const DatagramTrain> trains) {
  for (const DatagramTrain& train : trains) {
    SHARDNAT_CHECK(train.bytes.size() <= DatagramTrain::kMaxByteCount);
    SHARDNAT_CHECK(train.bytes.size() <= DatagramTrain::kMaxSegmentCount * train.segment_size);
    const Endpoint source = GetWorkerEndpoint(base_endpoint_, worker_index_, train.socket);
    for (Bytes rest = train.bytes; !rest.empty();) {
      const Bytes datagram = rest.first(std::min<size_t>(rest.size(), train.segment_size));
      rest = rest.subspan(datagram.size());
      if (!is_paused_) {
        network_.SendDatagram(node_, source, train.destination, datagram,
                              world_.now() - input_time_);
        continue;
      }
      EmitOutput([this, source, destination = train.destination,
                  copy = Network::Buffer(datagram.begin(), datagram.end())] {
        network_.SendDatagram(node_, source, destination, copy, world_.now() - input_time_);
      });
    }
  }
}

void Worker::ReportEvent(Event event) {
  world_.WriteTrace(TraceLevel::kEvents, "  {}/{} {}: {}", ToString(node_), worker_index_,
                    event.name, event.message);
}

void Worker::ScheduleIteration(Time time) {
  if (iteration_duration_ > 0s) time = std::max(time, input_time_ + iteration_duration_);
  iteration_time_ = std::min(iteration_time_, time);
  if (iteration_time_ >= (timer_times_.empty() ? kNever : timer_times_.back())) return;
  timer_times_.push_back(iteration_time_);
  world_.ScheduleAfter(iteration_time_ - world_.now(), [this] { HandleTimer(); });
}

void Worker::HandleTimer() {
  timer_times_.pop_back();
  if (world_.now() < iteration_time_) return ScheduleIteration(iteration_time_);
  iteration_time_ = kNever;
  if (core_ == nullptr || is_paused_) return;

  const std::optional<PausePoint> pause_point = TakeDuePause();
  is_paused_ = pause_point.has_value();
  input_time_ = world_.now();
  const InputState input_state = ReadInput();
  if (pause_point == PausePoint::kAfterClockRead) {
    postponed_poll_ = input_state;
  } else {
    PollCore(input_state);
  }
}

bool Worker::HasInput() const {
  return !inputs_.empty() || std::any_of(socket_queues_.begin(), socket_queues_.end(),
                                         [](const auto& queue) { return !queue.empty(); });
}

bool Worker::HasSubstantialInput() {
  for (auto& queue : socket_queues_) {
    for (QueuedDatagram& datagram : queue) {
      if (!ParseFrames(datagram.bytes).empty()) return true;
    }
  }
  return !inputs_.empty() || is_woken_;
}

std::optional<PausePoint> Worker::TakeDuePause() {
  if (!requested_pause_) return std::nullopt;
  if (world_.now() < pause_request_time_ + kMaxPauseDelay && !HasSubstantialInput()) {
    return std::nullopt;
  }
  world_.WriteTrace(TraceLevel::kEvents, "{}/{} stops", ToString(node_), worker_index_);
  return std::exchange(requested_pause_, std::nullopt);
}

InputState Worker::ReadInput() {
  if (std::exchange(is_woken_, false) || HasInput()) idle_iteration_count_ = 0;
  const Time now = ReadClock();
  ReadSocket(now, SocketIndex::kPrimary);
  ReadSocket(now, SocketIndex::kSecondary);
  for (const Input& input : std::exchange(inputs_, {})) input(now);
  const InputState input_state = HasInput() ? InputState::kBacklogged : InputState::kDrained;
  if (kernel_ != nullptr && kernel_->ReadLastInput(worker_index_, now, input_state)) Wake();
  return input_state;
}

void Worker::ReadSocket(Time now, SocketIndex socket) {
  auto& queue = socket_queues_.at(ToNumber(socket));
  if (queue.empty()) return;
  absl::InlinedVector<Datagram, kMaxBatchSize> batch;
  for (auto entry = queue.begin(); entry != queue.end() && batch.size() < kMaxBatchSize; ++entry) {
    batch.push_back({entry->source, socket, entry->bytes, now - entry->arrival_time});
  }
  core_->Receive(now, batch);
  for (size_t count = 0; count < batch.size(); ++count) queue.pop_front();
}

void Worker::PollCore(InputState input_state) {
  const Time now = ReadClock();
  Time deadline = core_->Poll(now, input_state);
  if (input_state == InputState::kBacklogged) deadline = now;
  if (deadline == kNever) return;
  const Duration delay = ScaleDuration(std::max(deadline, now) - now, 1 / (1 + clock_drift_));
  idle_iteration_count_ = delay > 0s ? 0 : idle_iteration_count_ + 1;
  if (idle_iteration_count_ == kMaxIdleIterationCount) {
    world_.ReportViolation(fmt::format("busy loop: {} asked for {} immediate iterations in a row",
                                       ToString(node_), kMaxIdleIterationCount));
  }
  ScheduleIteration(world_.now() + delay + kIterationDelay);
}

}  // namespace shardnat::sim
