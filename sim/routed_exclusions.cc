#include "sim/routed_exclusions.h"

#include "sim/frames.h"
#include "tunnel/datagram.h"

namespace shardnat::sim {

RoutedExclusions::RoutedExclusions(World& world, Network& network, Cluster& cluster,
                                   Traffic& traffic)
    : world_(world), cluster_(cluster), traffic_(traffic) {
  network.SetArrivalObserver(std::bind_front(&RoutedExclusions::ObserveArrival, this));
}

void RoutedExclusions::ObserveArrival(Node node, MutableBytes datagram, Duration delay) {
  const Bytes packet = GetTunneledPacket(datagram);
  if (packet.empty()) return;
  const packet::PacketView view = packet::ParsePacket(packet);
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram).value();
  const std::optional<PacketId> id = FindPacketTag(view);
  if (!id) return;
  const SentPacket& sent = traffic_.packets().at(*id);
  // The tunnel has no link state and the nodes share no clock, so nothing measures the time on the
  // network, or a pause of the sender between its clock reading and its send. A packet's age counts
  // only its time in the nodes' queues and sockets.
  cluster_.transit_checker().ExcuseDelay(*id, delay);
  ExcuseDuplicate(sent, node, datagram);
  if (!kAllShards.Includes(node) || sent.sender != Side::kVm ||
      sent.flow->key.protocol != packet::Protocol::kUdp) {
    return;
  }
  ExcuseCopyOfRefusedDatagram(sent, hop);
  ExcuseRevivalOnBuddy(sent, node, hop.slice);
}

// Without link state, no node can tell the network's duplicate from a packet of its own.
void RoutedExclusions::ExcuseDuplicate(const SentPacket& sent, Node node, Bytes datagram) {
  if (arrived_datagrams_.insert(ToString(node).append(AsStringView(datagram))).second) return;
  cluster_.transit_checker().ExcuseDuplicate(sent.id);
  if (sent.can_open_session) excess_refusals_.push_back(sent.flow->key);
}

// A defect: the fast path does not know the fingerprints of refused packets. If a later datagram
// has opened the flow's session, it translates the copy of one that was counted as refused.
void RoutedExclusions::ExcuseCopyOfRefusedDatagram(const SentPacket& sent,
                                                   const tunnel::HopHeader& hop) {
  if ((hop.flags & tunnel::HopHeader::kCopyFlag) != 0) excess_refusals_.push_back(sent.flow->key);
}

// A defect: between its last activity report and the Delete, a buddy translates for a session that
// the owner expires. The datagram leaves with the old endpoint, and its replies are dropped.
void RoutedExclusions::ExcuseRevivalOnBuddy(const SentPacket& sent, Node shard, SliceId slice) {
  if (!sent.flow->public_endpoint || world_.now() < sent.flow->expiry_time) return;
  const auto replica = cluster_.GetReplicaStatus(shard, slice);
  if (replica && replica->role == replication::Role::kBuddy) traffic_.AbandonFlow(*sent.flow);
}

}  // namespace shardnat::sim
