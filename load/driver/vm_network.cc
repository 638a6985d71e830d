#include "load/driver/vm_network.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <fstream>

#include "base/status.h"
#include "io/network_interface.h"
#include "io/tun_device.h"
#include "os/network_namespace.h"
#include "os/system_error.h"

namespace shardnat::load {
namespace {

// Holds the replay of a whole shard's traffic after a failover.
constexpr int kReceiveBufferBytes = 32 << 20;
constexpr int kMaxReadCount = 256;

}  // namespace

absl::StatusOr<std::unique_ptr<VmNetwork>> VmNetwork::Create(std::span<const uint32_t> vms) {
  std::unique_ptr<VmNetwork> network(new VmNetwork());
  ASSIGN_OR_RETURN(network->namespace_, os::CreateNetworkNamespace());
  const auto create_devices = [&] {
    RETURN_IF_ERROR(network->OpenSocket());
    for (const uint32_t vm : vms) RETURN_IF_ERROR(network->AddDevice(vm));
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(os::RunInNetworkNamespace(network->GetNamespacePath(), create_devices));
  return network;
}

std::string VmNetwork::GetDeviceName(uint32_t vm) { return fmt::format("vm{}", vm); }

std::filesystem::path VmNetwork::GetNamespacePath() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), namespace_.Get());
}

void VmNetwork::SendPacket(uint32_t vm, Bytes packet) const {
  const sockaddr_ll device{.sll_family = AF_PACKET,
                           .sll_protocol = htons(ETH_P_IP),
                           .sll_ifindex = interface_indexes_by_vm_.at(vm)};
  sendto(socket_.Get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&device),
         sizeof(device));
}

InputState VmNetwork::ReadPackets(
    absl::FunctionRef<void(uint32_t vm, Bytes packet)> receive) const {
  std::array<uint8_t, packet::ipv4::kMaxPacketSize> buffer;
  for (int count = 0; count < kMaxReadCount; ++count) {
    sockaddr_ll device{};
    socklen_t device_size = sizeof(device);
    const ssize_t size = recvfrom(socket_.Get(), buffer.data(), buffer.size(), 0,
                                  reinterpret_cast<sockaddr*>(&device), &device_size);
    if (size < 0) return InputState::kDrained;
    receive(vms_by_interface_index_.at(device.sll_ifindex), Bytes(buffer.data(), size));
  }
  return InputState::kBacklogged;
}

void VmNetwork::AddDropCounters(CounterMap& total) const {
  tpacket_stats statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(socket_.Get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  total["vm_socket_receive_buffer_full"] += statistics.tp_drops;
}

absl::Status VmNetwork::OpenSocket() {
  // Otherwise every device sends router solicitations. A kernel without IPv6 lacks the file.
  std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
  socket_ = os::FileDescriptor(
      socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, htons(ETH_P_IP)));
  RETURN_IF_ERROR(os::CheckSystemCall(socket_.Get(), "cannot open a packet socket"));
  return os::CheckSystemCall(setsockopt(socket_.Get(), SOL_SOCKET, SO_RCVBUFFORCE,
                                        &kReceiveBufferBytes, sizeof(kReceiveBufferBytes)),
                             "cannot set the receive buffer of a packet socket");
}

// An agent would give a device that it creates an address, and the kernel would then answer.
absl::Status VmNetwork::AddDevice(uint32_t vm) {
  const std::string name = GetDeviceName(vm);
  ASSIGN_OR_RETURN(const auto device, io::TunDevice::Open(name, io::TunDevice::QueueMode::kSingle));
  ASSIGN_OR_RETURN(io::NetworkInterface interface, io::NetworkInterface::Open(name));
  RETURN_IF_ERROR(interface.SetLinkUp());
  const auto index = static_cast<int>(if_nametoindex(name.c_str()));
  interface_indexes_by_vm_[vm] = index;
  vms_by_interface_index_[index] = vm;
  return device->MakePersistent();
}

}  // namespace shardnat::load
