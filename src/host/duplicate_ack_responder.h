#pragma once

#include <deque>
#include <set>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "host/flow_store.h"

namespace shardnat::host {

// A server answers each replayed copy of data that it has with the same ACK. After three, a
// conntrack in front of it shortens the connection's timeout to 300 s, until any other segment
// passes. So if a connection falls idle after such a run, the host repeats the VM's last ACK once.
// That follows the run on every path, whatever caused it. See
// journal/duplicate-acks-and-conntrack.md.
class DuplicateAckResponder {
 public:
  // One ACK answers all duplicates of this period, so that the answers form no run themselves.
  static constexpr Duration kDelay = 50ms;

  // `flows` must outlive the responder.
  explicit DuplicateAckResponder(const FlowStore& flows) : flows_(flows) {}

  // The entry of `id` has withheld an ACK that continues a run.
  void RecordWithheldAck(Time now, const FlowId& id);
  // Calls `send` with each connection whose ACK is due. Returns the time of the next call.
  Time Poll(Time now, absl::FunctionRef<void(const FlowEntry&, const TcpSegment& ack)> send);

 private:
  const FlowStore& flows_;
  std::deque<std::pair<Time, FlowId>> due_times_;
  std::set<std::pair<AttachmentKey, Tuple>> pending_flows_;  // Those in `due_times_`.
};

}  // namespace shardnat::host
