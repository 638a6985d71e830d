#include "fabric/overload_filter.h"

#include <algorithm>

#include "absl/hash/hash.h"
#include "fabric/account.h"
#include "packet/packet_view.h"
#include "tunnel/datagram.h"

namespace shardnat::fabric {
namespace {

// The queue is full once it reaches both. A stall causes only the delay, and a burst of merged
// datagrams only the length.
constexpr Duration kFullQueueDelay = 50ms;
constexpr size_t kFullQueueLength = 2048;
// One account may have 1 / kShareDivisor of a full queue. It loses its SYNs from half of that on.
constexpr size_t kShareDivisor = 4;
// From this on the socket is about to overflow, and from `max_queue_delay_` on its packets expire.
constexpr double kMaxBufferUtilization = 7.0 / 8;
// The backlog after a fault drains by itself, so at first shares apply only at those limits. Once
// it has lasted for kMaxBacklogDuration, they start at `max_backlog_delay_` too, and stay until
// none has been exceeded for kMaxBacklogDuration.
constexpr Duration kMaxBacklogDuration = 2s;
// Bounds `records_` while only a router's device has input.
constexpr Duration kMaxRecordAge = 1s;

// A flow is bulk above kBulkFlowCount datagrams. Each flow's count halves after kHalvingInterval
// datagrams of all flows, so up to 2,048 flows can remain bulk.
constexpr size_t kBulkFlowCount = 8;
constexpr uint64_t kHalvingInterval = 16'384;

// Refused senders retry together, and a connection causes most of its load long after its SYN. So
// after a full queue, the accepted fraction of the SYNs needs this long to return to 1.
constexpr Duration kRecoveryTime = 2s;
// Established flows can keep the queue full, and refusing all SYNs would not shorten it.
constexpr double kSynCreditPerDatagram = 1.0 / 256;
constexpr double kMaxSynCredit = 64;

// Returns a default view unless `datagram` has a valid packet.
packet::PacketView ParseInnerPacket(tunnel::Type type, Bytes datagram) {
  const size_t offset =
      type == tunnel::Type::kOutbound ? sizeof(tunnel::AttachedHeader) : sizeof(tunnel::HopHeader);
  const auto view = packet::ParsePacket(datagram.subspan(std::min(offset, datagram.size())));
  return view.IsValid() ? view : packet::PacketView();
}

}  // namespace

OverloadFilter::OverloadFilter(Duration max_packet_age)
    : max_queue_delay_(max_packet_age * 5 / 6), max_backlog_delay_(max_packet_age * 2 / 3) {}

bool OverloadFilter::TryAcceptDatagram(Time now, const Datagram& datagram) {
  if (!is_worker_saturated_) backlog_start_time_ = kNever;
  if (!IsActive(now) || datagram.wait_time <= 0s) return true;
  const Bytes bytes = datagram.bytes;
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(bytes);
  if (!hop || (hop->type != tunnel::Type::kOutbound && hop->type != tunnel::Type::kInbound))
    return true;

  backlog_start_time_ =
      datagram.wait_time < kFullQueueDelay ? kNever : std::min(backlog_start_time_, now);
  ForgetDatagramsUntil(now - datagram.wait_time);
  const auto [read_count, length] = total_counts_;
  const size_t full_length = std::max<size_t>(
      kFullQueueLength, length * kFullQueueDelay / std::min(datagram.wait_time, kFullQueueDelay));
  const bool is_at_limit =
      datagram.wait_time >= max_queue_delay_ || buffer_utilization_ >= kMaxBufferUtilization;
  if (backlog_start_time_ <= now - kMaxBacklogDuration &&
      (is_at_limit || datagram.wait_time >= max_backlog_delay_)) {
    share_end_time_ = now + kMaxBacklogDuration;
  }
  share_start_time_ = now < share_end_time_ ? std::min(share_start_time_, now) : kNever;
  // One account's flood lengthens the others' parts of the queue, until its share has drained it.
  const bool has_flood_backlog = 2 * GetAccountCounts(majority_key_).read_count > read_count &&
                                 share_start_time_ > now - kMaxBacklogDuration;
  // Bulk transfers fill any queue, and would take the capacity that refused connections free.
  const bool is_mostly_bulk = 2 * bulk_length_ > length;
  if (length == full_length && !is_mostly_bulk && !has_flood_backlog)
    recovery_end_time_ = now + kRecoveryTime;

  const uint64_t key =
      IdentifyAccount(hop->type, bytes.data() + sizeof(*hop), bytes.data() + bytes.size()).GetKey();
  const DatagramCounts account = GetAccountCounts(key);
  const bool is_large_account = account.read_count >= read_count / kShareDivisor;
  const size_t share = full_length / kShareDivisor;
  const packet::PacketView view = ParseInnerPacket(hop->type, bytes);
  const bool is_bulk = CountFlowPacket(key, view);
  bool is_accepted = true;
  if ((is_bulk || !is_mostly_bulk) && (is_large_account || !has_flood_backlog)) {
    if (hop->type == tunnel::Type::kOutbound && view.IsInitialSyn()) {
      is_accepted = TryAcceptSyn(account.accepted_count < share / 2 ? GetSynFraction(now) : 0);
      syn_drop_count_ += !is_accepted;
    } else if (account.accepted_count >= share &&
               (now < share_end_time_ || (is_at_limit && is_large_account))) {
      if (now < share_end_time_) share_end_time_ = now + kMaxBacklogDuration;
      is_accepted = false;
      ++share_drop_count_;
    }
  }
  RecordDatagram({now, key, is_bulk, is_accepted});
  if (is_accepted) syn_credit_ = std::min(syn_credit_ + kSynCreditPerDatagram, kMaxSynCredit);
  return is_accepted;
}

void OverloadFilter::RecordPlainPacket(Time now, const packet::PacketView& packet) {
  if (!IsActive(now)) return;
  ForgetDatagramsUntil(now - kMaxRecordAge);
  const uint64_t key = Account{tunnel::Type::kInbound}.GetKey();
  RecordDatagram({now, key, CountFlowPacket(key, packet), /*is_accepted=*/true});
}

OverloadFilter::DatagramCounts OverloadFilter::GetAccountCounts(uint64_t account_key) const {
  const auto account = account_counts_.find(account_key);
  return account == account_counts_.end() ? DatagramCounts() : account->second;
}

void OverloadFilter::RecordDatagram(const DatagramRecord& record) {
  records_.push_back(record);
  AdjustCounts(record, 1);
}

void OverloadFilter::AdjustCounts(const DatagramRecord& record, int change) {
  DatagramCounts& account = account_counts_[record.account_key];
  for (DatagramCounts* counts : {&account, &total_counts_}) {
    counts->read_count += change;
    if (record.is_accepted) counts->accepted_count += change;
  }
  if (record.is_accepted && record.is_bulk) bulk_length_ += change;
  if (2 * account.read_count > total_counts_.read_count) majority_key_ = record.account_key;
  if (account.read_count == 0) account_counts_.erase(record.account_key);
}

bool OverloadFilter::CountFlowPacket(uint64_t account_key, const packet::PacketView& packet) {
  if (++packet_count_ % kHalvingInterval == 0) {
    absl::erase_if(flow_counts_, [](const auto& entry) { return entry.second == 1; });
    for (auto& [hash, count] : flow_counts_) count /= 2;
  }
  const uint64_t flow_hash = absl::HashOf(account_key, packet.flow_source, packet.flow_destination);
  return ++flow_counts_[flow_hash] > kBulkFlowCount;
}

double OverloadFilter::GetSynFraction(Time now) const {
  return now >= recovery_end_time_ ? 1 : 1 - 1.0 * (recovery_end_time_ - now) / kRecoveryTime;
}

bool OverloadFilter::TryAcceptSyn(double fraction) {
  syn_credit_ += fraction;
  if (syn_credit_ < 1) return false;
  --syn_credit_;
  return true;
}

void OverloadFilter::ForgetDatagramsUntil(Time time) {
  for (; !records_.empty() && records_.front().read_time <= time; records_.pop_front()) {
    AdjustCounts(records_.front(), -1);
  }
}

void OverloadFilter::AddDropCounters(CounterMap& total) const {
  total["socket_overload_syn"] += syn_drop_count_;
  total["socket_share_full"] += share_drop_count_;
}

}  // namespace shardnat::fabric
