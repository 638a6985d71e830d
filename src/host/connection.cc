#include "host/connection.h"

#include "packet/sequence_numbers.h"

namespace shardnat::host {
namespace {

using packet::ConnectionState;
using packet::IsAfter;
using packet::IsInRange;
namespace tcp = packet::tcp;

constexpr uint32_t kMaxUnscaledWindow = 65'535;
// Numbers that are further from the tracked ones belong to another socket.
constexpr uint32_t kMaxDistance = 1 << 24;
// A segment that the agent reads this soon after writing a RST may have left the VM before it.
constexpr uint32_t kMaxCrossingDelayUs = 1000;

uint32_t ToWrappingMicroseconds(Time time) {
  return static_cast<uint32_t>(time.time_since_epoch() / 1us);
}

bool IsNear(uint32_t sequence, uint32_t other) {
  return IsInRange(sequence, other - kMaxDistance, other + kMaxDistance);
}

}  // namespace

void Connection::TrackOutbound(Time now, const packet::PacketView& segment) {
  if (segment.HasTcpFlag(tcp::kRst)) return TrackOutboundReset(segment);
  if (!segment.HasTcpFlag(tcp::kSyn | tcp::kAck)) return;
  // Behind a NAT in the VM, a stale socket can share the tuple of an open connection.
  const bool is_of_other_socket =
      handshake_state_ == ConnectionState::kOpen && !segment.HasTcpFlag(tcp::kSyn) &&
      !(IsNear(segment.GetTcpSequence(), sent_end_) && IsNear(segment.GetTcpAck(), vm_ack_));
  if (is_of_other_socket && !IsClosed()) return;
  if (is_of_other_socket || segment.HasTcpFlag(tcp::kSyn) ||
      handshake_state_ == ConnectionState::kUnknown) {
    *this = Connection();
    handshake_state_ = ConnectionState::kOpening;
    sent_end_ = segment.GetTcpSequence();
    remote_ack_ = sent_end_ - 1;
  }
  if (IsAfter(segment.GetTcpSequenceEnd(), sent_end_)) {
    sent_end_ = segment.GetTcpSequenceEnd();
    has_sent_fin_ = segment.HasTcpFlag(tcp::kFin);
  }
  if (!segment.HasTcpFlag(tcp::kAck)) return;
  const uint32_t ack = segment.GetTcpAck();
  // The VM may have queued the segment before the last deliveries. But after a gap in those, an
  // empty one is also its answer to data or a RST that it has rejected.
  const bool may_be_rejection = has_gap_ && segment.GetTcpSequenceEnd() == segment.GetTcpSequence();
  const bool may_have_crossed =
      IsInRange(delivered_end_, ack, ack + (may_be_rejection ? 0 : kMaxDistance));
  if (handshake_state_ != ConnectionState::kOpen || !may_have_crossed) {
    delivered_end_ = ack;
    is_reset_by_remote_ = false;
  }
  if (delivered_end_ == ack) has_gap_ = false;
  has_vm_sent_since_reset_ |=
      ToWrappingMicroseconds(now) - inbound_reset_time_us_ >= kMaxCrossingDelayUs;
  RevertIgnoredReset();
  handshake_state_ = ConnectionState::kOpen;
  vm_ack_ = ack;
  is_aborted_ = false;
  bare_reset_sequence_.reset();
}

void Connection::TrackOutboundReset(const packet::PacketView& reset) {
  // Unconfirmed numbers may be those of a stale socket.
  if (handshake_state_ != ConnectionState::kOpening && !is_confirmed_) return;
  const uint32_t sequence = reset.GetTcpSequence();
  if (reset.HasTcpFlag(tcp::kAck)) {
    // A socket that aborts sets ACK. Its sequence number may follow data that no agent has seen.
    is_aborted_ |= handshake_state_ == ConnectionState::kOpening
                       ? sequence == sent_end_
                       : IsInRange(sequence, remote_ack_, sent_end_ + kMaxDistance) &&
                             IsNear(reset.GetTcpAck(), vm_ack_);
  } else if (IsInRange(sequence, remote_ack_, sent_end_)) {
    // A bare RST may come from a NAT or a firewall in the VM, in answer to one segment, and then
    // ends the connection only if the remote endpoint accepts it.
    bare_reset_sequence_ = sequence;
  }
}

// Segments from one side may have been in flight. Those from both mean that the RST was ignored.
void Connection::RevertIgnoredReset() {
  if (has_vm_sent_since_reset_ && has_remote_sent_since_reset_) is_reset_by_remote_ = false;
}

void Connection::TrackInbound(Time now, const packet::PacketView& segment) {
  if (handshake_state_ == ConnectionState::kUnknown) return;
  if (segment.HasTcpFlag(tcp::kRst)) {
    if (!IsAcceptedByVm(segment)) return;
    is_reset_by_remote_ = true;
    has_vm_sent_since_reset_ = has_remote_sent_since_reset_ = false;
    inbound_reset_time_us_ = ToWrappingMicroseconds(now);
    delivered_end_ = segment.GetTcpSequence();
    return;
  }
  if (!segment.HasTcpFlag(tcp::kAck)) return;
  const uint32_t end = segment.GetTcpSequenceEnd();
  const bool is_ack_current = IsInRange(segment.GetTcpAck(), remote_ack_, sent_end_);
  if (handshake_state_ == ConnectionState::kOpening) {
    if (!segment.HasTcpFlag(tcp::kSyn) || !is_ack_current) return;
    handshake_state_ = ConnectionState::kOpen;
    delivered_end_ = vm_ack_ = end;
  }
  if (is_ack_current) {
    remote_ack_ = segment.GetTcpAck();
    is_confirmed_ = has_remote_sent_since_reset_ = true;
    RevertIgnoredReset();
  }
  if (end == segment.GetTcpSequence()) return;
  if (!is_reset_by_remote_ &&
      IsInRange(end, delivered_end_ + 1, delivered_end_ + kMaxUnscaledWindow)) {
    has_gap_ |= !is_ack_current || IsAfter(segment.GetTcpSequence(), delivered_end_);
    delivered_end_ = end;
  }
  if (inbound_fin_end_ == vm_ack_) return;
  if (segment.HasTcpFlag(tcp::kFin)) {
    inbound_fin_end_ = end;
  } else if (inbound_fin_end_ == end) {
    inbound_fin_end_.reset();  // Data has the FIN's sequence number, which disproves that FIN.
  }
}

// An endpoint accepts only a RST at exactly its next expected sequence number (RFC 5961). If it has
// missed or not yet acknowledged the delivered data, its next ACK overrules this result.
bool Connection::IsAcceptedByVm(const packet::PacketView& reset) const {
  if (handshake_state_ == ConnectionState::kOpening) {
    return reset.HasTcpFlag(tcp::kAck) && reset.GetTcpAck() == sent_end_;
  }
  return reset.GetTcpSequence() == delivered_end_ || reset.GetTcpSequence() == vm_ack_;
}

bool Connection::IsClosed() const {
  return is_aborted_ || is_reset_by_remote_ || bare_reset_sequence_ == sent_end_ ||
         bare_reset_sequence_ == remote_ack_ ||
         (has_sent_fin_ && remote_ack_ == sent_end_ && inbound_fin_end_ == vm_ack_);
}

packet::ConnectionReport Connection::GetReport() const {
  return {.state = IsClosed() ? ConnectionState::kClosed : handshake_state_,
          .sequence_end = sent_end_,
          .ack = vm_ack_};
}

}  // namespace shardnat::host
