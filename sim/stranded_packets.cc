#include "sim/stranded_packets.h"

#include "sim/frames.h"
#include "tunnel/datagram.h"

namespace shardnat::sim {

void StrandedPackets::RecordDatagram(const Message& message, bool is_lost) {
  const Bytes packet = GetTunneledPacket(message.datagram);
  const std::optional<PacketId> id =
      packet.empty() ? std::nullopt : FindPacketTag(packet::ParsePacket(packet));
  if (!id) return;
  if (!tunnel::ReadHeader<tunnel::HopHeader>(message.datagram).value().IsCopy()) {
    last_hops_[*id] = {message.to, cluster_.GetWorker(message.to).run_number()};
    if (is_lost) traffic_.RecordStrandedPacket(*id);
  } else if (const auto hop = last_hops_.find(*id);
             hop != last_hops_.end() && HasFailed(hop->second)) {
    traffic_.RecordStrandedPacket(*id);
  }
}

bool StrandedPackets::HasFailed(const Hop& hop) const {
  const auto is_cut = [&](Node peer) { return network_.HasRuleBetween(hop.to, peer); };
  return !cluster_.IsResponsive(hop.to) ||
         cluster_.GetWorker(hop.to).run_number() != hop.run_number ||
         std::ranges::any_of(cluster_.GetNodes(), is_cut);
}

}  // namespace shardnat::sim
