#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/outage_history.h"
#include "host/due_entry_queue.h"
#include "host/flow_store.h"

namespace shardnat::host {

// Applies the timeouts to a host's flow entries. It sends the notice of a finished flow until a
// shard acknowledges it, and erases an entry then, or once it is idle. See tunnel/close_notice.h.
// It probes the sockets of a quiet connection for which TcpConnection::NeedsProbe().
//
// The VM gets the first probe, and its ACK means that the connection is open. After a RST segment,
// the RST of either endpoint means closed. If both are silent for about 40 s, only a RST segment
// from the VM counts. Without a RST segment, only the server's RST closes the connection.
class FlowScanner {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // Whether `attachment` is the current one of a VM of this host.
    virtual bool HasAttachment(AttachmentKey attachment) const = 0;
    // The attachment of `entry` is current.
    virtual SliceId SelectNoticeSlice(const FlowEntry& entry) = 0;
    virtual void SendNotices(Time now, VmId vm, SliceId slice,
                             std::span<const tunnel::CloseNotice> notices) = 0;
    // Sends `probe` to the VM if `direction` is inbound, and otherwise to the remote endpoint.
    virtual void SendProbe(Time now, const FlowEntry& entry, packet::Direction direction,
                           const TcpSegment& probe) = 0;
  };

  // The entries of an attachment that is not current stay this long, for the steps of a move.
  static constexpr Duration kReleaseDelay = 60s;

  static constexpr Duration kClosingDuration = 4s;

  // The references must outlive the scanner.
  FlowScanner(FlowStore& flows, const OutageHistory& outages, Duration max_packet_age,
              Delegate& delegate)
      : flows_(flows), outages_(outages), max_packet_age_(max_packet_age), delegate_(delegate) {}

  void SetTimeouts(AttachmentKey attachment, const tunnel::FlowTimeouts& timeouts);
  // Must follow the end of an attachment.
  void CheckAllEntries() { is_full_pass_due_ = true; }
  // For kClosingDuration, each quiet connection or DNS exchange of `attachment` gets its notice,
  // whatever its state. It precedes a detach that the shards cannot learn of from the store.
  void CloseFlows(Time now, AttachmentKey attachment);
  void HandleAck(AttachmentKey attachment, const tunnel::CloseNotice& ack);

  // Does a bounded amount of work. Returns the time of the next call.
  Time Poll(Time now);

 private:
  // Continues the current pass over the table.
  void QueueDueEntries(Time now);
  void ScanEntry(Time now, FlowIndex index);
  // Returns the time of the entry's next check, or nothing if it must be erased.
  std::optional<Time> CheckEntry(Time now, FlowSnapshot& entry);
  // Queues the entry's probe if it is due. Returns the time of the next one.
  Time CheckProbe(Time now, FlowSnapshot& entry, const tunnel::FlowTimeouts& timeouts);
  Duration GetMinNoticeDelay() const;
  Duration GetClosedDelay(const tunnel::FlowTimeouts& timeouts) const;
  // The time from a flow's last packet to its first probe.
  Duration GetProbeDelay(const tunnel::FlowTimeouts& timeouts) const;
  // Returns the time of the entry's next check.
  Time QueueNotice(Time now, FlowSnapshot& entry);
  void SuspendNoticesAfterAbsence(Time now);
  void FlushNotices(Time now);
  void FlushProbes(Time now);

  FlowStore& flows_;
  const OutageHistory& outages_;
  const Duration max_packet_age_;
  Delegate& delegate_;

  FlowIndex next_index_ = 1;  // In the current pass.
  Time next_step_time_ = Time::min();
  Time next_pass_time_ = Time::min();
  DueEntryQueue due_entries_;
  bool is_full_pass_ = false;  // It ignores the entries' check times.
  bool is_full_pass_due_ = true;
  Time absence_end_{};
  Duration absence_{};
  std::map<std::pair<VmId, SliceId>, std::vector<tunnel::CloseNotice>> notices_;  // Of one step.
  size_t notice_count_ = 0;
  std::vector<FlowEntry> probed_entries_;  // Of one step.
};

}  // namespace shardnat::host
