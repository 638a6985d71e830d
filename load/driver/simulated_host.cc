#include "load/driver/simulated_host.h"

#include <algorithm>

#include "base/status.h"
#include "tunnel/datagram.h"

namespace shardnat::load {
namespace {

// Stands for the agent's queue and socket.
constexpr size_t kMaxQueuedInputCount = 16'384;

}  // namespace

SimulatedHost::SimulatedHost(HostContext& context, uint32_t index, io::UdpSocket socket)
    : context_(context),
      index_(index),
      socket_(std::move(socket)),
      core_id_(context.loop.AddCore(*this)),
      data_path_(tables_, context.fabric.link.replay_ring_bytes, *this, *this,
                 std::bind_front(&SimulatedHost::HandleEvent, this)),
      delay_line_(
          RandomStream(context.config.seed).DeriveStream("host_links").DeriveStream(index)) {
  const Population& population = context.config.population;
  for (const uint32_t vm_index : population.hosts[index].vms) {
    const Vm& vm = population.vms[vm_index];
    attachments_.push_back(
        tunnel::IssueToken(context.fabric.cluster_keys.back(),
                           {VmId{context.first_vm_id + vm_index}, GetTenantId(vm.tenant),
                            vm.address, HostId{kFirstSimulatedId + index}},
                           socket_.GetLocalEndpoint()));
  }
}

bool SimulatedHost::IsReady() const {
  if (agent_ == nullptr) return false;
  const host::HostStatus status = agent_->GetStatus();
  // On a jittery network, one of many paths can stay degraded for minutes.
  return status.is_ready && std::ranges::count(status.links.links, wire::LinkState::kDown,
                                               &wire::LinkStatus::state) == 0;
}

void SimulatedHost::AddDropCounters(CounterMap& socket_drops, CounterMap& agent_drops) const {
  socket_.AddDropCounters(socket_drops);
  if (agent_ != nullptr) AddCounters(agent_->GetStatus().drops, agent_drops);
}

absl::Status SimulatedHost::StartAgent() {
  const FabricAccess& fabric = context_.fabric;
  const HostId id{kFirstSimulatedId + index_};
  const host::HostConfig config{
      .id = id,
      .routers = fabric.routers,
      .host_keys = wire::DeriveNodeKeys(fabric.cluster_keys, wire::PeerKind::kHost, ToNumber(id)),
      .link = fabric.link,
      .map_delay = context_.config.workload.topology.map_propagation};
  RETURN_IF_ERROR(host::ValidateHostConfig(config));
  DatagramSender& sender = *this;
  host::VmPacketSink& vm_sink = *this;
  agent_ = std::make_unique<host::HostAgent>(
      config,
      host::HostEnvironment{.listen = socket_.GetLocalEndpoint(),
                            .saved_map = saved_map_,
                            .report_map = [this](const auto& map) { saved_map_ = map; }},
      Random::CreateFromEntropy(), tables_, data_path_, sender, context_.events, vm_sink);
  for (const tunnel::AttachmentToken& token : attachments_)
    RETURN_IF_ERROR(agent_->AttachVm(token));
  context_.loop.RequestPoll(core_id_);
  is_paused_ = false;
  agent_deadline_ = Time::min();
  if (std::exchange(is_reading_, true)) return absl::OkStatus();
  if (context_.capture != nullptr) {
    context_.capture->AddHostPort(socket_.GetLocalEndpoint().port, context_.config.id);
  }
  return context_.loop.AddInput(core_id_, socket_.GetDescriptor(),
                                [this] { return ReadBatches([this] { return ReadSocket(); }); });
}

absl::Status SimulatedHost::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  context_.loop.RequestPoll(core_id_);
  return absl::OkStatus();
}

void SimulatedHost::AddLinkFault(size_t fault_id, const HostLinkFault& fault) {
  const auto busiest = std::max_element(
      sent_byte_counts_.begin(), sent_byte_counts_.end(),
      [](const auto& left, const auto& right) { return left.second < right.second; });
  ActiveFault& active = link_faults_[fault_id] = {fault};
  if (fault.routers.empty() && busiest != sent_byte_counts_.end()) {
    active.routers.insert(busiest->first);
  }
  for (const wire::RouterAddress& router : context_.fabric.routers) {
    if (std::ranges::count(fault.routers, ToNumber(router.id)) != 0) {
      active.routers.insert(GetWorkerEndpoint(router.endpoint, 0, SocketIndex::kSecondary));
    }
  }
}

bool SimulatedHost::ActiveFault::AppliesTo(bool is_outbound, Endpoint peer) const {
  if (is_outbound) return fault.is_outbound && routers.contains(peer);
  return fault.is_inbound && (fault.has_all_shards || routers.contains(peer) ||
                              fault.shard_addresses.contains(peer.address));
}

void SimulatedHost::SendFromVm(uint32_t vm, Bytes packet) {
  const HostStopwatch::Scope scope(context_.stopwatch, true);
  data_path_.ForwardVmPacket(scope.GetTime(), VmId{context_.first_vm_id + vm}, packet);
  context_.loop.RequestPoll(core_id_);
}

void SimulatedHost::ReceiveCapturedDatagram(Time arrival_time, Endpoint source, Bytes bytes) {
  const HostStopwatch::Scope scope(context_.stopwatch, true);
  context_.captured_datagram.assign(bytes.begin(), bytes.end());
  const Datagram datagram{.source = source,
                          .bytes = context_.captured_datagram,
                          .wait_time = scope.GetTime() - arrival_time};
  Receive(scope.GetTime(), {&datagram, 1});
  context_.loop.RequestPoll(core_id_);
}

