#include "io/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <thread>

#include "absl/time/time.h"
#include "base/check.h"
#include "base/ids.h"
#include "os/clock.h"
#include "os/system_error.h"

namespace shardnat::io {
namespace {

// An observation that the inputs are empty is valid for this long. It is well below a failure
// detector's timeout, so a stalled process cannot mistake its own stall for a peer's silence.
constexpr Duration kReadinessLifetime = 8ms;
constexpr Duration kMaxSleep = 1h;
// One read can return megabytes. A core that is slow to process them must see the time pass.
constexpr size_t kDatagramsPerClockReading = 8;

}  // namespace

absl::StatusOr<std::unique_ptr<EventLoop>> EventLoop::Create() {
  os::FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  RETURN_IF_ERROR(os::CheckSystemCall(epoll.Get(), "cannot create an epoll instance"));
  os::FileDescriptor event_descriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  RETURN_IF_ERROR(os::CheckSystemCall(event_descriptor.Get(), "cannot create an eventfd"));
  os::FileDescriptor timer(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC));
  RETURN_IF_ERROR(os::CheckSystemCall(timer.Get(), "cannot create a timerfd"));
  std::unique_ptr<EventLoop> loop(
      new EventLoop(std::move(epoll), std::move(timer), std::move(event_descriptor)));
  // Edge-triggered, so that an expiry needs no read.
  RETURN_IF_ERROR(loop->WatchDescriptor(loop->timer_.Get(), EPOLLIN | EPOLLET));
  RETURN_IF_ERROR(loop->WatchDescriptor(loop->mailbox_.GetDescriptor()));
  return loop;
}

EventLoop::EventLoop(os::FileDescriptor epoll, os::FileDescriptor timer,
                     os::FileDescriptor event_descriptor)
    : epoll_(std::move(epoll)), timer_(std::move(timer)), mailbox_(std::move(event_descriptor)) {}

EventLoop::CoreId EventLoop::AddCore(NodeCore& core) {
  const auto id = static_cast<CoreId>(cores_.size());
  cores_.push_back({.core = &core});
  RequestPoll(id);
  return id;
}

absl::Status EventLoop::AddTransport(CoreId core, const UdpTransport& transport) {
  const std::span<const UdpSocket> sockets = transport.GetSockets();
  for (size_t index = 0; index < sockets.size(); ++index) {
    RETURN_IF_ERROR(AddInput(core, sockets[index].GetDescriptor(), [this, core, sockets, index] {
      const InputState state =
          ReadSocket(*cores_[ToNumber(core)].core, sockets[index], static_cast<SocketIndex>(index));
      return index == 0 ? state : std::min(state, InputState::kPrimaryDrained);
    }));
  }
  return absl::OkStatus();
}

absl::Status EventLoop::AddInput(CoreId core, int descriptor, Reader reader) {
  RETURN_IF_ERROR(WatchDescriptor(descriptor));
  inputs_[descriptor] = {core, std::move(reader)};
  return absl::OkStatus();
}

absl::Status EventLoop::AddWakeupSource(CoreId core, int descriptor) {
  RETURN_IF_ERROR(WatchDescriptor(descriptor, EPOLLIN | EPOLLET));
  inputs_[descriptor] = {core, [] { return InputState::kDrained; }};
  return absl::OkStatus();
}

void EventLoop::RemoveInput(int descriptor) {
  epoll_ctl(epoll_.Get(), EPOLL_CTL_DEL, descriptor, nullptr);
  inputs_[descriptor].is_removed = true;
}

void EventLoop::RequestPoll(CoreId core) {
  cores_[ToNumber(core)].poll_time = Time();
  next_poll_time_ = Time();
}

void EventLoop::Run() {
  while (!is_stopped_.load()) RunIteration(kNever);
}

void EventLoop::RunIteration(Time deadline) {
  const bool is_batching = batch_interval_ > 0ns;
  if (is_batching) std::this_thread::sleep_for(next_batch_time_ - os::ReadClock());
  Time readiness_time = os::ReadClock();
  const Time wake_time = std::min({deadline, next_poll_time_, readiness_time + kMaxSleep});
  const bool may_sleep = wake_time > readiness_time;
  if (may_sleep) ArmTimer(readiness_time, wake_time);
  std::span<const epoll_event> events = CollectEvents(may_sleep);
  // A long sleep is indistinguishable from a stall after the kernel collected the events.
  if (const Time now = os::ReadClock(); now - readiness_time > kReadinessLifetime / 2) {
    readiness_time = now;
    events = CollectEvents(/*may_sleep=*/false);
  }
  for (const epoll_event& event : events) ReadInput(event.data.fd);
  if (is_batching) readiness_time = DrainInputs(readiness_time);
  PollCores(readiness_time);
}

