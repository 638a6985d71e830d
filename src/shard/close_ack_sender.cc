#include "shard/close_ack_sender.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "nat/session_table.h"
#include "wire/records.h"

namespace shardnat::shard {

void CloseAckSender::QueueAcks(std::span<const tunnel::CloseAck> acks) {
  nat::PrefetchBatch<VmId> vms;
  for (const tunnel::CloseAck& ack : acks) vms.push_back(ack.vm);
  vms_.PrefetchVms(vms);
  for (const tunnel::CloseAck& ack : acks) {
    const fastpath::VmLocation location = vms_.Locate(ack.vm);
    if (location.is_known) {
      const uint64_t host = fastpath::PackEndpoint(location.attachment.GetHostEndpoint());
      groups_[(MixBits(host) >> 32) % kGroupCount].push_back({host, ack});
    } else {
      drops_.Add(ShardDrop::kUnknownVm);
    }
  }
}

void CloseAckSender::SendDueAcks(Time now) {
  // A late worker catches up over several calls.
  constexpr size_t kMaxAckCount = 512;
  next_turn_time_ = std::max(next_turn_time_, now - tunnel::kMaxCloseAckDelay);
  for (size_t count = 0; next_turn_time_ <= now && count < kMaxAckCount;
       next_turn_time_ += kTurnInterval) {
    std::vector<AddressedAck>& acks = groups_[next_group_++ % kGroupCount];
    count += acks.size();
    SendGroup(now, acks);
  }
}

void CloseAckSender::SendGroup(Time now, std::vector<AddressedAck>& acks) {
  std::ranges::sort(acks, {}, &AddressedAck::host);
  for (auto next = acks.begin(); next != acks.end();) {
    const uint64_t host = next->host;
    message_.clear();
    for (; next != acks.end() && next->host == host && message_.size() < tunnel::kMaxCloseAckCount;
         ++next) {
      message_.push_back(next->ack);
    }
    // The choice varies, so that a VM whose newest key the host lacks cannot block the others.
    const fastpath::VmLocation signer =
        vms_.Locate(message_[MixBits(fastpath::ToNanoseconds(now)) % message_.size()].vm);
    // If that VM has left meanwhile, the host repeats the notices of the others.
    if (signer.is_known && fastpath::PackEndpoint(signer.attachment.GetHostEndpoint()) == host) {
      hosts_.SendToHost(now, signer, tunnel::MessageType::kCloseAcks,
                        wire::EncodeRecords(message_));
    }
  }
  // A burst must not keep its memory.
  const bool is_oversized = acks.capacity() > 4 * acks.size() + tunnel::kMaxCloseAckCount;
  acks.clear();
  if (is_oversized) acks.shrink_to_fit();
}

}  // namespace shardnat::shard
