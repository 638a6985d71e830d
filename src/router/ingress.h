#pragma once

#include <array>
#include <vector>

#include "packet/coalescer.h"
#include "router/forwarder.h"
#include "router/overload_shedder.h"

namespace shardnat::router {

// The first stage of a router worker's data plane. It checks what hosts and the uplink send, sheds
// overload, merges outbound TCP segments, and passes the result to the Forwarder.
class Ingress {
 public:
  // The references must outlive the ingress.
  Ingress(wire::RouterWorkerId self, const ForwardingTables& tables, Forwarder& forwarder,
          Counters<RouterDrop>& drops)
      : self_(self), tables_(tables), forwarder_(forwarder), drops_(drops) {}

  // Adds a wire::IsForwarded() frame to the batch, whose table lookups overlap. A host's must be
  // kOutbound, and an upstream peer's kInbound. `sender` and `frame` must stay valid until
  // ForwardBatch().
  void AddToBatch(Time now, const wire::Link& sender, const wire::Frame& frame) {
    const wire::PeerKind kind = sender.GetPeer().kind;
    batch_[batch_size_++] = {frame, kind == wire::PeerKind::kHost ? &sender : nullptr,
                             kind == wire::PeerKind::kUpstream};
    if (batch_size_ == batch_.size()) ProcessBatch(now);
  }
  void ForwardBatch(Time now);
  // See the methods of Forwarder.
  void ForwardFromUplink(Time now, const packet::PacketView& packet, Bytes bytes) {
    if (!ShedInbound(bytes)) forwarder_.ForwardFromUplink(now, packet, bytes);
  }
  bool TryForwardLargeFromUplink(Time now, const packet::LargePacket& packet) {
    return ShedInbound(packet.view.bytes, packet.CountSegments()) ||
           forwarder_.TryForwardLargeFromUplink(now, packet);
  }

  void RecordPoll(Time now, InputState input_state) { shedder_.RecordPoll(now, input_state); }
  void SetQueueLong(bool is_long) { shedder_.SetQueueLong(is_long); }
  VmRateLimits& GetVmLimits() { return shedder_.GetVmLimits(); }

 private:
  static constexpr size_t kMaxBatchSize = 32;

  struct BatchEntry {
    wire::Frame frame;
    const wire::Link* host = nullptr;  // The sender, if it is a host.
    bool is_from_upstream = false;
  };

  void ProcessBatch(Time now);
  void PrefetchVms(std::span<const BatchEntry> batch) const;
  // `starts_run` tells whether the next frame probably continues the same TCP stream.
  void ForwardFromHost(Time now, const wire::Link& host, const wire::Frame& frame, bool starts_run);
  std::optional<RouterDrop> CheckOutbound(const wire::Link& host,
                                          const wire::OutboundHeader& header, Bytes packet);
  void ForwardFromUpstream(Time now, const wire::Frame& frame);
  // Returns whether `packet` was dropped.
  bool ShedInbound(Bytes packet, int segment_count = 1) {
    const std::optional<RouterDrop> reason = shedder_.CheckInbound(packet, segment_count);
    if (reason) drops_.Add(*reason, segment_count);
    return reason.has_value();
  }

  // Returns whether the coalescer has taken the checked kOutbound `frame`.
  bool TryMergeOutbound(Time now, const wire::Frame& frame, bool starts_run);
  void FinishMerging(Time now);
  void ForwardMergedPacket(Time now, Bytes bytes, const packet::Offload& offload);

  const wire::RouterWorkerId self_;
  const ForwardingTables& tables_;
  Forwarder& forwarder_;
  Counters<RouterDrop>& drops_;
  std::array<BatchEntry, kMaxBatchSize> batch_;
  size_t batch_size_ = 0;
  // While `is_merging_`, the coalescer has packets that arrived with `merged_header_`.
  bool is_merging_ = false;
  wire::OutboundHeader merged_header_;
  packet::Coalescer coalescer_;
  std::vector<uint8_t> frame_body_;
  OverloadShedder shedder_;
};

}  // namespace shardnat::router
