#include "load/driver/traffic_thread.h"

#include <pthread.h>

#include "base/status.h"
#include "load/driver/thread_priority.h"
#include "packet/ip_header.h"

namespace shardnat::load {
namespace {

// Captured packets and those from other threads wait at most this long.
constexpr Duration kMaxPollInterval = 1ms;
// A thread with more than this multiple of the mean arrival rate delegates its servers' output.
constexpr double kMaxLoadRatio = 1.25;

// Of a server's packet. It selects the packet's path, so that a flow's packets stay in order.
uint16_t GetPublicPort(Bytes packet) {
  return Load16(&packet[kIpHeaderSize + packet::kDestinationPortOffset]);
}

template <typename Element>
void MoveElements(std::vector<Element>& source, std::vector<Element>& destination) {
  destination.insert(destination.end(), source.begin(), source.end());
  source.clear();
}

}  // namespace

absl::StatusOr<std::unique_ptr<TrafficThread>> TrafficThread::Create(GeneratorConfig config,
                                                                     const FabricAccess& fabric,
                                                                     uint64_t first_vm_id,
                                                                     const Group& group,
                                                                     const Devices& devices) {
  ASSIGN_OR_RETURN(std::unique_ptr<io::EventLoop> loop, io::EventLoop::Create());
  std::unique_ptr<TrafficThread> thread(
      new TrafficThread(std::move(config), fabric, first_vm_id, group, std::move(loop)));
  thread->context_.capture = devices.capture;
  ASSIGN_OR_RETURN(thread->context_.injector, FrameInjector::Open(fabric.underlay));
  RETURN_IF_ERROR(devices.vm_network != nullptr ? thread->ConnectVmNetwork(*devices.vm_network)
                                                : thread->AddSimulatedHosts());
  RETURN_IF_ERROR(thread->ConnectServerQueue(devices.server_queue));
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
  outgoing_traffic_.resize(group_.size());
  double total_rate = 0;
  for (const auto& thread : group_) total_rate += thread->GetArrivalRate();
  delegates_server_output_ =
      GetArrivalRate() > kMaxLoadRatio * total_rate / static_cast<double>(group_.size());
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

absl::Status TrafficThread::TakeCpu(int cpu) {
  // At this rate the thread would wake for a new flow in every poll interval anyway.
  polls_continuously_ = GetArrivalRate() * ToSeconds(kMaxPollInterval) >= 1;
  return os::PinThreadToCpu(cpu);
}

bool TrafficThread::CheckReadiness() {
  std::erase_if(unready_hosts_, [](const SimulatedHost* host) { return host->IsReady(); });
  return unready_hosts_.empty();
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
  context_.injector->AddDropCounters(socket_drops);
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
    const uint16_t port = socket.GetLocalEndpoint().port;
    hosts_[index] = std::make_unique<SimulatedHost>(context_, index, std::move(socket));
    hosts_by_port_[port] = unready_hosts_.emplace_back(hosts_[index].get());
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

void TrafficThread::ReceiveCapturedPacket(Time arrival_time, Bytes packet) {
  if (packet::ipv4::GetDestinationAddress(packet) != context_.fabric.host_address) {
    // As for any IP stack, what follows the packet in its frame is padding.
    const size_t size = std::min<size_t>(packet.size(), packet::ipv4::GetTotalSize(packet));
    return generator_.ReceiveAtServer(context_.ToRunTime(arrival_time), packet.first(size));
  }
  const uint8_t* udp_header = &packet[kIpHeaderSize];
  const Endpoint source{{Load32(&packet[packet::ipv4::kSourceOffset])},
                        Load16(udp_header + packet::kSourcePortOffset)};
  hosts_by_port_.at(Load16(udp_header + packet::kDestinationPortOffset))
      ->ReceiveCapturedDatagram(arrival_time, source,
                                packet.subspan(GetHeaderSize(/*is_udp=*/true)));
}

void TrafficThread::TransmitServerPacket(Bytes packet) {
  const RouterPort* router =
      context_.fabric.underlay.border_routes->SelectRouter(GetPublicPort(packet));
  if (router == nullptr) return server_queue_->WritePacket(packet);
  context_.injector->AddPacket(*router, packet);
}

double TrafficThread::GetArrivalRate() const {
  double rate = 0;
  for (const uint32_t host : config_.hosts)
    rate += config_.population.hosts[host].arrival_rate_per_s;
  return rate;
}

void TrafficThread::ExchangeServerTraffic() {
  for (size_t index = 0; index < group_.size(); ++index) {
    ServerTraffic& traffic = outgoing_traffic_[index];
    TrafficThread& recipient = *group_[index];
    if (traffic.arrivals.empty() && traffic.packets.empty()) continue;
    // Waiting for a thread that was preempted would delay this thread's probes.
    if (const std::unique_lock lock(recipient.incoming_mutex_, std::try_to_lock); lock) {
      MoveElements(traffic.arrivals, recipient.incoming_traffic_.arrivals);
      MoveElements(traffic.packets, recipient.incoming_traffic_.packets);
    }
  }
  if (const std::unique_lock lock(incoming_mutex_, std::try_to_lock); lock) {
    std::swap(accepted_traffic_, incoming_traffic_);
  }
  for (const ServerArrival& arrival : accepted_traffic_.arrivals) generator_.AcceptArrival(arrival);
  for (Bytes packets = accepted_traffic_.packets; !packets.empty();) {
    const size_t size = packet::ipv4::GetTotalSize(packets);
    TransmitServerPacket(packets.first(size));
    packets = packets.subspan(size);
  }
  accepted_traffic_.arrivals.clear();
  accepted_traffic_.packets.clear();
}

Time TrafficThread::Poll(Time now, InputState /*input_state*/) {
  Time deadline = now + kMaxPollInterval;
  if (context_.capture != nullptr &&
      context_.capture->ReadPackets(config_.id, [this](Time arrival_time, Bytes packet) {
        ReceiveCapturedPacket(arrival_time, packet);
      }) != InputState::kDrained) {
    deadline = now;
  }
  const double host_seconds = ToSeconds(context_.stopwatch.TakeElapsedTime());
  if (now < context_.run_start) return std::min(deadline, context_.run_start);
  const Micros run_time = context_.ToRunTime(now);
  const size_t second = std::min<size_t>(run_time / 1s, resources_.size() - 1);
  resources_[second].cpu_seconds[ToNumber(Role::kHost)] += host_seconds;
  stall_monitor_.RecordIteration(run_time);
  ExchangeServerTraffic();
  const Micros next_time = generator_.RunTimers(context_.ToRunTime(os::ReadClock()));
  server_queue_->FlushPackets();
  context_.injector->FlushFrames();
  if (polls_continuously_) return now;
  return context_.run_start + std::min(next_time, context_.ToRunTime(deadline));
}

void TrafficThread::SendFromVm(uint32_t vm, Bytes packet) {
  if (vm_network_ != nullptr) return vm_network_->SendPacket(vm, packet);
  hosts_[config_.population.vms[vm].host]->SendFromVm(vm, packet);
}

void TrafficThread::SendFromServer(Bytes packet) {
  if (delegates_server_output_) {
    std::vector<uint8_t>& packets =
        outgoing_traffic_[GetPublicPort(packet) % group_.size()].packets;
    packets.insert(packets.end(), packet.begin(), packet.end());
    return;
  }
  TransmitServerPacket(packet);
  loop_->RequestPoll(core_id_);
}

void TrafficThread::ForwardArrival(const ServerArrival& arrival) {
  const size_t index = arrival.fields.tag.generator - group_.front()->config_.id;
  if (index < group_.size()) {
    outgoing_traffic_[index].arrivals.push_back(arrival);
  } else {
    generator_.AcceptArrival(arrival);  // Counts the packet of another part as misdelivered.
  }
}

}  // namespace shardnat::load
