#include "load/deployment/link_relay.h"

#include <fcntl.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

#include "base/status.h"
#include "io/network_interface.h"
#include "load/driver/thread_priority.h"
#include "os/clock.h"
#include "os/file.h"
#include "os/network_namespace.h"
#include "os/system_error.h"
#include "packet/ip_header.h"

namespace shardnat::load {
namespace {

constexpr int kQueuePacketCount = 16'384;
constexpr int kMaxReadCount = 64;

}  // namespace

absl::StatusOr<std::unique_ptr<LinkRelay>> LinkRelay::Start(const cluster::LocalCluster& cluster,
                                                            std::vector<cluster::Link> links,
                                                            const LinkImpairment& impairment,
                                                            RandomStream random) {
  ASSIGN_OR_RETURN(const cluster::Manifest manifest, cluster.GetManifest());
  ASSIGN_OR_RETURN(std::unique_ptr<io::EventLoop> loop, io::EventLoop::Create());
  std::unique_ptr<LinkRelay> relay(new LinkRelay(cluster, impairment, random, std::move(loop)));
  for (const cluster::Machine& machine : manifest.machines)
    relay->interface_indexes_[machine.GetUnderlayNumber()] =
        manifest.GetSwitchInterfaceIndex(machine);
  RETURN_IF_ERROR(os::RunInNetworkNamespace(manifest.GetOperatorNamespace(), [&] {
    ASSIGN_OR_RETURN(const uint32_t device_index, relay->OpenDevice());
    for (cluster::Link& link : links) link.relay_interface_index = device_index;
    return absl::OkStatus();
  }));
  RETURN_IF_ERROR(relay->loop_->AddInput(relay->loop_->AddCore(*relay), relay->device_.Get(),
                                         [reader = relay.get()] { return reader->ReadDevice(); }));
  relay->thread_ = std::thread([loop = relay->loop_.get()] {
    RaiseThreadPriority();
    loop->Run();
  });
  ASSIGN_OR_RETURN(relay->cut_, cluster.CutLinks(links));
  return relay;
}

LinkRelay::LinkRelay(cluster::LocalCluster cluster, const LinkImpairment& impairment,
                     RandomStream random, std::unique_ptr<io::EventLoop> loop)
    : cluster_(std::move(cluster)),
      impairment_(impairment),
      delay_line_(random),
      loop_(std::move(loop)) {}

LinkRelay::~LinkRelay() {
  RestoreLinks().IgnoreError();  // The cluster may have been destroyed.
  loop_->Stop();
  if (thread_.joinable()) thread_.join();
}

absl::Status LinkRelay::RestoreLinks() {
  constexpr Duration kQueueingAllowance = 50ms;
  if (cut_ == cluster::kNoCut) return absl::OkStatus();
  RETURN_IF_ERROR(cluster_.RestoreLinks(std::exchange(cut_, cluster::kNoCut)));
  std::this_thread::sleep_for(impairment_.delay + impairment_.jitter + kQueueingAllowance);
  return absl::OkStatus();
}

absl::StatusOr<uint32_t> LinkRelay::OpenDevice() {
  output_socket_ = os::FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  RETURN_IF_ERROR(os::CheckSystemCall(output_socket_.Get(), "cannot open a packet socket"));
  ASSIGN_OR_RETURN(device_, os::OpenFile("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ifreq request{};
  std::string_view("relay%d").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  RETURN_IF_ERROR(
      os::CheckSystemCall(ioctl(device_.Get(), TUNSETIFF, &request), "cannot create a TAP device"));
  ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(request.ifr_name));
  RETURN_IF_ERROR(interface.SetTransmitQueueLength(kQueuePacketCount));
  RETURN_IF_ERROR(interface.SetMtu(packet::ipv4::kMaxPacketSize - ETH_HLEN));
  RETURN_IF_ERROR(interface.SetLinkUp());
  return interface.GetIndex();
}

InputState LinkRelay::ReadDevice() {
  std::array<uint8_t, packet::ipv4::kMaxPacketSize> frame;
  for (int count = 0; count < kMaxReadCount; ++count) {
    const ssize_t size = read(device_.Get(), frame.data(), frame.size());
    if (size < ETH_HLEN) return InputState::kDrained;
    delay_line_.PushPacket(os::ReadClock(), impairment_, {frame.begin(), frame.begin() + size});
  }
  return InputState::kBacklogged;
}

Time LinkRelay::Poll(Time now, InputState /*input_state*/) {
  while (const std::optional<std::vector<uint8_t>> frame = delay_line_.PopDuePacket(now)) {
    const uint32_t port_number = Load16(frame->data() + ETH_ALEN - sizeof(uint16_t));
    const sockaddr_ll port{.sll_family = AF_PACKET,
                           .sll_ifindex = static_cast<int>(interface_indexes_[port_number])};
    sendto(output_socket_.Get(), frame->data(), frame->size(), 0,
           reinterpret_cast<const sockaddr*>(&port), sizeof(port));
  }
  return delay_line_.GetNextDueTime();
}

}  // namespace shardnat::load
