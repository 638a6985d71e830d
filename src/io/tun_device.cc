#include "io/tun_device.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "base/ids.h"
#include "io/network_interface.h"
#include "os/system_error.h"

namespace shardnat::io {
namespace {

using packet::Offload;
using QueueMode = TunDevice::QueueMode;

// The budget of one ReadPackets() call, so that a flooded device cannot starve other inputs.
// It counts segments, of which one read can give thousands.
constexpr int64_t kPacketBudget = 256;

constexpr unsigned kTcpOffloads = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO_ECN;
constexpr unsigned kUdpOffloads = 0x60;  // TUN_F_USO4 and TUN_F_USO6, from Linux 6.2.

// struct virtio_net_hdr, whose kernel header is not valid C++.
struct VirtioHeader {
  static constexpr uint8_t kNeedsChecksum = 1;
  static constexpr uint8_t kGsoNone = 0;
  static constexpr uint8_t kGsoTcp = 1;
  static constexpr uint8_t kGsoUdp = 5;

  uint8_t flags;
  uint8_t gso_type;
  uint16_t header_size;
  uint16_t segment_size;
  uint16_t checksum_start;
  uint16_t checksum_offset;
};

Offload ToOffload(const VirtioHeader& header) {
  Offload::Kind kind = Offload::Kind::kTcp;
  if (header.gso_type == VirtioHeader::kGsoNone) kind = Offload::Kind::kNone;
  if (header.gso_type == VirtioHeader::kGsoUdp) kind = Offload::Kind::kUdp;
  return {.kind = kind,
          .segment_size = header.segment_size,
          .header_size = header.header_size,
          .needs_checksum = (header.flags & VirtioHeader::kNeedsChecksum) != 0,
          .checksum_start = header.checksum_start,
          .checksum_offset = header.checksum_offset};
}

// The coalescer merges only TCP.
VirtioHeader ToVirtioHeader(const Offload& offload) {
  return {.flags = offload.needs_checksum ? VirtioHeader::kNeedsChecksum : uint8_t{0},
          .gso_type =
              offload.kind == Offload::Kind::kTcp ? VirtioHeader::kGsoTcp : VirtioHeader::kGsoNone,
          .header_size = offload.header_size,
          .segment_size = offload.segment_size,
          .checksum_start = offload.checksum_start,
          .checksum_offset = offload.checksum_offset};
}

int EnableOffloads(int descriptor) {
  if (ioctl(descriptor, TUNSETOFFLOAD, kTcpOffloads | kUdpOffloads) == 0) return 0;
  return ioctl(descriptor, TUNSETOFFLOAD, kTcpOffloads);  // Debian 12 has Linux 6.1.
}

absl::StatusOr<os::FileDescriptor> OpenQueue(const std::string& name, QueueMode queue_mode) {
  os::FileDescriptor descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  RETURN_IF_ERROR(os::CheckSystemCall(descriptor.Get(), "cannot open /dev/net/tun"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  if (queue_mode == QueueMode::kMultiple) request.ifr_flags |= IFF_MULTI_QUEUE;
  RETURN_IF_ERROR(os::CheckSystemCall(ioctl(descriptor.Get(), TUNSETIFF, &request),
                                      "cannot open {} as a {}-queue TUN device", name,
                                      queue_mode == QueueMode::kSingle ? "single" : "multi"));
  return descriptor;
}

}  // namespace

std::string_view GetName(TunCounter counter) {
  constexpr std::array kNames = {"device_write_failed", "device_invalid_offload"};
  static_assert(kNames.size() == ToNumber(TunCounter::kCount));
  return kNames[ToNumber(counter)];
}

absl::StatusOr<std::unique_ptr<TunDevice>> TunDevice::Open(const std::string& name,
                                                           QueueMode queue_mode) {
  RETURN_IF_ERROR(ValidateInterfaceName(name));
  ASSIGN_OR_RETURN(os::FileDescriptor descriptor, OpenQueue(name, queue_mode));
  // Any local user could open a persistent device without an owner, while no process holds it.
  RETURN_IF_ERROR(os::CheckSystemCall(ioctl(descriptor.Get(), TUNSETOWNER, uint64_t{geteuid()}),
                                      "cannot set the owner of {}", name));
  // A persistent device keeps the header size that its previous user has set.
  const int header_size = sizeof(VirtioHeader);
  RETURN_IF_ERROR(os::CheckSystemCall(ioctl(descriptor.Get(), TUNSETVNETHDRSZ, &header_size),
                                      "cannot set the virtio header size of {}", name));
  RETURN_IF_ERROR(
      os::CheckSystemCall(EnableOffloads(descriptor.Get()), "cannot enable offloads on {}", name));
  return std::make_unique<TunDevice>(std::move(descriptor));
}

bool TunDevice::IsPersistent() const {
  ifreq request{};
  ioctl(descriptor_.Get(), TUNGETIFF, &request);
  return (request.ifr_flags & IFF_PERSIST) != 0;
}

absl::Status TunDevice::MakePersistent() {
  return os::CheckSystemCall(ioctl(descriptor_.Get(), TUNSETPERSIST, 1),
                             "cannot make a TUN device persistent");
}

absl::StatusOr<PacketBatch> TunDevice::ReadPackets() {
  // Shared by the devices of a thread.
  thread_local std::vector<uint8_t> buffer(sizeof(VirtioHeader) + packet::ipv4::kMaxPacketSize);
  thread_local packet::Segmenter segmenter;
  segmenter.Clear();
  size_t byte_count = 0;
  packet_credit_ = std::min(packet_credit_ + kPacketBudget, kPacketBudget);
  while (packet_credit_ > 0 && byte_count < kReadByteLimit && segmenter.HasRoom()) {
    const ssize_t size = read(descriptor_.Get(), buffer.data(), buffer.size());
    if (size < 0 && errno == EAGAIN)
      return PacketBatch{segmenter.GetPackets(), InputState::kDrained};
    if (size < 0 && errno == EBADFD) return MakeFailedPrecondition("the TUN device was deleted");
    // Any other error concerns one packet, which the kernel has dropped.
    const MutableBytes message(buffer.data(), std::max<ssize_t>(size, 0));
    byte_count += message.size();
    --packet_credit_;
    if (!HandleMessage(message, segmenter)) counters_.Add(TunCounter::kInvalidOffload);
  }
  return PacketBatch{segmenter.GetPackets(), InputState::kBacklogged};
}

bool TunDevice::HandleMessage(MutableBytes message, packet::Segmenter& batch) {
  if (message.size() <= sizeof(VirtioHeader)) return false;
  const MutableBytes bytes = message.subspan(sizeof(VirtioHeader));
  const Offload offload = ToOffload(LoadUnaligned<VirtioHeader>(message.data()));
  packet::CompleteTotalSize(bytes, offload);
  const std::optional<packet::LargePacket> large_packet = ParseLargePacket(bytes, offload);
  if (large_packet) packet_credit_ -= std::max<int64_t>(large_packet->CountSegments(), 1) - 1;
  return batch.AddPacket(bytes, offload);
}

void TunDevice::WritePacket(Bytes packet) {
  coalescer_.AddPacket(packet, std::bind_front(&TunDevice::WriteToKernel, this));
}

void TunDevice::FlushPackets() {
  coalescer_.Flush(std::bind_front(&TunDevice::WriteToKernel, this));
}

void TunDevice::WriteToKernel(Bytes packet, const Offload& offload) {
  VirtioHeader header = ToVirtioHeader(offload);
  const std::array<iovec, 2> vectors = {
      {{&header, sizeof(header)}, {const_cast<uint8_t*>(packet.data()), packet.size()}}};
  if (writev(descriptor_.Get(), vectors.data(), vectors.size()) < 0)
    counters_.Add(TunCounter::kWriteFailed);
}

}  // namespace shardnat::io
