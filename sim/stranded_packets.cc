#include "sim/stranded_packets.h"

#include "sim/frames.h"
#include "store/address_queries.h"
#include "tunnel/datagram.h"

namespace shardnat::sim {

void StrandedPackets::RecordDatagram(const Message& message, bool is_lost) {
  const Bytes packet = GetTunneledPacket(message.datagram);
  const std::optional<PacketId> id =
      packet.empty() ? std::nullopt : FindPacketTag(packet::ParsePacket(packet));
  if (!id || *id >= traffic_.packets().size()) return;
  if (!tunnel::ReadHeader<tunnel::HopHeader>(message.datagram).value().IsCopy()) {
    last_hops_[*id] = {message.to, cluster_.GetWorker(message.to).run_number(),
                       cluster_.IsRunning(message.to)};
    if (is_lost) RecordPacket(*id);
  } else if (const auto hop = last_hops_.find(*id);
             hop != last_hops_.end() && HasFailed(hop->second)) {
    RecordPacket(*id);
  }
}

void StrandedPackets::ObserveStore(const store::ClusterState& state) {
  for (const auto& [id, record] : state.slices) {
    Replicas& replicas = replicas_[id];
    replicas.prefixes = ListPrefixes(state, record);
    const store::SliceRecord previous = std::exchange(replicas.record, record);
    if (record.buddy && record.buddy != previous.buddy && record.buddy != previous.owner) {
      replicas.start_time = world_.now();
    }
  }
}

void StrandedPackets::RecordPacket(PacketId id) {
  const std::optional<Endpoint> endpoint = traffic_.packets()[id].flow->public_endpoint;
  const auto slice = std::ranges::find_if(replicas_, [&](const auto& entry) {
    return endpoint && std::ranges::any_of(entry.second.prefixes, [&](Ipv4Prefix prefix) {
             return prefix.Contains(endpoint->address);
           });
  });
  traffic_.RecordStrandedPacket(id, slice != replicas_.end() ? slice->second.start_time : Time());
}

bool StrandedPackets::HasFailed(const Hop& hop) const {
  const auto is_cut = [&](Node peer) { return network_.CanLoseDatagramsBetween(hop.to, peer); };
  return !hop.was_running || !cluster_.IsResponsive(hop.to) ||
         cluster_.GetWorker(hop.to).run_number() != hop.run_number ||
         std::ranges::any_of(cluster_.GetNodes(), is_cut);
}

}  // namespace shardnat::sim
