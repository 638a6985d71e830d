#include "shard/owner_relay.h"

#include <array>

namespace shardnat::shard {
namespace {

constexpr uint8_t kMaxRouterRelayCount = 3;
// Replicas can briefly disagree about the owner, so input that routers have returned may still have
// to go to the other replica and back.
constexpr uint8_t kMaxRelayCount = kMaxRouterRelayCount + 2;
// Covers the wait of a relayed packet for its commit at the owner.
constexpr Duration kProcessingAllowance = 30ms;

}  // namespace

bool OwnerRelay::CanReplay(const SliceInput& input) {
  return !input.header.history.is_copy && !input.header.marks.is_first_data &&
         (input.kind != SliceInput::Kind::kOutboundPacket ||
          !packet::ParsePacket(input.bytes).CanOpenSession());
}

const wire::Link* OwnerRelay::FindLink(store::ReplicaId owner) {
  const wire::Link* link = context_.UsePeerLink(slice_, owner.shard);
  const bool is_up = link != nullptr && link->IsUp();
  return is_up && link->GetPeerIncarnation() == owner.incarnation ? link : nullptr;
}

Time OwnerRelay::GetRelayTime(const store::SliceRecord& record, const SliceInput& input,
                              Time arrival_time) {
  const wire::HeartbeatSettings& heartbeat = context_.config.link.shard_heartbeat;
  const wire::Link* link = FindLink(record.owner);
  const bool is_copy = input.header.history.is_copy;
  // Routers turn to the buddy before its link to a dead owner goes down. So what a replay cannot
  // recover waits until the owner has run after its arrival.
  if (!CanReplay(input) && link != nullptr && link->GetPeerActivityTime() < arrival_time)
    return kNever;
  if (link == nullptr) {
    // A router sends the input back until the owner has announced itself. The last attempt allows
    // for a new owner that has only begun to miss this replica's heartbeats.
    const std::array<Duration, kMaxRouterRelayCount> delays = {0s, heartbeat.interval,
                                                               2 * heartbeat.GetTimeout()};
    if (input.relay_count >= delays.size()) return kNever;
    // A copy waits until the fabric has noticed a dead owner, which is after a normal takeover.
    return arrival_time + (is_copy ? delays.back() : delays[input.relay_count]);
  }
  // A shard that relays input here believes that this replica is the owner, and this replica may be
  // about to learn the same.
  return input.relay_count == 0 ? arrival_time : arrival_time + heartbeat.interval / 2;
}

void OwnerRelay::RelayInput(store::ReplicaId owner, const SliceInput& input) {
  if (input.relay_count >= kMaxRelayCount) {
    return context_.drops.Add(ShardDrop::kRelayLimit);
  }
  SliceInput relayed = input;
  ++relayed.relay_count;
  context_.counters.Add(ShardCounter::kFramesRelayed);
  PacketOutput& output = context_.data_path.output();
  if (FindLink(owner) == nullptr) return output.SendToSlice(context_.now, relayed);
  tunnel::TransitHistory& history = relayed.header.history;
  const bool keeps_copy = !history.is_copy &&
                          history.kept_copy_count < tunnel::HopHeader::kMaxKeptCopyCount &&
                          byte_count_ < context_.config.hold_queue_bytes;
  history.kept_copy_count += keeps_copy;
  const store::ShardRegistration& shard =
      *context_.peers.FindRegistration(*context_.cluster_state, owner.shard);
  output.SendToSlice(context_.now, relayed,
                     GetWorkerEndpoint(shard.endpoint, GetWorkerIndex(slice_, shard.worker_count),
                                       SocketIndex::kPrimary));
  if (!keeps_copy) return;
  byte_count_ += StoredInput::GetByteCount(input);
  copies_.push_back({StoredInput(input), owner, context_.now});
}

void OwnerRelay::Poll(absl::FunctionRef<void(const SliceInput&)> handle_copy) {
  for (; !copies_.empty(); copies_.pop_front()) {
    const Copy& copy = copies_.front();
    SliceInput input = copy.input.GetView();
    if (const wire::Link* link = FindLink(copy.owner)) {
      if (link->GetAcknowledgedTime() < copy.send_time + kProcessingAllowance) return;
    } else {
      input.header.history.is_copy = true;
      context_.counters.Add(ShardCounter::kFramesReplayed);
      handle_copy(input);
    }
    byte_count_ -= StoredInput::GetByteCount(input);
  }
}

}  // namespace shardnat::shard
