#include "slice/closure.h"

#include <algorithm>
#include <utility>

#include "slice/log_records.h"
#include "slice/ordered_scan.h"

namespace shardnat::slice {
namespace {

using std::chrono::milliseconds;

constexpr int kMaxPortsPerChunk = 48;
constexpr int kExpiryCandidatesPerCall = 16;
// A port is withheld 1/4 longer than necessary, so that few of its packets need a log record.
constexpr int kSlackDivisor = 4;

// Bounded, so that no value in a record overflows a time.
Duration DecodeDuration(uint64_t duration_ms) {
  return milliseconds(std::min<uint64_t>(duration_ms, 4 * nat::kMaxTimeout / 1ms));
}

}  // namespace

class Closure::Reader : public replication::SnapshotReader {
 public:
  explicit Reader(const Closure& closure) : closure_(closure) {}

  bool IsFinished() const override { return is_finished_; }

  size_t ReadChunk(Time now, MutableBytes chunk) override {
    proto::ClosureRecord record = closure_.DescribeState(now);
    is_finished_ = ScanMap(closure_.withheld_ports_, cursor_, kMaxPortsPerChunk,
                           [&](Endpoint endpoint, WithheldPort port) {
                             if (port.release_time > now) AddToRecord(now, endpoint, port, record);
                           });
    return WriteRecord(kClosureRecordType, record, chunk);
  }

