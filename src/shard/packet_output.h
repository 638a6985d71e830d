#pragma once

#include "absl/container/flat_hash_set.h"
#include "base/counters.h"
#include "base/packet_sink.h"
#include "shard/host_output.h"
#include "shard/shard_config.h"
#include "shard/shard_status.h"
#include "shard/slice_input.h"
#include "shard/vm_directory.h"
#include "tunnel/datagram_batch.h"
#include "wire/route_announcer.h"

namespace shardnat::shard {

// What one worker sends: plain packets to the internet, datagrams to hosts, and datagrams for other
// slices through a router.
class PacketOutput {
 public:
  struct Delivery {
    VmId vm{};
    TenantId tenant{};
    SliceId source{};
    tunnel::TransitHistory history;
  };

  // The references must outlive the object.
  PacketOutput(const ShardConfig& config, Incarnation incarnation, const VmDirectory& vms,
               const wire::RouteAnnouncer& announcer, PacketSink& uplink, HostOutput& hosts,
               tunnel::DatagramBatch& batch, Counters<ShardDrop>& drops)
      : config_(config),
        incarnation_(incarnation),
        vms_(vms),
        announcer_(announcer),
        uplink_(uplink),
        hosts_(hosts),
        batch_(batch),
        drops_(drops) {}

  void SendEgress(Time now, Bytes packet, tunnel::TransitHistory history);
  // Lets the worker of `shard` that serves `slice` send `packet` on its uplink. `shard_time`
  // is `now` on that shard's clock, and precedes the packet in the message.
  void RelayEgress(Time now, const store::ShardRegistration& shard, Time shard_time, SliceId slice,
                   Bytes packet, tunnel::TransitHistory history);
  void SendDelivery(Time now, const Delivery& delivery, Bytes packet);
  void SendMessageToVm(Time now, VmId id, tunnel::MessageType type, Bytes message);
  void SendAnnouncementAck(Time now, SliceId slice, const tunnel::AttachmentMessage& location);
  // Through a router, unless the endpoint of the slice's `worker` is given. What takes one path to
  // one slice stays in order.
  void SendToSlice(Time now, const SliceInput& input,
                   std::optional<Endpoint> worker = std::nullopt);

  // `header` and `body` are what the fast path has made of a datagram.
  void SendFinishedDatagram(Endpoint destination, Bytes header, Bytes body = {});

 private:
  std::optional<Endpoint> SelectFabricEndpoint(SliceId slice) const;
  // Counts a drop if it returns true.
  bool DropIfExpired(Time now, tunnel::TransitHistory history);
  // Sends the location of the VM of `lookup` if the receiver may need it and lack it.
  void SendAttachmentIfNeeded(Time now, Endpoint next_hop, const SliceInput& lookup);
  // Sends `packet` behind `prefix`, or each of its fragments if it exceeds `mtu`.
  void SendPacketMessage(Time now, Endpoint next_hop, const tunnel::SliceMessageHeader& header,
                         Bytes prefix, Bytes packet, size_t mtu);
  void SendSliceMessage(Time now, Endpoint next_hop, tunnel::SliceMessageHeader header,
                        Bytes prefix, Bytes body);

  const ShardConfig& config_;
  const Incarnation incarnation_;
  const VmDirectory& vms_;
  const wire::RouteAnnouncer& announcer_;
  PacketSink& uplink_;
  HostOutput& hosts_;
  tunnel::DatagramBatch& batch_;
  Counters<ShardDrop>& drops_;
  std::vector<uint8_t> message_;
  uint16_t last_relayed_ip_id_ = 0;  // Of the replies that are split for another shard.
  // The recorded VMs whose location was sent to a slice at `notice_time_`.
  absl::flat_hash_set<std::pair<VmId, SliceId>> recent_notices_;
  tunnel::CoarseTime notice_time_ = 0;
};

}  // namespace shardnat::shard
