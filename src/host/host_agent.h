#pragma once

#include <functional>
#include <vector>

#include "host/attachment_announcer.h"
#include "host/attachment_table.h"
#include "host/delivery_clocks.h"
#include "host/duplicate_ack_responder.h"
#include "host/flow_importer.h"
#include "host/flow_scanner.h"
#include "host/router_paths.h"
#include "host/slice_selector.h"
#include "packet/large_packet.h"
#include "packet/responses.h"
#include "tunnel/datagram_batch.h"
#include "tunnel/stall_detector.h"

namespace shardnat::host {

// What a HostAgent needs to know about its process.
struct HostEnvironment {
  Endpoint listen;
  // Added to `now`, it gives the send clock, which must not go back across a restart of the agent:
  // a shard drops a datagram that is much older than the attachment's latest.
  Duration send_clock_offset{};
  // Called with each greater `send_clock_offset` that the agent has learned from a shard.
  std::function<void(Duration)> report_send_clock_offset = [](Duration) {};
  // The last map of the previous agent, or null. Without one, the VMs' queued packets take lookups,
  // and later ones overtake them. A server with SYN cookies then resets a new connection.
  placement::MapPointer saved_map;
  // Called with each map that the agent has fetched.
  std::function<void(const placement::MapPointer&)> report_map = [](const auto&) {};
  // False for a load generator, whose VMs have no sessions from an earlier attachment.
  bool announces_attachments = true;
  bool sends_socket_probes = true;  // False for a load generator, whose endpoints have no sockets.
  FlowMemory flow_memory;           // Without any, the agent allocates its own.
};

// The output side of the VMs' devices.
class VmPacketSink {
 public:
  virtual ~VmPacketSink() = default;
  // Writes, queues a copy of, or drops `packet` without blocking. May call ReceiveFromVm().
  virtual void WritePacket(VmId vm, Bytes packet) = 0;
};

// Sends each packet of a host's VMs in one datagram to a slice, through a router, and takes
// deliveries straight from shards. See journal/host-agent.md.
class HostAgent final : public NodeCore, private FlowScanner::Delegate {
 public:
  // `config` must be valid. The references must outlive the agent.
  HostAgent(const HostConfig& config, const HostEnvironment& environment, Random random,
            DatagramSender& sender, EventSink& events, VmPacketSink& vm_sink);

  // Adds a VM, or replaces its attachment. Whether the shards accept it is in VmStatus::state.
  absl::Status AttachVm(const tunnel::AttachmentToken& token);
  absl::Status DetachVm(VmId vm);
  void SetKeys(wire::KeyRing host_keys) { attachments_.SetHostKeys(std::move(host_keys)); }
  const wire::KeyRing& keys() const { return attachments_.host_keys(); }
  void SetRouters(std::span<const wire::RouterAddress> routers) { paths_.SetRouters(routers); }

  // The steps of a move; see FlowImporter. Connections are exported only after the end of
  // `attachment`, and imported only if StartImport() has preceded its start.
  ExportedFlows ExportFlows(AttachmentKey attachment);
  void StartImport(Time now, AttachmentKey attachment);
  void ImportFlows(Time now, AttachmentKey attachment, const ExportedFlows& flows);
  bool FinishImport(AttachmentKey attachment);

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // An input call with IPv4 packets from the device of `vm`. A packet over the tunnel MTU is
  // fragmented, or answered with an ICMP error if it forbids that.
  void ReceiveFromVm(Time now, VmId vm, std::span<const Bytes> packets);
  // An input call. Returns false if the caller has to pass the segments to ReceiveFromVm().
  bool TryReceiveLargeFromVm(Time now, VmId vm, const packet::LargePacket& packet);
  Time Poll(Time now, InputState input_state) override;

  HostStatus GetStatus() const;
  const MapFollower& maps() const { return maps_; }

 private:
  bool HasAttachment(AttachmentKey attachment) const override;
  SliceId SelectNoticeSlice(const FlowEntry& entry) override;
  void SendNotices(Time now, VmId vm, SliceId slice,
                   std::span<const tunnel::CloseNotice> notices) override;
  void SendProbe(Time now, const FlowEntry& entry, packet::Direction direction,
                 const TcpSegment& probe) override;

