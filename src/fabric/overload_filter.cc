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
// The backlog after a fault drains without loss. So shares start only once a backlog has lasted
// for kMaxBacklogDuration and nears the default `max_packet_age` or socket buffer. They end once
// none has been exceeded for kMaxBacklogDuration.
constexpr Duration kMaxBacklogDuration = 2s;
constexpr Duration kMaxBacklogDelay = 600ms;
constexpr size_t kMaxBacklogLength = 16'384;
// Bounds `accepted_datagrams_` while only a router's device has input.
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
  const size_t length = accepted_datagrams_.size();
  const size_t full_length = std::max<size_t>(
      kFullQueueLength, length * kFullQueueDelay / std::min(datagram.wait_time, kFullQueueDelay));
  // Bulk transfers fill any queue, and would take the capacity that refused connections free.
  const bool is_mostly_bulk = 2 * bulk_length_ > length;
  if (length == full_length && !is_mostly_bulk) recovery_end_time_ = now + kRecoveryTime;
  if (backlog_start_time_ <= now - kMaxBacklogDuration &&
      (datagram.wait_time >= kMaxBacklogDelay || length >= kMaxBacklogLength)) {
    share_end_time_ = now + kMaxBacklogDuration;
  }

  const uint64_t key =
      IdentifyAccount(hop->type, bytes.data() + sizeof(*hop), bytes.data() + bytes.size()).GetKey();
  const auto account = account_lengths_.find(key);
  const size_t account_length = account == account_lengths_.end() ? 0 : account->second;
  const size_t share = full_length / kShareDivisor;
  const packet::PacketView view = ParseInnerPacket(hop->type, bytes);
  const bool is_bulk = CountFlowPacket(key, view);
  if (is_bulk || !is_mostly_bulk) {
    if (hop->type == tunnel::Type::kOutbound && view.IsInitialSyn()) {
      if (!TryAcceptSyn(account_length < share / 2 ? GetSynFraction(now) : 0)) {
        ++syn_drop_count_;
        return false;
      }
    } else if (account_length >= share && now < share_end_time_) {
      share_end_time_ = now + kMaxBacklogDuration;
      ++share_drop_count_;
      return false;
    }
  }
  RecordDatagram({now, key, is_bulk});
  syn_credit_ = std::min(syn_credit_ + kSynCreditPerDatagram, kMaxSynCredit);
  return true;
}

void OverloadFilter::RecordPlainPacket(Time now, const packet::PacketView& packet) {
  if (!IsActive(now)) return;
  ForgetDatagramsUntil(now - kMaxRecordAge);
  const uint64_t key = Account{tunnel::Type::kInbound}.GetKey();
  RecordDatagram({now, key, CountFlowPacket(key, packet)});
}

void OverloadFilter::RecordDatagram(const AcceptedDatagram& datagram) {
  accepted_datagrams_.push_back(datagram);
  bulk_length_ += datagram.is_bulk;
  ++account_lengths_[datagram.account_key];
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
  while (!accepted_datagrams_.empty() && accepted_datagrams_.front().read_time <= time) {
    const auto account = account_lengths_.find(accepted_datagrams_.front().account_key);
    if (--account->second == 0) account_lengths_.erase(account);
    bulk_length_ -= accepted_datagrams_.front().is_bulk;
    accepted_datagrams_.pop_front();
  }
}

void OverloadFilter::AddDropCounters(CounterMap& total) const {
  total["socket_overload_syn"] += syn_drop_count_;
  total["socket_share_full"] += share_drop_count_;
}

}  // namespace shardnat::fabric
