#include "load/deployment/link_relay.h"

#include "base/random.h"
#include "base/status.h"
#include "load/driver/thread_priority.h"
#include "os/clock.h"
#include "os/network_namespace.h"
#include "packet/ip_header.h"

namespace shardnat::load {
namespace {

constexpr int kQueuePacketCount = 16'384;
constexpr size_t kDeviceMtu = 65'535;  // The underlay's own MTU is what limits the nodes.

}  // namespace

absl::StatusOr<std::unique_ptr<LinkRelay>> LinkRelay::Start(std::span<const Link> links,
                                                            const LinkImpairment& impairment,
                                                            RandomStream random) {
  ASSIGN_OR_RETURN(std::unique_ptr<io::EventLoop> loop, io::EventLoop::Create());
  std::unique_ptr<LinkRelay> relay(new LinkRelay(links, impairment, random, std::move(loop)));
  for (const Link& link : links) {
    RETURN_IF_ERROR(relay->OpenDevice(link.source));
    RETURN_IF_ERROR(relay->OpenDevice(link.destination));
  }
  relay->thread_ = std::thread([loop = relay->loop_.get()] {
    RaiseThreadPriority();
    loop->Run();
  });
  for (const Link& link : links) {
    RETURN_IF_ERROR(
        relay->devices_.at(link.source.address).interface.AddRoute({link.destination.address}));
  }
  return relay;
}

LinkRelay::LinkRelay(std::span<const Link> links, const LinkImpairment& impairment,
                     RandomStream random, std::unique_ptr<io::EventLoop> loop)
    : links_(links.begin(), links.end()),
      impairment_(impairment),
      delay_line_(random),
      loop_(std::move(loop)),
      core_id_(loop_->AddCore(*this)) {}

LinkRelay::~LinkRelay() {
  loop_->Stop();
  if (thread_.joinable()) thread_.join();
}

absl::Status LinkRelay::RestoreLinks() {
  constexpr Duration kQueueingAllowance = 50ms;
  for (const Link& link : links_) {
    RETURN_IF_ERROR(
        devices_.at(link.source.address).interface.DeleteRoute({link.destination.address}));
  }
  std::this_thread::sleep_for(impairment_.delay + impairment_.jitter + kQueueingAllowance);
  return absl::OkStatus();
}

absl::Status LinkRelay::OpenDevice(const cluster::Machine& machine) {
  if (devices_.contains(machine.address)) return absl::OkStatus();
  return os::RunInNetworkNamespace(machine.network_namespace, [&] {
    const std::string name =
        fmt::format("relay{:08x}", static_cast<uint32_t>(Random::CreateFromEntropy()()));
    ASSIGN_OR_RETURN(auto queue, io::TunDevice::Open(name, io::TunDevice::QueueMode::kSingle));
    ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(name));
    RETURN_IF_ERROR(interface.SetMtu(kDeviceMtu));
    RETURN_IF_ERROR(interface.SetTransmitQueueLength(kQueuePacketCount));
    RETURN_IF_ERROR(interface.SetAddress(machine.address));
    RETURN_IF_ERROR(interface.SetLinkUp());
    io::TunDevice& device = *queue;
    devices_.emplace(machine.address, Device{std::move(queue), std::move(interface)});
    return loop_->AddInput(core_id_, device.GetDescriptor(),
                           [this, &device] { return ReadDevice(device); });
  });
}

InputState LinkRelay::ReadDevice(io::TunDevice& queue) {
  const absl::StatusOr<io::PacketBatch> batch = queue.ReadPackets();
  if (!batch.ok()) {
    loop_->RemoveInput(queue.GetDescriptor());  // The cluster has been destroyed.
    return InputState::kDrained;
  }
  const Time now = os::ReadClock();
  for (const Bytes packet : batch->packets) {
    if (packet.size() >= packet::ipv4::kMinHeaderSize)
      delay_line_.PushPacket(now, impairment_, {packet.begin(), packet.end()});
  }
  return batch->input_state;
}

Time LinkRelay::Poll(Time now, InputState /*input_state*/) {
  while (const std::optional<std::vector<uint8_t>> packet = delay_line_.PopDuePacket(now)) {
    const auto device = devices_.find(packet::ipv4::GetDestinationAddress(*packet));
    if (device != devices_.end()) device->second.queue->WritePacket(*packet);
  }
  for (auto& [address, device] : devices_) device.queue->FlushPackets();
  return delay_line_.GetNextDueTime();
}

}  // namespace shardnat::load