void SimulatedHost::Receive(Time now, std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    if (IsHeldMapChunk(now, datagram.bytes)) continue;
    if (link_faults_.empty()) {
      ReceiveDatagram(now, datagram);
    } else {
      ImpairDatagram(now, false, datagram.source, datagram.bytes);
    }
  }
}

bool SimulatedHost::IsHeldMapChunk(Time now, Bytes datagram) const {
  if (now >= map_hold_end_) return false;
  const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(datagram);
  return header && header->hop.type == tunnel::Type::kShardMessage &&
         header->stamp.message_type == tunnel::MessageType::kMapChunk;
}

Time SimulatedHost::Poll(Time /*now*/, InputState input_state) {
  const HostStopwatch::Scope scope(context_.stopwatch, true);
  const Time now = scope.GetTime();
  ReleaseDelayedDatagrams(now);
  data_path_.Flush();
  if (agent_ == nullptr || is_paused_) return delay_line_.GetNextDueTime();
  for (QueuedInput& input : std::exchange(queued_inputs_, {})) {
    if (input.event) {
      agent_->HandleEvent(now, *input.event, input.bytes);
    } else {
      const Datagram datagram{.bytes = input.bytes,
                              .wait_time = std::max(now - input.arrival_time, Duration{})};
      agent_->Receive(now, {&datagram, 1});
    }
  }
  if (now >= agent_deadline_) agent_deadline_ = agent_->Poll(now, input_state);
  return std::min(agent_deadline_, delay_line_.GetNextDueTime());
}

void SimulatedHost::ReceiveDatagram(Time now, const Datagram& datagram) {
  if (data_path_.ForwardDatagram(now, datagram.source, datagram.bytes, datagram.wait_time) ||
      agent_ == nullptr) {
    return;
  }
  QueueInput(
      {std::nullopt, {datagram.bytes.begin(), datagram.bytes.end()}, now - datagram.wait_time});
}

void SimulatedHost::HandleEvent(const host::AgentEvent& event, Bytes packet) {
  agent_deadline_ = Time::min();
  if (event.kind != host::AgentEvent::Kind::kWakeup)
    QueueInput({event, {packet.begin(), packet.end()}});
}

void SimulatedHost::QueueInput(QueuedInput input) {
  agent_deadline_ = Time::min();
  if (queued_inputs_.size() < kMaxQueuedInputCount) queued_inputs_.push_back(std::move(input));
  context_.loop.RequestPoll(core_id_);
}

void SimulatedHost::Send(std::span<const DatagramTrain> trains) {
  for (const DatagramTrain& train : trains)
    sent_byte_counts_[train.destination] += train.bytes.size();
  if (link_faults_.empty()) return TransmitDatagrams(trains);
  const Time now = os::ReadClock();
  for (const DatagramTrain& train : trains) {
    for (size_t offset = 0; offset < train.bytes.size(); offset += train.segment_size) {
      const size_t size = std::min<size_t>(train.segment_size, train.bytes.size() - offset);
      ImpairDatagram(now, true, train.destination, train.bytes.subspan(offset, size));
    }
  }
}

void SimulatedHost::WritePacket(VmId vm, Bytes packet) {
  const HostStopwatch::Scope scope(context_.stopwatch, false);
  context_.generator.ReceiveAtVm(context_.ToRunTime(scope.GetTime()),
                                 ToNumber(vm) - context_.first_vm_id, packet);
}

void SimulatedHost::TransmitDatagrams(std::span<const DatagramTrain> trains) {
  // The system call runs the XDP programs of the routers and shards.
  const HostStopwatch::Scope scope(context_.stopwatch, false);
  for (const DatagramTrain& train : trains) {
    if (!context_.injector->TryAddDatagrams(socket_.GetLocalEndpoint(), train)) {
      socket_.Send({&train, 1});
    }
  }
  context_.injector->FlushFrames();
}

InputState SimulatedHost::ReadSocket() {
  const HostStopwatch::Scope scope(context_.stopwatch, true);
  const InputState state = context_.receive_batch.ReadSocket(socket_, SocketIndex::kPrimary);
  Receive(os::ReadClock(), context_.receive_batch.GetDatagrams());
  return state;
}

void SimulatedHost::ImpairDatagram(Time now, bool is_outbound, Endpoint peer, Bytes bytes) {
  const LinkImpairment* worst = nullptr;
  for (const auto& [id, active] : link_faults_) {
    const HostLinkFault& fault = active.fault;
    if (active.AppliesTo(is_outbound, peer) &&
        (worst == nullptr || fault.impairment.loss_fraction > worst->loss_fraction)) {
      worst = &fault.impairment;
    }
  }
  delay_line_.PushPacket(now, worst != nullptr ? *worst : LinkImpairment(),
                         {is_outbound, peer, {bytes.begin(), bytes.end()}});
}

void SimulatedHost::ReleaseDelayedDatagrams(Time now) {
  while (std::optional<DelayedDatagram> delayed = delay_line_.PopDuePacket(now)) {
    if (delayed->is_outbound) {
      const DatagramTrain train{.destination = delayed->peer,
                                .segment_size = static_cast<uint16_t>(delayed->bytes.size()),
                                .bytes = delayed->bytes};
      TransmitDatagrams({&train, 1});
    } else {
      const Datagram datagram{.source = delayed->peer, .bytes = delayed->bytes};
      ReceiveDatagram(os::ReadClock(), datagram);
    }
  }
}

}  // namespace shardnat::load
