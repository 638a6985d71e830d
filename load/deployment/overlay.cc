#include "load/deployment/overlay.h"

#include <bpf/bpf.h>
#include <linux/if_ether.h>
#include <poll.h>

#include "base/status.h"
#include "cluster/network_commands.h"
#include "cluster/switch_table.h"
#include "load/workload/population.h"
#include "os/clock.h"
#include "os/network_namespace.h"
#include "os/scheduling.h"
#include "os/system_error.h"
#include "packet/ip_header.h"

namespace shardnat::bpf {
Bytes GetTrunkProgram();  // See CMakeLists.txt.
}  // namespace shardnat::bpf

namespace shardnat::load {
namespace {

using cluster::MachineKind;

constexpr size_t kMaxOverlayDatagramSize = 56'000;
constexpr uint32_t kTrunkQueueBytes = 64 << 20;
constexpr size_t kMaxFlushFrameCount = 8192;
// A longer queue would only deliver packets that have expired.
constexpr int kOverlayBufferBytes = 4 << 20;
constexpr int kStopPollMs = 100;
constexpr Duration kRouterMaskRepeatInterval = 100ms;
// Where a frame's destination address has the number of its machine.
constexpr size_t kMachineNumberOffset = ETH_ALEN - sizeof(uint16_t);

// The overlay's threads stand for a NIC and its interrupts, which do not wait for a busy worker.
void PreemptNodes() { os::SetThreadRealtimePriority(1).IgnoreError(); }

}  // namespace

std::string GetGuestName(size_t part_index) { return fmt::format("load-{}", part_index); }

std::optional<size_t> FindPartOfMachine(const Layout& layout, const cluster::Machine& machine) {
  switch (machine.kind) {
    case MachineKind::kShard:
      return layout.FindPart({Role::kShard, machine.index});
    case MachineKind::kRouter:
      return layout.FindPart({Role::kRouter, machine.index});
    case MachineKind::kEtcd:
      return layout.FindPart({Role::kControlPlane, machine.index});
    case MachineKind::kGuest:
      return machine.index;
    case MachineKind::kBorder:
      return 0;
    default:
      return std::nullopt;
  }
}

absl::StatusOr<std::unique_ptr<Overlay>> Overlay::Start(const Layout& layout, size_t part_index,
                                                        const cluster::Manifest& manifest,
                                                        const LocalUnderlay& underlay,
                                                        BorderRoutes& border_routes) {
  std::unique_ptr<Overlay> overlay(new Overlay(layout, part_index, border_routes));
  RETURN_IF_ERROR(overlay->BuildRoutes(manifest));
  RETURN_IF_ERROR(overlay->CreateTrunk(manifest));
  ASSIGN_OR_RETURN(
      overlay->output_,
      io::UdpSocket::Open({layout.parts[part_index].endpoint.address}, kOverlayBufferBytes));
  const int allows_fragments = IP_PMTUDISC_DONT;
  setsockopt(overlay->output_->GetDescriptor(), IPPROTO_IP, IP_MTU_DISCOVER, &allows_fragments,
             sizeof(allows_fragments));
  for (uint16_t index = 0; index < kOverlayReceiverCount; ++index)
    RETURN_IF_ERROR(overlay->StartReceiver(index, underlay));
  overlay->threads_.emplace_back(std::bind_front(&Overlay::SendUntilStopped, overlay.get()));
  return overlay;
}

CounterMap Overlay::GetDropCounters() {
  CounterMap drops = {{"queued frames", tunnel::LoadShared(*queue_drop_count_)},
                      {"injected frames", injection_drop_count_}};
  for (size_t part = 0; part < peers_.size(); ++part) {
    const uint32_t sent_count = peers_[part].max_sequence;
    drops[fmt::format("datagrams from part {}", part)] =
        sent_count - std::min<uint32_t>(sent_count, peers_[part].received_count);
  }
  return drops;
}

void Overlay::SetStalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  is_stalled_.notify_all();
}

