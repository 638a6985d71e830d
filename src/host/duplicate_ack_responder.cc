#include "host/duplicate_ack_responder.h"

namespace shardnat::host {

void DuplicateAckResponder::RecordWithheldAck(Time now, const FlowId& id) {
  if (pending_flows_.emplace(id.attachment, id.tuple).second) {
    due_times_.emplace_back(now + kDelay, id);
  }
}

Time DuplicateAckResponder::Poll(
    Time now, absl::FunctionRef<void(const FlowEntry&, const TcpSegment&)> send) {
  for (; !due_times_.empty(); due_times_.pop_front()) {
    const auto& [time, id] = due_times_.front();
    if (time > now) return time;
    pending_flows_.erase({id.attachment, id.tuple});
    const std::optional<FlowSnapshot> entry = flows_.FindEntry(id);
    if (entry && entry->tcp.IsIdleAfterAckRun()) send(*entry, entry->tcp.GetLastVmAck());
  }
  return kNever;
}

}  // namespace shardnat::host