void EventLoop::Stop() {
  is_stopped_ = true;
  mailbox_.WakeReader();
}

absl::Status EventLoop::WatchDescriptor(int descriptor, uint32_t events) {
  epoll_event event = {.events = events, .data = {.fd = descriptor}};
  return os::CheckSystemCall(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, descriptor, &event),
                             "cannot add descriptor {} to the event loop", descriptor);
}

// A timeout for each sleep would program the CPU's timer twice, which is slow in a virtual machine.
void EventLoop::ArmTimer(Time now, Time wake_time) {
  if (timer_expiry_time_ > now && timer_expiry_time_ <= wake_time) return;
  timer_expiry_time_ = wake_time;
  const itimerspec setting = {.it_value =
                                  absl::ToTimespec(absl::FromChrono(wake_time.time_since_epoch()))};
  SHARDNAT_CHECK(timerfd_settime(timer_.Get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

std::span<const epoll_event> EventLoop::CollectEvents(bool may_sleep) {
  events_.resize(inputs_.size() + 2);  // With the mailbox and the timer.
  int event_count = epoll_wait(epoll_.Get(), events_.data(), events_.size(), may_sleep ? -1 : 0);
  // SIGCONT interrupts the wait. A call that does not sleep cannot be interrupted.
  if (event_count < 0) event_count = epoll_wait(epoll_.Get(), events_.data(), events_.size(), 0);
  return std::span(events_).first(std::max(event_count, 0));
}

InputState EventLoop::ReadSocket(NodeCore& core, const UdpSocket& socket, SocketIndex index) {
  const InputState state = receive_batch_.ReadSocket(socket, index);
  for (std::span<const Datagram> rest = receive_batch_.GetDatagrams(); !rest.empty();) {
    const size_t count = std::min(rest.size(), kDatagramsPerClockReading);
    core.Receive(os::ReadClock(), rest.first(count));
    rest = rest.subspan(count);
  }
  return state;
}

void EventLoop::ReadInput(int descriptor) {
  if (descriptor == timer_.Get()) return;
  if (descriptor == mailbox_.GetDescriptor()) {
    mailbox_.RunTasks();
    for (CoreState& state : cores_) state.poll_time = Time();
    return;
  }
  const Input& input = inputs_.at(descriptor);
  if (input.is_removed) return;
  const CoreId core = input.core;
  const InputState state = input.reader();
  cores_[ToNumber(core)].input_state = std::max(cores_[ToNumber(core)].input_state, state);
  RequestPoll(core);
}

Time EventLoop::DrainInputs(Time readiness_time) {
  const Time start_time = os::ReadClock();
  next_batch_time_ = start_time + batch_interval_;
  while (std::ranges::count(cores_, InputState::kDrained, &CoreState::input_state) !=
             std::ssize(cores_) &&
         os::ReadClock() < start_time + batch_interval_ / 2) {
    for (CoreState& state : cores_) state.input_state = InputState::kDrained;
    readiness_time = os::ReadClock();
    for (const epoll_event& event : CollectEvents(/*may_sleep=*/false)) ReadInput(event.data.fd);
  }
  return readiness_time;
}

void EventLoop::PollCores(Time readiness_time) {
  next_poll_time_ = kNever;
  Time now = os::ReadClock();
  for (CoreState& state : cores_) {
    if (state.poll_time <= now) {
      if (now - readiness_time > kReadinessLifetime) state.input_state = InputState::kBacklogged;
      const InputState input_state = std::exchange(state.input_state, InputState::kDrained);
      state.poll_time = state.core->Poll(now, input_state);
      // The core must learn when the backlog has ended, even if no more input arrives.
      if (input_state != InputState::kDrained) state.poll_time = now;
      if (state.poll_time <= now) next_batch_time_ = now;
      // Poll() may have passed input and a later time to another core.
      if (&state != &cores_.back()) now = os::ReadClock();
    }
    next_poll_time_ = std::min(next_poll_time_, state.poll_time);
  }
}

}  // namespace shardnat::io