absl::Status Overlay::BuildRoutes(const cluster::Manifest& manifest) {
  machine_routes_.resize(cluster::kSwitchPortCount);
  for (const cluster::Machine& machine : manifest.machines) {
    const std::optional<size_t> part = FindPartOfMachine(layout_, machine);
    if (!part) continue;
    const Route route{*part, static_cast<uint16_t>(machine.GetUnderlayNumber())};
    machine_routes_.at(route.machine_number) = route;
    if (machine.kind == MachineKind::kBorder) border_number_ = route.machine_number;
    if (machine.kind == MachineKind::kGuest && layout_.parts[*part].thread_count > 0)
      server_routes_.push_back(route);
  }
  first_server_prefix_ = GetServerPrefix(0, server_routes_.size());
  return absl::OkStatus();
}

absl::Status Overlay::CreateTrunk(const cluster::Manifest& manifest) {
  const std::filesystem::path switch_namespace = manifest.GetOperatorNamespace();
  RETURN_IF_ERROR(cluster::RunIpCommands(
      switch_namespace,
      fmt::format("link add trunk index {0} mtu {1} numtxqueues {2} numrxqueues {2} arp off up "
                  "type veth peer name trunk-end mtu {1} numtxqueues {2} numrxqueues {2}\n"
                  "link set trunk-end arp off up\n",
                  cluster::kTrunkInterfaceIndex, manifest.options.underlay_mtu,
                  bpf::GetPossibleCpuCount())));
  ASSIGN_OR_RETURN(queue_, bpf::WorkerQueue::Create(kTrunkQueueBytes));
  ASSIGN_OR_RETURN(program_, bpf::Object::Open(bpf::GetTrunkProgram()));
  program_->SetEntryCount("queues", 1);
  program_->SetInnerMapTemplate("queues", queue_->GetDescriptor());
  RETURN_IF_ERROR(program_->Load());
  const int index = 0;
  const int descriptor = queue_->GetDescriptor();
  RETURN_IF_ERROR(os::CheckSystemCall(
      bpf_map_update_elem(program_->GetMapDescriptor("queues"), &index, &descriptor, BPF_ANY),
      "cannot register the queue of the trunk"));
  ASSIGN_OR_RETURN(const auto drop_counts, program_->MapArray<uint64_t>("drop_count"));
  queue_drop_count_ = drop_counts.data();
  return os::RunInNetworkNamespace(switch_namespace,
                                   [&] { return program_->AttachTo("trunk-end"); });
}

// The thread that injects a frame also runs the XDP program of its recipient.
absl::Status Overlay::StartReceiver(uint16_t index, const LocalUnderlay& underlay) {
  Endpoint endpoint = layout_.parts[part_index_].endpoint;
  endpoint.port += index;
  ASSIGN_OR_RETURN(io::UdpSocket socket, io::UdpSocket::Open(endpoint, kOverlayBufferBytes));
  ASSIGN_OR_RETURN(std::unique_ptr<FrameInjector> injector, FrameInjector::Open(underlay));
  threads_.emplace_back([this, socket = std::move(socket),
                         injector = std::move(injector)](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "overlay-input");
    PreemptNodes();
    io::ReceiveBatch batch;
    while (!stop.stop_requested()) {
      pollfd event{.fd = socket.GetDescriptor(), .events = POLLIN};
      poll(&event, 1, kStopPollMs);
      is_stalled_.wait(true);
      batch.ReadSocket(socket, SocketIndex::kPrimary);
      for (const Datagram& datagram : batch.GetDatagrams()) ReceiveDatagram(datagram, *injector);
      injector->FlushFrames();
      injection_drop_count_ += injector->TakeDropCount();
    }
  });
  return absl::OkStatus();
}

