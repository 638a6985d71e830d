#pragma once

#include <memory>

#include "absl/container/btree_map.h"
#include "absl/status/status.h"
#include "nat/session_table.h"
#include "packet/packet_view.h"
#include "replication/replicated_state.h"
#include "slice/overflow.pb.h"
#include "slice/slice_context.h"

namespace shardnat::slice {

// Keeps the ports of the flows that a reset has lost from other flows. The slice is closed to new
// sessions until an idle flow would have expired. A port to which packets keep arriving is withheld
// for longer, until it too has been idle. So is the port of a displaced session, while a former
// replica may translate that. The methods that take a `log` are the owner's.
class Closure {
 public:
  explicit Closure(const SliceContext& context) : context_(context) {}

  bool IsClosed() const { return reset_epoch_ != 0; }
  // Of a closed slice, under the timeouts that are now in force. Even if the operator has
  // declared the lost flows ended, the lost replicas' leases must have ended too.
  Time GetEndTime(const nat::SessionTable& sessions) const;
  // Whether RecordUnmatchedPacket() may do anything.
  bool NeedsUnmatchedPackets() const { return IsClosed() || has_lost_ports_; }
  // Whether a displaced session's port may be withheld until a former replica's lease ends.
  bool AwaitsLeases() const { return awaits_leases_; }
  size_t CountPortsAwaitingLeases() const { return awaits_leases_ ? displaced_port_count_ : 0; }
  bool IsWithholdingPorts(Time now, Ipv4Address address) const;
  bool IsWithheld(Time now, Endpoint public_endpoint) const;

  void Close(Time now, Epoch reset_epoch, replication::Log& log);
  void Open(Time now, replication::Log& log) { Close(now, /*reset_epoch=*/0, log); }
  void WithholdDisplacedPort(Time now, Endpoint public_endpoint, Time release_time,
                             replication::Log& log);
  // Once no former replica has a lease, displaced ports wait only for their quarantine.
  void ShortenWaitsAfterLeases(Time now, const nat::SessionTable& sessions, replication::Log& log);
  // The inbound `packet` is addressed to a port of the slice that has no session.
  void RecordUnmatchedPacket(Time now, const packet::PacketView& packet, replication::Log& log);
  // In every role. Forgets a bounded number of ports that are no longer withheld.
  void EraseExpired(Time now);

  // `bytes` are a log record or a snapshot chunk of kClosureRecordType.
  absl::Status ApplyRecord(Time now, Bytes bytes);
  std::unique_ptr<replication::SnapshotReader> StartSnapshot() const;

 private:
  class Reader;
  struct WithheldPort {
    Time release_time;
    bool is_displaced = false;
  };

  static void AddToRecord(Time now, Endpoint endpoint, WithheldPort port,
                          proto::ClosureRecord& record);
  void WithholdPort(Time now, Endpoint endpoint, WithheldPort port, replication::Log& log);
  void SetPort(Endpoint endpoint, WithheldPort port);
  void LimitDisplacedPorts(Time max_release_time);
  // From the last packet of a lost flow with `idle_timeout` until its port may be reused.
  Duration GetReuseDelay(Duration idle_timeout) const;
  proto::ClosureRecord DescribeState(Time now) const;

  const SliceContext& context_;
  Epoch reset_epoch_ = 0;
  Time start_time_;
  absl::btree_map<Endpoint, WithheldPort> withheld_ports_;
  size_t displaced_port_count_ = 0;
  bool has_lost_ports_ = false;  // Some of them may not be displaced ones.
  bool awaits_leases_ = false;
  Endpoint next_expiry_candidate_;
};

}  // namespace shardnat::slice