 private:
  const Closure& closure_;
  std::optional<Endpoint> cursor_;
  bool is_finished_ = false;
};

Duration Closure::GetReuseDelay(Duration idle_timeout) const {
  return std::max(idle_timeout, context_.lost_timeout) +
         context_.settings.nat.port_quarantine_same_remote;
}

Time Closure::GetEndTime(const nat::SessionTable& sessions) const {
  const nat::TickClock& clock = sessions.clock();
  const nat::Tick start_tick = clock.ToTick(start_time_);
  if (!context_.output.MayHaveLostFlows()) {
    return clock.ToTime(sessions.lifetimes().GetStaleLeaseEndTick(start_tick));
  }
  const Time idle_start =
      std::max(start_time_, clock.ToTime(sessions.lifetimes().GetLateUseTick(start_tick)));
  const nat::IdleTimeouts& longest = context_.longest_timeouts;
  return idle_start + GetReuseDelay(std::max({longest.tcp_established, longest.tcp_opening,
                                              longest.tcp_closed, longest.udp, longest.icmp}));
}

bool Closure::IsWithholdingPorts(Time now, Ipv4Address address) const {
  return IsClosed() ||
         std::any_of(withheld_ports_.lower_bound({address, 0}),
                     withheld_ports_.upper_bound({address, UINT16_MAX}),
                     [now](const auto& entry) { return now < entry.second.release_time; });
}

bool Closure::IsWithheld(Time now, Endpoint public_endpoint) const {
  if (withheld_ports_.empty()) return false;
  const auto found = withheld_ports_.find(public_endpoint);
  return found != withheld_ports_.end() && now < found->second.release_time;
}

void Closure::Close(Time now, Epoch reset_epoch, replication::Log& log) {
  reset_epoch_ = reset_epoch;
  start_time_ = now;
  LogRecord(kClosureRecordType, DescribeState(now), log);
}

void Closure::RecordUnmatchedPacket(Time now, const packet::PacketView& packet,
                                    replication::Log& log) {
  const Endpoint endpoint = packet.flow_destination;
  if (!IsClosed() && (!IsWithheld(now, endpoint) || withheld_ports_.at(endpoint).is_displaced))
    return;
  // Other packets are scans and backscatter, or answer a packet that the gateway no longer sends.
  const bool is_segment = packet.kind == packet::PacketKind::kTcp &&
                          !packet.HasTcpFlag(packet::tcp::kSyn) &&
                          !packet.HasTcpFlag(packet::tcp::kRst);
  if (!is_segment && packet.kind != packet::PacketKind::kUdp) return;
  const nat::IdleTimeouts& longest = context_.longest_timeouts;
  const Duration delay = GetReuseDelay(is_segment ? longest.tcp_established : longest.udp);
  if (IsWithheld(now + delay, endpoint)) return;
  WithholdPort(now, endpoint, {now + delay + delay / kSlackDivisor}, log);
}

void Closure::WithholdDisplacedPort(Time now, Endpoint public_endpoint, Time release_time,
                                    replication::Log& log) {
  WithholdPort(now, public_endpoint, {release_time, /*is_displaced=*/true}, log);
}

void Closure::ShortenWaitsAfterLeases(Time now, const nat::SessionTable& sessions,
                                      replication::Log& log) {
  if (!awaits_leases_ || sessions.lifetimes().HasStaleLease(sessions.clock().ToTick(now))) return;
  const Duration wait =
      context_.confirmation_timeout + context_.settings.nat.port_quarantine_same_remote;
  LimitDisplacedPorts(now + wait);
  proto::ClosureRecord record;
  record.set_max_displaced_ms(std::chrono::ceil<milliseconds>(wait).count());
  LogRecord(kClosureRecordType, record, log);
}

void Closure::AddToRecord(Time now, Endpoint endpoint, WithheldPort port,
                          proto::ClosureRecord& record) {
  proto::ClosureRecord::WithheldPort& entry = *record.add_withheld_ports();
  entry.set_address(endpoint.address.value);
  entry.set_port(endpoint.port);
  entry.set_remaining_ms(std::chrono::ceil<milliseconds>(port.release_time - now).count());
  entry.set_is_displaced(port.is_displaced);
}

void Closure::WithholdPort(Time now, Endpoint endpoint, WithheldPort port, replication::Log& log) {
  SetPort(endpoint, port);
  proto::ClosureRecord record;
  AddToRecord(now, endpoint, port, record);
  LogRecord(kClosureRecordType, record, log);
}

void Closure::SetPort(Endpoint endpoint, WithheldPort port) {
  if (std::exchange(withheld_ports_[endpoint], port).is_displaced) --displaced_port_count_;
  if (port.is_displaced) ++displaced_port_count_;
  (port.is_displaced ? awaits_leases_ : has_lost_ports_) = true;
}

void Closure::LimitDisplacedPorts(Time max_release_time) {
  awaits_leases_ = false;
  for (auto& [endpoint, port] : withheld_ports_) {
    if (port.is_displaced) port.release_time = std::min(port.release_time, max_release_time);
  }
}

void Closure::EraseExpired(Time now) {
  if (withheld_ports_.empty()) return;
  auto entry = withheld_ports_.lower_bound(next_expiry_candidate_);
  for (int count = 0; count < kExpiryCandidatesPerCall && entry != withheld_ports_.end(); ++count) {
    const bool has_expired = entry->second.release_time <= now;
    if (has_expired && entry->second.is_displaced) --displaced_port_count_;
    entry = has_expired ? withheld_ports_.erase(entry) : std::next(entry);
  }
  next_expiry_candidate_ = entry == withheld_ports_.end() ? Endpoint() : entry->first;
  if (withheld_ports_.empty()) has_lost_ports_ = awaits_leases_ = false;
}

proto::ClosureRecord Closure::DescribeState(Time now) const {
  proto::ClosureRecord record;
  record.set_reset_epoch(reset_epoch_);
  if (IsClosed()) record.set_age_ms((now - start_time_) / 1ms);
  return record;
}

absl::Status Closure::ApplyRecord(Time now, Bytes bytes) {
  proto::ClosureRecord record;
  RETURN_IF_ERROR(ParseRecord(bytes, record));
  if (record.has_reset_epoch()) {
    reset_epoch_ = record.reset_epoch();
    start_time_ = now - DecodeDuration(record.age_ms());
  }
  for (const proto::ClosureRecord::WithheldPort& port : record.withheld_ports()) {
    SetPort({{port.address()}, static_cast<uint16_t>(port.port())},
            {now + DecodeDuration(port.remaining_ms()), port.is_displaced()});
  }
  if (record.has_max_displaced_ms())
    LimitDisplacedPorts(now + DecodeDuration(record.max_displaced_ms()));
  return absl::OkStatus();
}

std::unique_ptr<replication::SnapshotReader> Closure::StartSnapshot() const {
  return std::make_unique<Reader>(*this);
}

}  // namespace shardnat::slice
