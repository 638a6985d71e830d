#include "xdp/packet_port.h"

#include <algorithm>

namespace shardnat::xdp {

absl::StatusOr<io::PacketBatch> PacketPort::ReadPackets() {
  const std::span<const MutableBytes> packets = port_.ReadPackets();
  packets_.assign(packets.begin(), packets.end());
  return io::PacketBatch{packets_, port_.GetInputState()};
}

void PacketPort::WritePacket(Bytes packet) {
  if (!port_.CanSend(packet.size())) return kernel_sink_.WritePacket(packet);
  const MutableBytes frame = port_.AppendPacket(packet.size());
  std::copy_n(packet.begin(), frame.size(), frame.begin());
}

}  // namespace shardnat::xdp
