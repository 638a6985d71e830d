#pragma once

#include <functional>
#include <vector>

#include "host/attachment_announcer.h"
#include "host/attachment_table.h"
#include "host/duplicate_ack_responder.h"
#include "host/flow_importer.h"
#include "host/flow_scanner.h"
#include "host/map_follower.h"
#include "host/router_paths.h"
#include "host/slow_path.h"

namespace shardnat::host {

// What a HostAgent needs to know about its process.
struct HostEnvironment {
  Endpoint listen;
  // Added to `now`, it gives the send clock, which must not go back across a restart of the agent:
  // a shard drops a datagram that is much older than the attachment's latest. The offset in the
  // tables of an earlier agent takes precedence.
  Duration send_clock_offset{};
  // Called with each other `send_clock_offset` that the agent has learned.
  std::function<void(Duration)> report_send_clock_offset = [](Duration) {};
  // The last map of the previous agent, or null. With new tables and no map, packets take lookups,
  // and later ones overtake them. A server with SYN cookies then resets a new connection.
  placement::MapPointer saved_map;
  // Called with each map that the agent has fetched.
  std::function<void(const placement::MapPointer&)> report_map = [](const auto&) {};
  // False for a load generator, whose VMs have no sessions from an earlier attachment.
  bool announces_attachments = true;
};

// Controls a host's data path (see datapath/tables.h), and handles the packets that it leaves. The
// data path goes on without it. See journal/host-agent.md and journal/host-data-path.md.
class HostAgent final : public NodeCore, private FlowScanner::Delegate {
 public:
  // `config` must be valid. The references must outlive the agent. `copies` are the data path's.
  // Its VMs stay until the first Poll(), and after it if they have been attached again.
  HostAgent(const HostConfig& config, const HostEnvironment& environment, Random random,
            HostTables& tables, CopySource& copies, DatagramSender& sender, EventSink& events,
            VmPacketSink& vm_sink);

  // Adds a VM, or replaces its attachment. Whether the shards accept it is in VmStatus::state.
  absl::Status AttachVm(const tunnel::AttachmentToken& token);
  absl::Status DetachVm(VmId vm);
  // Without a device, a VM answers no reachability query, so replies alone keep no session of it.
  void SetHasDevice(VmId vm, bool has_device);
  void SetKeys(wire::KeyRing host_keys) { attachments_.SetHostKeys(std::move(host_keys)); }
  const wire::KeyRing& keys() const { return attachments_.host_keys(); }
  void SetRouters(std::span<const wire::RouterAddress> routers) { paths_.SetRouters(routers); }

  // The steps of a move; see FlowImporter. Connections are exported only after the end of
  // `attachment`, and imported only if StartImport() has preceded its start.
  ExportedFlows ExportFlows(AttachmentKey attachment, ExportPage page = {});
  void StartImport(Time now, AttachmentKey attachment);
  uint32_t ImportFlows(Time now, AttachmentKey attachment, const ExportedFlows& flows);
  bool FinishImport(AttachmentKey attachment);

  // See FlowScanner.
  void CloseFlows(Time now, AttachmentKey attachment) { scanner_.CloseFlows(now, attachment); }

  void Receive(Time now, std::span<const Datagram> datagrams) override;
  // An input call with an event of the data path. See PacketForwarder::EventHandler.
  void HandleEvent(Time now, const AgentEvent& event, Bytes packet);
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

  // Returns null unless `attachment` is current.
  const AttachedVm* FindAttachedVm(AttachmentKey attachment) const;
  void WriteSettings(const HostConfig& config, const HostEnvironment& environment);
  void WritePlacement();
  // Does nothing if `vm` is null or has no keys.
  void SendMessage(Time now, const AttachedVm* vm, tunnel::MessageType type, Bytes message = {},
                   SliceId slice = tunnel::kAnySlice);
  void SendHellos(Time now);

  // For a datagram that the data path's decisions leave to the agent.
  void ReceiveDatagram(Time now, Time arrival_time, Bytes datagram);
  void HandleRedirect(const AttachedVm& vm, const tunnel::Redirect& redirect);
  void HandleMessage(Time now, const AttachedVm& vm, const tunnel::AttachedHeader& header,
                     Bytes message);
  // Sets the send clock forward if it lags the shard's `reading` of an earlier run's clock.
  void AdvanceSendClock(Time now, tunnel::CoarseTime reading);
  void FollowMap(Time now);

  const std::function<void(Duration)> report_send_clock_offset_;
  const std::function<void(const placement::MapPointer&)> report_map_;
  const bool announces_attachments_;
  const Duration max_packet_age_;
  Random random_;
  HostTables& tables_;
  HostEntry& host_ = tables_.host();
  PacketCounters& counters_ = tables_.counters();
  DatagramSender& sender_;
  FlowStore flows_;
  AttachmentTable attachments_;
  AttachmentAnnouncer announcer_;
  PacketForwarder forwarder_;
  SlowPath slow_path_;
  RouterPaths paths_;
  MapFollower maps_;
  OutageHistory outages_;  // The times when no router carried all of the host's packets.
  DuplicateAckResponder duplicate_acks_{flows_};
  FlowScanner scanner_;
  FlowImporter importer_{flows_};
  tunnel::DatagramBatch direct_answers_;

  Time now_;  // Of the current input call.
  bool has_polled_ = false;
  Time next_hello_time_ = Time::min();
  Time next_periodic_hello_time_ = Time::min();
  VmId last_pending_vm_{};  // The cursors of the two kinds of hello.
  VmId last_periodic_vm_{};
};

}  // namespace shardnat::host
