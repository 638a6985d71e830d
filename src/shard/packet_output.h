#pragma once

#include "base/counters.h"
#include "base/packet_sink.h"
#include "shard/host_output.h"
#include "shard/shard_config.h"
#include "shard/shard_status.h"
#include "shard/vm_directory.h"
#include "tunnel/datagram_batch.h"
#include "wire/route_announcer.h"

namespace shardnat::shard {

// What one worker sends: plain packets to the internet, datagrams to hosts, and datagrams for other
// slices through a router.
class PacketOutput {
 public:
  // The references must outlive the object.
  PacketOutput(const ShardConfig& config, const VmDirectory& vms,
               const wire::RouteAnnouncer& announcer, PacketSink& uplink, HostOutput& hosts,
               tunnel::DatagramBatch& batch, Counters<ShardDrop>& drops)
      : config_(config),
        vms_(vms),
        announcer_(announcer),
        uplink_(uplink),
        hosts_(hosts),
        batch_(batch),
        drops_(drops) {}

  // One for each kind of a slice's output.
  void SendFrame(Time now, const wire::EgressHeader& header, Bytes packet);
  void SendFrame(Time now, const wire::DeliveryHeader& header, Bytes packet);
  void SendFrame(Time now, const wire::LookupHeader& header, Bytes packet);
  void SendFrame(Time now, const wire::RedirectHeader& header, Bytes empty);
  void SendFrame(Time now, const wire::SliceMessageHeader& header, Bytes message);

  // `header` and `body` are what the fast path has made of a datagram.
  void SendFinishedDatagram(Endpoint destination, Bytes header, Bytes body = {});

 private:
  // Counts a drop if it returns true.
  bool DropIfExpired(Time now, const wire::TransitHistory& history);
  // Datagrams for one slice stay in order.
  void SendToSlice(const tunnel::HopHeader& hop, tunnel::MessageType type, Bytes message);

  const ShardConfig& config_;
  const VmDirectory& vms_;
  const wire::RouteAnnouncer& announcer_;
  PacketSink& uplink_;
  HostOutput& hosts_;
  tunnel::DatagramBatch& batch_;
  Counters<ShardDrop>& drops_;
  std::vector<uint8_t> frame_body_;
};

// The body of a MessageType::kAttachment.
struct AttachmentMessage {
  tunnel::AttachmentId attachment;
  Ipv4Address inside_address;
  uint32_t reserved = 0;
};

}  // namespace shardnat::shard
