#pragma once

#include "shard/destination_filter.h"
#include "shard/map_source.h"
#include "shard/packet_output.h"
#include "slice/tenant_policy.h"

namespace shardnat::shard {

// Authenticates the datagrams that the fast path leaves to one worker, answers hosts' messages, and
// decodes the rest for the slices.
class PacketInput {
 public:
  // The references must outlive the object.
  PacketInput(const ShardConfig& config, const DestinationFilter& filter, VmDirectory& vms,
              MapSource& maps, HostOutput& hosts, PacketOutput& output, Counters<ShardDrop>& drops)
      : config_(config),
        filter_(filter),
        vms_(vms),
        maps_(maps),
        hosts_(hosts),
        output_(output),
        drops_(drops) {}

  void SetTenants(const slice::TenantTable& tenants) { tenants_ = tenants; }

  // `datagram` is untrusted, and has arrived at this machine at `arrival_time`. The result points
  // into it or into this object, and is valid until the next call.
  std::optional<SliceInput> DecodeDatagram(Time now, Time arrival_time, Bytes datagram);
  // The same for an outbound datagram whose MAC the fast path has checked. The result points only
  // into `datagram`.
  std::optional<SliceInput> DecodeFirstPacket(Time now, Time arrival_time, Bytes datagram);
  // For a packet to a public address that has arrived outside the tunnel.
  std::optional<SliceInput> DecodePlainPacket(Time arrival_time, SliceId slice, Bytes packet);

 private:
  std::optional<SliceInput> DecodeInbound(SliceId slice, tunnel::TransitHistory history,
                                          Bytes packet);
  std::optional<SliceInput> DecodeOutbound(Bytes datagram, tunnel::TransitHistory history,
                                           bool is_mac_checked);
  std::optional<SliceInput> DecodeSliceMessage(Time now, Time arrival_time, Bytes datagram,
                                               tunnel::TransitHistory history);
  std::optional<SliceInput> DecodeLookup(const tunnel::SliceMessageHeader& header,
                                         tunnel::TransitHistory history, Bytes message);
  // Returns an announcement or close notices, which the slice's owner answers.
  std::optional<SliceInput> AnswerHostMessage(Time now, Bytes datagram,
                                              tunnel::TransitHistory history);
  void RelayToHost(Duration wait_time, Bytes datagram);
  // Returns nullopt, and counts the drop, unless `body` follows `header` in an authentic datagram.
  std::optional<fastpath::VmLocation> Authenticate(const tunnel::AttachedHeader& header,
                                                   Ipv4Address inside_address, Bytes body,
                                                   bool is_mac_checked = false);
  std::nullopt_t Drop(ShardDrop reason);

  const ShardConfig& config_;
  const DestinationFilter& filter_;
  VmDirectory& vms_;
  MapSource& maps_;
  HostOutput& hosts_;
  PacketOutput& output_;
  Counters<ShardDrop>& drops_;
  slice::TenantTable tenants_;
  std::vector<uint8_t> slice_message_;
  // By SliceMessageHeader::sender. Forgetting one would make its captured datagrams valid again.
  absl::flat_hash_map<uint32_t, tunnel::PeerClock> shard_clocks_;
};

}  // namespace shardnat::shard
