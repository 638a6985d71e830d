#include "sim/seeds/usage_checker.h"

#include "shard/shard_worker.h"
#include "sim/frames.h"
#include "tunnel/datagram.h"

namespace shardnat::sim {
namespace {

constexpr Duration kUsageCollectionInterval = 400ms;
constexpr Duration kMaxTransitDuration = 10s;

}  // namespace

UsageChecker::UsageChecker(Simulation& simulation)
    : simulation_(simulation), cluster_(simulation.cluster()) {
  simulation.network().AddArrivalObserver(
      [this](Node node, MutableBytes datagram, Duration) { RecordArrival(node, datagram); });
  simulation.network().AddSendObserver([this](const Message& message, bool is_lost) {
    if (is_lost) RecordLostRelay(message);
  });
  ScheduleCheck();
}

void UsageChecker::ScheduleCheck() {
  simulation_.ScheduleAfter(kUsageCollectionInterval, [this] {
    CheckCounts();
    ScheduleCheck();
  });
}

void UsageChecker::RecordArrival(Node node, Bytes datagram) {
  const Bytes packet = kAllShards.Includes(node) ? GetTunneledPacket(datagram) : Bytes();
  if (packet.empty()) return;
  const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram).value();
  const FrameType type = ParseFrames(datagram).front().type;
  if (type != FrameType::kOutbound && type != FrameType::kLookup && type != FrameType::kInbound) {
    return;
  }
  // A packet that a shard has relayed is an original again only if the network has duplicated it.
  if (!hop.IsCopy() &&
      (hop.type != tunnel::Type::kSliceMessage ||
       !relayed_datagrams_.insert(std::string(AsStringView(datagram.subspan(sizeof(hop)))))
            .second)) {
    max_bytes_[ToNumber(type == FrameType::kInbound ? Side::kServer : Side::kVm)] += packet.size();
  }
  const packet::PacketView view = packet::ParsePacket(packet);
  const std::optional<PacketId> id = FindPacketTag(view);
  if (!id || *id >= simulation_.traffic().packets().size()) return;
  // A duplicate that arrives after the delivery must not count twice.
  if (!transits_.contains(*id) && simulation_.traffic().packets()[*id].delivery_time != kNever) {
    return;
  }
  Transit& transit = transits_.try_emplace(*id, Transit{packet.size()}).first->second;
  // Another replica relays the packet, and may then translate its own copy.
  const auto status = cluster_.GetReplicaStatus(node, hop.slice);
  transit.may_be_unbilled |= hop.IsCopy() || !status || status->role != replication::Role::kOwner;
  transit.run_numbers.try_emplace(node, cluster_.GetWorker(node).run_number());
}

// An owner relays the packets that it has held in a handoff, and may then translate its own copies.
void UsageChecker::RecordLostRelay(const Message& message) {
  const Bytes packet = GetTunneledPacket(message.datagram);
  if (packet.empty() || !kAllShards.Includes(message.from) || !kAllShards.Includes(message.to)) {
    return;
  }
  const std::optional<PacketId> id = FindPacketTag(packet::ParsePacket(packet));
  if (id && transits_.contains(*id)) transits_.at(*id).may_be_unbilled = true;
}

void UsageChecker::CollectCounts() {
  for (int number = 0; number < cluster_.GetShardCount(); ++number) {
    const Node shard = Node::Shard(number);
    if (!cluster_.IsResponsive(shard)) continue;
    for (int index = 0; index < cluster_.options().shard_worker_count; ++index) {
      auto& writer = cluster_.GetCore<shard::ShardWorker>(shard, index).GetVmWriter();
      for (std::optional<size_t> cursor = 0; cursor;) {
        for (const auto& [attachment, traffic] : writer.TakeUsage(cursor)) {
          counted_bytes_[attachment.vm][ToNumber(Side::kVm)] += traffic.outbound_bytes;
          counted_bytes_[attachment.vm][ToNumber(Side::kServer)] += traffic.inbound_bytes;
        }
      }
    }
  }
}

bool UsageChecker::ResolveTransit(const SentPacket& packet, const Transit& transit) {
  // Until the delivery, an arrival at the owner would create a new Transit that lacks the mark.
  if (packet.delivery_time == kNever) {
    return packet.send_time < simulation_.now() - kMaxTransitDuration;
  }
  if (transit.may_be_unbilled) return true;
  for (const auto& [shard, run_number] : transit.run_numbers) {
    if (!cluster_.IsRunning(shard) || cluster_.GetWorker(shard).run_number() != run_number) {
      return true;
    }
    if (!cluster_.IsResponsive(shard)) return false;
  }
  min_bytes_[packet.flow->vm][ToNumber(packet.sender)] += transit.size;
  simulation_.counters()["required_usage_bytes"] += transit.size;
  return true;
}

void UsageChecker::CheckCounts() {
  CollectCounts();
  std::erase_if(transits_, [&](const auto& entry) {
    return ResolveTransit(simulation_.traffic().packets()[entry.first], entry.second);
  });
  for (const Side sender : {Side::kVm, Side::kServer}) {
    const size_t index = ToNumber(sender);
    const char* direction = sender == Side::kVm ? "outbound" : "inbound";
    for (const auto& [vm, bytes] : min_bytes_) {
      if (counted_bytes_[vm][index] >= bytes[index]) continue;
      simulation_.ReportViolation(
          fmt::format("usage: the shards counted {} {} bytes of VM {}, but {} were delivered",
                      counted_bytes_[vm][index], direction, ToNumber(vm), bytes[index]));
    }
    uint64_t total = 0;
    for (const auto& [vm, bytes] : counted_bytes_) total += bytes[index];
    if (total <= max_bytes_[index]) continue;
    simulation_.ReportViolation(
        fmt::format("usage: the shards counted {} {} bytes, but got only {} as originals", total,
                    direction, max_bytes_[index]));
  }
}

}  // namespace shardnat::sim
