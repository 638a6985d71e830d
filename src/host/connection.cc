#include "host/connection.h"

#include "packet/sequence_numbers.h"

namespace shardnat::host {
namespace {

using packet::ConnectionState;
using packet::IsAfter;
using packet::IsInRange;
namespace tcp = packet::tcp;

constexpr uint32_t kMaxUnscaledWindow = 65'535;
// A segment that the agent reads this soon after writing a RST may have left the VM before it.
constexpr uint32_t kMaxCrossingDelayUs = 1000;

uint32_t ToWrappingMicroseconds(Time time) {
  return static_cast<uint32_t>(time.time_since_epoch() / 1us);
}

}  // namespace

void Connection::TrackOutbound(Time now, const packet::PacketView& segment) {
  if (segment.HasTcpFlag(tcp::kRst)) return TrackOutboundReset(segment);
  if (!segment.HasTcpFlag(tcp::kSyn | tcp::kAck)) return;
  if (segment.HasTcpFlag(tcp::kSyn) || handshake_state_ == ConnectionState::kUnknown) {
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
  // The VM may have queued the segment before the last deliveries. But an empty one that
  // acknowledges less than those is also its answer to data or a RST that it has rejected.
  const bool is_empty = segment.GetTcpSequenceEnd() == segment.GetTcpSequence();
  const bool may_have_crossed =
      IsInRange(delivered_end_, ack, ack + (is_empty ? 0 : kMaxUnscaledWindow));
  if (is_aborted_ && may_have_crossed &&
      ToWrappingMicroseconds(now) - inbound_reset_time_us_ < kMaxCrossingDelayUs) {
    return;
  }
  handshake_state_ = ConnectionState::kOpen;
  vm_ack_ = ack;
  if (!may_have_crossed) delivered_end_ = ack;
  is_aborted_ = false;
  bare_reset_sequence_.reset();
}

void Connection::TrackOutboundReset(const packet::PacketView& reset) {
  const uint32_t sequence = reset.GetTcpSequence();
  if (reset.HasTcpFlag(tcp::kAck)) {
    // A socket that aborts sets ACK. Its sequence number may follow data that no agent has seen.
    // Sequence number 0 answers a segment without ACK (RFC 9293 section 3.10.7.1), as a firewall
    // does with a spoofed SYN.
    is_aborted_ |= sequence != 0;
  } else if (handshake_state_ != ConnectionState::kUnknown &&
             IsInRange(sequence, remote_ack_, sent_end_)) {
    // A bare RST may come from a NAT or a firewall in the VM, in answer to one segment, and then
    // ends the connection only if the remote endpoint accepts it.
    bare_reset_sequence_ = sequence;
  }
}

void Connection::TrackInbound(Time now, const packet::PacketView& segment) {
  if (handshake_state_ == ConnectionState::kUnknown || is_aborted_) return;
  if (segment.HasTcpFlag(tcp::kRst)) {
    is_aborted_ = IsAcceptedByVm(segment);
    inbound_reset_time_us_ = ToWrappingMicroseconds(now);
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
  if (is_ack_current) remote_ack_ = segment.GetTcpAck();
  if (end == segment.GetTcpSequence()) return;
  if (IsInRange(end, delivered_end_, delivered_end_ + kMaxUnscaledWindow)) delivered_end_ = end;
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
  return is_aborted_ || bare_reset_sequence_ == sent_end_ || bare_reset_sequence_ == remote_ack_ ||
         (has_sent_fin_ && remote_ack_ == sent_end_ && inbound_fin_end_ == vm_ack_);
}

packet::ConnectionReport Connection::GetReport() const {
  return {.state = IsClosed() ? ConnectionState::kClosed : handshake_state_,
          .sequence_end = sent_end_,
          .ack = vm_ack_};
}

}  // namespace shardnat::host
