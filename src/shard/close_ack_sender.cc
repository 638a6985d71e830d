#include "shard/close_ack_sender.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "wire/records.h"

namespace shardnat::shard {

void CloseAckSender::SendQueuedAcks(Time now) {
  for (const tunnel::CloseAck& ack : queued_acks_) vms_.PrefetchVm(ack.vm);
  addressed_acks_.clear();
  fastpath::VmLocation location;
  for (uint32_t index = 0; index < queued_acks_.size(); ++index) {
    const VmId vm = queued_acks_[index].vm;
    if (index == 0 || vm != queued_acks_[index - 1].vm) location = vms_.Locate(vm);
    if (location.is_known) {
      addressed_acks_.push_back(
          {fastpath::PackEndpoint(location.attachment.GetHostEndpoint()), index});
    } else {
      drops_.Add(ShardDrop::kUnknownVm);
    }
  }
  std::sort(addressed_acks_.begin(), addressed_acks_.end());

  for (auto next = addressed_acks_.begin(); next != addressed_acks_.end();) {
    message_.clear();
    for (const uint64_t host = next->host; next != addressed_acks_.end() && next->host == host &&
                                           message_.size() < tunnel::kMaxCloseAckCount;
         ++next) {
      message_.push_back(queued_acks_[next->index]);
    }
    // The choice varies, so that a VM whose newest key the host lacks cannot block the others.
    const VmId signing_vm = message_[MixBits(fastpath::ToNanoseconds(now)) % message_.size()].vm;
    hosts_.SendToHost(now, vms_.Locate(signing_vm), tunnel::MessageType::kCloseAcks,
                      wire::EncodeRecords(message_));
  }
  queued_acks_.clear();
}

}  // namespace shardnat::shard
