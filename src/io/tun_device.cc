#include "io/tun_device.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include <array>
#include <vector>

#include "base/ids.h"
#include "io/network_interface.h"
#include "io/system_error.h"

namespace shardnat::io {
namespace {

constexpr size_t kMaxPacketBytes = 65'535;
// The budget of one ReadPackets() call, so that a flooded device cannot starve other inputs.
constexpr size_t kMaxReadCount = 64;

}  // namespace

std::string_view GetName(TunCounter counter) {
  constexpr std::array<std::string_view, ToNumber(TunCounter::kCount)> kNames = {
      "device_write_failed"};
  return kNames[ToNumber(counter)];
}

absl::StatusOr<std::unique_ptr<TunDevice>> TunDevice::Open(const std::string& name,
                                                           QueueMode queue_mode) {
  RETURN_IF_ERROR(ValidateInterfaceName(name));
  FileDescriptor descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  RETURN_IF_ERROR(CheckSystemCall(descriptor.Get(), "cannot open /dev/net/tun"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (queue_mode == QueueMode::kMultiple) request.ifr_flags |= IFF_MULTI_QUEUE;
  RETURN_IF_ERROR(CheckSystemCall(ioctl(descriptor.Get(), TUNSETIFF, &request),
                                  "cannot open {} as a {}-queue TUN device", name,
                                  queue_mode == QueueMode::kSingle ? "single" : "multi"));
  return std::make_unique<TunDevice>(std::move(descriptor));
}

bool TunDevice::IsPersistent() const {
  ifreq request{};
  ioctl(descriptor_.Get(), TUNGETIFF, &request);
  return (request.ifr_flags & IFF_PERSIST) != 0;
}

absl::Status TunDevice::MakePersistent() {
  return CheckSystemCall(ioctl(descriptor_.Get(), TUNSETPERSIST, 1),
                         "cannot make a TUN device persistent");
}

absl::StatusOr<PacketBatch> TunDevice::ReadPackets() {
  thread_local std::vector<uint8_t> buffer(4 * kMaxPacketBytes);
  thread_local std::vector<Bytes> packets;
  packets.clear();
  MutableBytes space = buffer;
  while (packets.size() < kMaxReadCount && space.size() >= kMaxPacketBytes) {
    const ssize_t size = read(descriptor_.Get(), space.data(), space.size());
    if (size < 0 && errno == EAGAIN) return PacketBatch{packets, InputState::kDrained};
    RETURN_IF_ERROR(CheckSystemCall(size, "cannot read from the TUN device"));
    packets.emplace_back(space.first(size));
    space = space.subspan(size);
  }
  return PacketBatch{packets, InputState::kBacklogged};
}

void TunDevice::WritePacket(Bytes packet) {
  if (write(descriptor_.Get(), packet.data(), packet.size()) < 0) {
    counters_.Add(TunCounter::kWriteFailed);
  }
}

}  // namespace shardnat::io
