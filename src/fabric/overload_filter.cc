#include "fabric/overload_filter.h"

#include <algorithm>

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

// Refused senders retry together, and a connection causes most of its load long after its SYN. So
// after a full queue, the accepted fraction of the SYNs needs this long to return to 1.
constexpr Duration kRecoveryTime = 2s;
// Bulk transfers can keep the queue full, and refusing all SYNs would not shorten it.
constexpr double kSynCreditPerDatagram = 1.0 / 256;
constexpr double kMaxSynCredit = 64;

bool IsInitialSyn(tunnel::Type type, Bytes datagram) {
  return type == tunnel::Type::kOutbound && datagram.size() > sizeof(tunnel::AttachedHeader) &&
         packet::ParsePacket(datagram.subspan(sizeof(tunnel::AttachedHeader))).IsInitialSyn();
}

}  // namespace

bool OverloadFilter::TryAcceptDatagram(Time now, const Datagram& datagram) {
  if ((!is_worker_saturated_ && now >= recovery_end_time_) || datagram.wait_time <= 0s) return true;
  const Bytes bytes = datagram.bytes;
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(bytes);
  if (!hop || (hop->type != tunnel::Type::kOutbound && hop->type != tunnel::Type::kInbound))
    return true;

  ForgetDatagramsUntil(now - datagram.wait_time);
  const size_t length = accepted_datagrams_.size();
  const size_t full_length = std::max<size_t>(
      kFullQueueLength, length * kFullQueueDelay / std::min(datagram.wait_time, kFullQueueDelay));
  if (length == full_length) recovery_end_time_ = now + kRecoveryTime;

  const uint64_t key =
      IdentifyAccount(hop->type, bytes.data() + sizeof(*hop), bytes.data() + bytes.size()).GetKey();
  const auto account = account_lengths_.find(key);
  const size_t account_length = account == account_lengths_.end() ? 0 : account->second;
  const size_t share = full_length / kShareDivisor;
  if (IsInitialSyn(hop->type, bytes)) {
    if (!TryAcceptSyn(account_length < share / 2 ? GetSynFraction(now) : 0)) {
      ++syn_drop_count_;
      return false;
    }
  } else if (account_length >= share) {
    ++share_drop_count_;
    return false;
  }
  accepted_datagrams_.push_back({now, key});
  ++account_lengths_[key];
  syn_credit_ = std::min(syn_credit_ + kSynCreditPerDatagram, kMaxSynCredit);
  return true;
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
    accepted_datagrams_.pop_front();
  }
}

void OverloadFilter::AddDropCounters(CounterMap& total) const {
  total["socket_overload_syn"] += syn_drop_count_;
  total["socket_share_full"] += share_drop_count_;
}

}  // namespace shardnat::fabric