void Overlay::SendUntilStopped(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "overlay-output");
  PreemptNodes();
  uint64_t sent_mask = 0;
  Time next_mask_time;
  while (!stop.stop_requested()) {
    is_stalled_.wait(true);
    const Time start = os::ReadClock();
    const size_t count = queue_->ReadRecords(
        kMaxFlushFrameCount, [this](const bpf::RecordHeader&, Bytes frame) { AddFrame(frame); });
    const uint64_t mask = border_routes_.GetRouterMask();
    const bool sends_mask =
        part_index_ == 0 && (std::exchange(sent_mask, mask) != mask || start >= next_mask_time);
    if (sends_mask) next_mask_time = start + kRouterMaskRepeatInterval;
    for (size_t part = 0; part < peers_.size(); ++part) {
      if (peers_[part].datagram.size() > sizeof(Header) || sends_mask) SendDatagram(part);
    }
    if (count < kMaxFlushFrameCount)
      std::this_thread::sleep_for(start + layout_.flush_interval - os::ReadClock());
  }
}

Overlay::Route Overlay::SelectRoute(Bytes frame) const {
  if (frame.size() < ETH_HLEN + packet::ipv4::kMinHeaderSize) return {};
  const uint32_t number = Load16(&frame[kMachineNumberOffset]);
  const uint32_t server_index =
      (packet::ipv4::GetDestinationAddress(frame.subspan(ETH_HLEN)).value -
       first_server_prefix_.base.value) /
      first_server_prefix_.GetAddressCount();
  if (number == border_number_ && server_index < server_routes_.size())
    return server_routes_[server_index];
  return number < machine_routes_.size() ? machine_routes_[number] : Route();
}

void Overlay::AddFrame(Bytes frame) {
  const Route route = SelectRoute(frame);
  if (route.part_index >= peers_.size()) return;
  std::vector<uint8_t>& datagram = peers_[route.part_index].datagram;
  if (datagram.size() + sizeof(uint16_t) + frame.size() > kMaxOverlayDatagramSize)
    SendDatagram(route.part_index);
  const size_t offset = datagram.size();
  datagram.resize(offset + sizeof(uint16_t));
  datagram.insert(datagram.end(), frame.begin(), frame.end());
  Store16(&datagram[offset], frame.size());
  Store16(&datagram[offset + sizeof(uint16_t) + kMachineNumberOffset], route.machine_number);
}

// The recipient notices a failed send by the gap in the sequence.
void Overlay::SendDatagram(size_t part_index) {
  Peer& peer = peers_[part_index];
  StoreUnaligned(peer.datagram.data(), Header{static_cast<uint32_t>(part_index_), ++peer.sent_count,
                                              border_routes_.GetRouterMask()});
  DatagramTrain train{.destination = layout_.parts[part_index].endpoint,
                      .segment_size = static_cast<uint16_t>(peer.datagram.size()),
                      .bytes = peer.datagram};
  train.destination.port += part_index_ % kOverlayReceiverCount;
  output_->Send({&train, 1});
  peer.datagram.resize(sizeof(Header));
}

void Overlay::ReceiveDatagram(const Datagram& datagram, FrameInjector& injector) {
  if (datagram.bytes.size() < sizeof(Header)) return;
  const auto header = LoadUnaligned<Header>(datagram.bytes.data());
  if (header.part_index >= peers_.size() ||
      datagram.source.address != layout_.parts[header.part_index].endpoint.address) {
    return;
  }
  Peer& peer = peers_[header.part_index];
  ++peer.received_count;
  if (header.sequence > peer.max_sequence) {
    peer.max_sequence = header.sequence;
    if (header.part_index == 0 && part_index_ != 0)
      border_routes_.SetRouterMask(header.router_mask);
  }
  for (Bytes rest = Bytes(datagram.bytes).subspan(sizeof(Header));
       rest.size() >= sizeof(uint16_t);) {
    const size_t size = Load16(rest.data());
    rest = rest.subspan(sizeof(uint16_t));
    if (size < ETH_HLEN || size > rest.size()) return;
    injector.AddFrame(cluster::GetPortInterfaceIndex(Load16(&rest[kMachineNumberOffset])),
                      {rest.first(size)});
    rest = rest.subspan(size);
  }
}

}  // namespace shardnat::load
