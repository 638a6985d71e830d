#pragma once

#include <deque>

#include "shard/destination_filter.h"
#include "shard/map_source.h"
#include "shard/packet_output.h"

namespace shardnat::shard {

// Authenticates the datagrams that the fast path leaves to one worker, answers hosts' messages, and
// turns the rest into frames for the slices.
class PacketInput {
 public:
  // The references must outlive the object.
  PacketInput(const ShardConfig& config, const DestinationFilter& filter, VmDirectory& vms,
              MapSource& maps, HostOutput& hosts, Counters<ShardDrop>& drops)
      : config_(config), filter_(filter), vms_(vms), maps_(maps), hosts_(hosts), drops_(drops) {}

  // `datagram` is untrusted, and has arrived at this machine at `arrival_time`. The frame stays
  // valid until ReleaseFrames().
  std::optional<wire::Frame> DecodeDatagram(Time now, Time arrival_time, Bytes datagram);
  // For a packet to a public address that has arrived outside the tunnel.
  std::optional<wire::Frame> DecodePlainPacket(Time arrival_time, SliceId slice, Bytes packet);
  void ReleaseFrames() { used_body_count_ = 0; }

 private:
  std::optional<wire::Frame> DecodeInbound(const wire::InboundHeader& header, Bytes packet);
  std::optional<wire::Frame> DecodeOutbound(Time arrival_time, Bytes datagram,
                                            const wire::TransitHistory& history);
  std::optional<wire::Frame> DecodeSliceMessage(Bytes datagram,
                                                const wire::TransitHistory& history);
  void AnswerHostMessage(Time now, Bytes datagram);
  void RelayToHost(Duration wait_time, Bytes datagram);
  // Returns nullopt, and counts the drop, unless `body` follows `header` in an authentic datagram.
  std::optional<fastpath::VmLocation> Authenticate(const tunnel::AttachedHeader& header,
                                                   Ipv4Address inside_address, Bytes body);
  std::vector<uint8_t>& AllocateBody();
  std::nullopt_t Drop(ShardDrop reason);

  const ShardConfig& config_;
  const DestinationFilter& filter_;
  VmDirectory& vms_;
  MapSource& maps_;
  HostOutput& hosts_;
  Counters<ShardDrop>& drops_;
  std::deque<std::vector<uint8_t>> bodies_;
  size_t used_body_count_ = 0;
};

}  // namespace shardnat::shard