  // Applies the limits of `vm` to `packet`, and updates its flow's entry.
  FlowVerdict TrackVmPacket(Time now, AttachedVm& vm, const packet::PacketView& packet,
                            uint64_t flow_hash, size_t segment_count);
  // Sends `packet`, which makes `segment_count` datagrams. `split(send)` calls `send(Bytes)` with
  // each part. `vm` has keys.
  template <typename Splitter>
  void SendPacket(Time now, AttachedVm& vm, const packet::PacketView& packet, size_t segment_count,
                  Splitter split, std::optional<tunnel::SequenceRange> range = std::nullopt);
  // The part of SendPacket() after its checks and limits.
  template <typename Splitter>
  void SendToSlice(Time now, const AttachedVm& vm, const packet::PacketView& packet,
                   uint64_t flow_hash, const FlowVerdict& verdict, Splitter split,
                   std::optional<tunnel::SequenceRange> range = std::nullopt);
  void RejectPacket(VmId vm, const packet::PacketView& packet);
  tunnel::AttachedHeader MakeHeader(Time now, const tunnel::AttachmentKeys& keys) const;
  // Does nothing if `vm` is null or has no keys.
  void SendMessage(Time now, const AttachedVm* vm, tunnel::MessageType type, Bytes message = {},
                   SliceId slice = tunnel::kAnySlice);
  void AnswerPathProbe(Time now, Endpoint sender, const AttachedVm& vm,
                       const tunnel::AttachedHeader& probe, Bytes message);
  void SendHellos(Time now);
  void SendAck(Time now, const FlowEntry& entry, const TcpSegment& ack);

  void ReceiveDatagram(Time now, Time arrival_time, Endpoint source, Bytes datagram);
  void DeliverPacket(Time now, Endpoint source, AttachedVm& vm, Bytes bytes, bool is_copy);
  void AnswerQuery(Time now, Endpoint shard, AttachedVm& vm, const packet::PacketView& query);
  void HandleRedirect(const AttachedVm& vm, const tunnel::Redirect& redirect);
  void HandleMessage(Time now, const AttachedVm& vm, const tunnel::AttachedHeader& header,
                     Bytes message);
  // Sets the send clock forward if it lags the shard's `reading` of an earlier run's clock.
  void AdvanceSendClock(Time now, tunnel::CoarseTime reading);
  tunnel::CoarseTime ReadSendClock(Time now) const;

  Duration send_clock_offset_;
  const std::function<void(Duration)> report_send_clock_offset_;
  const std::function<void(const placement::MapPointer&)> report_map_;
  const bool announces_attachments_;
  const bool sends_socket_probes_;
  const Duration max_packet_age_;
  const size_t tunnel_mtu_;
  Random random_;
  const uint64_t flow_hash_seed_;
  DatagramSender& sender_;
  VmPacketSink& vm_sink_;
  AttachmentTable attachments_;
  AttachmentAnnouncer announcer_;
  RouterPaths paths_;
  MapFollower maps_;
  SliceSelector slices_;
  MapVersion checked_map_version_ = 0;  // No redirect names a slice that this map lacks.
  OutageHistory outages_;  // The times when no router carried all of the host's packets.
  FlowStore flows_;
  DuplicateAckResponder duplicate_acks_{flows_};
  FlowScanner scanner_;
  FlowImporter importer_;
  DeliveryClocks delivery_clocks_;
  tunnel::StallDetector stall_detector_;
  std::vector<uint8_t> segment_;
  tunnel::DatagramBatch echoes_;

  Time next_hello_time_ = Time::min();
  Time next_periodic_hello_time_ = Time::min();
  VmId last_pending_vm_{};  // The cursors of the two kinds of hello.
  VmId last_periodic_vm_{};

  Counters<HostCounter> counters_;
  Counters<HostDrop> drops_;
};

}  // namespace shardnat::host
