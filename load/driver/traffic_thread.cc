#include "load/driver/traffic_thread.h"

#include <pthread.h>

#include "base/status.h"
#include "load/driver/thread_priority.h"

namespace shardnat::load {
namespace {

// Arrivals wait at most this long for the thread of their flow. They keep their time of reception.
constexpr Duration kMaxPollInterval = 1ms;

}  // namespace

absl::StatusOr<std::unique_ptr<TrafficThread>> TrafficThread::Create(
    GeneratorConfig config, const FabricAccess& fabric, uint64_t first_vm_id, const Group& group,
    const VmNetwork* vm_network, io::TunDevice& server_queue) {
  ASSIGN_OR_RETURN(std::unique_ptr<io::EventLoop> loop, io::EventLoop::Create());
  std::unique_ptr<TrafficThread> thread(
      new TrafficThread(std::move(config), fabric, first_vm_id, group, std::move(loop)));
  RETURN_IF_ERROR(vm_network != nullptr ? thread->ConnectVmNetwork(*vm_network)
                                        : thread->AddSimulatedHosts());
  RETURN_IF_ERROR(thread->ConnectServerQueue(server_queue));
  return thread;
}

TrafficThread::TrafficThread(GeneratorConfig config, const FabricAccess& fabric,
                             uint64_t first_vm_id, const Group& group,
                             std::unique_ptr<io::EventLoop> loop)
    : config_(std::move(config)),
      group_(group),
      loop_(std::move(loop)),
      core_id_(loop_->AddCore(*this)),
      generator_(config_, *this),
      context_{fabric, config_, generator_, *loop_, first_vm_id},
      hosts_(config_.population.hosts.size()),
      resources_(config_.workload.phases.GetEnd() / 1s + 1) {}

void TrafficThread::Start() {
  outgoing_arrivals_.resize(group_.size());
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "generator");
    RaiseThreadPriority();
    loop_->Run();
  });
}

void TrafficThread::Stop() {
  loop_->Stop();
  if (thread_.joinable()) thread_.join();
}

absl::Status TrafficThread::CallOnThread(const std::function<absl::Status()>& task) {
  constexpr Duration kTimeout = 1min;
  absl::Status status;
  RETURN_IF_ERROR(loop_->GetMailbox().Call([&](Time) { status = task(); }, kTimeout));
  return status;
}

bool TrafficThread::IsReady() const {
  return std::ranges::all_of(hosts_, [](const auto& host) { return !host || host->IsReady(); });
}

RunRecord TrafficThread::FinishRecord() {
  RunRecord record = generator_.FinishRecord();
  record.resources = std::move(resources_);
  CounterMap socket_drops;
  CounterMap host_drops;
  for (const auto& host : hosts_) {
    if (host) host->AddDropCounters(socket_drops, host_drops);
  }
  if (vm_network_ != nullptr) vm_network_->AddDropCounters(socket_drops);
  server_queue_->AddDropCounters(socket_drops);
  record.AddGatewayCounters("host", host_drops);
  for (const auto& [reason, count] : socket_drops) {
    if (count == 0) continue;
    record.harness_problems.push_back(
        fmt::format("generator {} dropped {} datagrams: {}", config_.id, count, reason));
  }
  for (std::string& problem : record.harness_problems) {
    problem += "; " + stall_monitor_.DescribeLongestIteration();
  }
  return record;
}

absl::Status TrafficThread::AddSimulatedHosts() {
  for (const uint32_t index : config_.hosts) {
    ASSIGN_OR_RETURN(io::UdpSocket socket, io::UdpSocket::Open({context_.fabric.host_address}));
    hosts_[index] = std::make_unique<SimulatedHost>(context_, index, std::move(socket));
    RETURN_IF_ERROR(hosts_[index]->StartAgent());
  }
  return absl::OkStatus();
}

absl::Status TrafficThread::ConnectVmNetwork(const VmNetwork& network) {
  vm_network_ = &network;
  return loop_->AddInput(core_id_, network.GetDescriptor(), [this] {
    return vm_network_->ReadPackets([this](uint32_t vm, Bytes packet) {
      generator_.ReceiveAtVm(context_.ToRunTime(os::ReadClock()), vm, packet);
    });
  });
}

absl::Status TrafficThread::ConnectServerQueue(io::TunDevice& queue) {
  server_queue_ = &queue;
  return loop_->AddInput(core_id_, queue.GetDescriptor(),
                         [this] { return ReadBatches([this] { return ReadServerQueue(); }); });
}

InputState TrafficThread::ReadServerQueue() {
  const absl::StatusOr<io::PacketBatch> batch = server_queue_->ReadPackets();
  if (!batch.ok()) {
    loop_->RemoveInput(server_queue_->GetDescriptor());  // The cluster has been destroyed.
    return InputState::kDrained;
  }
  for (const Bytes packet : batch->packets)
    generator_.ReceiveAtServer(context_.ToRunTime(os::ReadClock()), packet);
  return batch->input_state;
}

void TrafficThread::ExchangeArrivals() {
  for (size_t index = 0; index < group_.size(); ++index) {
    std::vector<ServerArrival>& arrivals = outgoing_arrivals_[index];
    TrafficThread& recipient = *group_[index];
    if (arrivals.empty()) continue;
    // Waiting for a thread that was preempted would delay this thread's probes.
    if (const std::unique_lock lock(recipient.incoming_mutex_, std::try_to_lock); lock) {
      recipient.incoming_arrivals_.insert(recipient.incoming_arrivals_.end(), arrivals.begin(),
                                          arrivals.end());
      arrivals.clear();
    }
  }
  if (const std::unique_lock lock(incoming_mutex_, std::try_to_lock); lock) {
    accepted_arrivals_.swap(incoming_arrivals_);
  }
  for (const ServerArrival& arrival : accepted_arrivals_) generator_.AcceptArrival(arrival);
  accepted_arrivals_.clear();
}

Time TrafficThread::Poll(Time now, InputState /*input_state*/) {
  const double host_seconds = ToSeconds(context_.stopwatch.TakeElapsedTime());
  if (now < context_.run_start) return context_.run_start;
  const Micros run_time = context_.ToRunTime(now);
  const size_t second = std::min<size_t>(run_time / 1s, resources_.size() - 1);
  resources_[second].cpu_seconds[ToNumber(Role::kHost)] += host_seconds;
  stall_monitor_.RecordIteration(run_time);
  ExchangeArrivals();
  const Micros next_time = generator_.RunTimers(context_.ToRunTime(os::ReadClock()));
  server_queue_->FlushPackets();
  return context_.run_start + std::min(next_time, context_.ToRunTime(now + kMaxPollInterval));
}

bool TrafficThread::IsHostRunning(uint32_t vm) const {
  return vm_network_ != nullptr || hosts_[config_.population.vms[vm].host]->IsRunning();
}

void TrafficThread::SendFromVm(uint32_t vm, Bytes packet) {
  if (vm_network_ != nullptr) return vm_network_->SendPacket(vm, packet);
  hosts_[config_.population.vms[vm].host]->SendFromVm(vm, packet);
}

void TrafficThread::SendFromServer(Bytes packet) {
  server_queue_->WritePacket(packet);
  loop_->RequestPoll(core_id_);
}

void TrafficThread::ForwardArrival(const ServerArrival& arrival) {
  const size_t index = arrival.fields.tag.generator - group_.front()->config_.id;
  if (index < group_.size()) {
    outgoing_arrivals_[index].push_back(arrival);
  } else {
    generator_.AcceptArrival(arrival);  // Counts the packet of another part as misdelivered.
  }
}

}  // namespace shardnat::load
