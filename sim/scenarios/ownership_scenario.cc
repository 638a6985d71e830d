#include "sim/scenarios/ownership_scenario.h"

#include "placement/maglev.h"

namespace shardnat::sim {
namespace {

constexpr int kPacketsPerMillisecond = 50;

bool ContainsItem(const replication::Message& message, replication::ItemKind kind) {
  const auto* segment = std::get_if<replication::Segment>(&message);
  if (segment == nullptr) return false;
  Bytes items = segment->items;
  while (const std::optional<replication::Item> item = replication::TakeItem(items)) {
    if (item->kind == kind) return true;
  }
  return false;
}

}  // namespace

OwnershipScenario::OwnershipScenario(const Options& options) : Scenario(options) {
  // With a single port, a new flow must wait for that port, so no other slice may be active.
  if (options.shard.slice.nat.first_port == options.shard.slice.nat.last_port) {
    const store::ClusterStatePointer state = store().state();
    std::vector<placement::SliceEntry> slices = state->map->contents().slices;
    for (placement::SliceEntry& slice : slices) slice.weight = slice.id == kSlice ? 1 : 0;
    store::Transaction transaction;
    store::AddCompareAndSwap(transaction, *placement::CreateNextMap(*state->map, slices).value(),
                             state->map_revision);
    store().ExecuteTransaction(transaction);
  }
  RunFor(1s);
}

FlowSpec OwnershipScenario::MakeFlowSpec(packet::Protocol protocol, int host) const {
  return PlaceOnSlice({GetVm(1, host), protocol}, kSlice);
}

void OwnershipScenario::ConnectFlows(int count) {
  constexpr int kFlowsPerRemotePort = 10'000;
  FlowSpec spec = MakeFlowSpec();
  for (int index = 1; index <= count; ++index) {
    traffic().OpenFlow(spec);
    if (index % kFlowsPerRemotePort == 0) ++spec.remote.port;
    if (index % kPacketsPerMillisecond == 0) RunFor(1ms);
  }
  RunFor(100ms);
  const auto end = traffic().flows().end();
  EXPECT_EQ(std::count_if(end - count, end, std::mem_fn(&Flow::is_established)), count);
}

void OwnershipScenario::AuditAllFlows() {
  for (const Side side : {Side::kServer, Side::kVm}) {
    const size_t first_packet = traffic().packets().size();
    for (const Flow& flow : traffic().flows()) {
      if (flow.public_endpoint && !flow.IsClosed()) traffic().SendPacket(flow, side);
      if (flow.index % kPacketsPerMillisecond == 0) RunFor(1ms);
    }
    RunFor(1s);
    EXPECT_LT(GetMaxPacketDelay(first_packet), 1s);
  }
}

Duration OwnershipScenario::GetMaxPacketDelay(size_t first_packet, int64_t max_stranded_count) {
  Duration max_delay{};
  for (size_t index = first_packet; index < traffic().packets().size(); ++index) {
    const SentPacket& packet = traffic().packets()[index];
    if (packet.IsLostAtFailure() && --max_stranded_count >= 0) continue;
    if (packet.delivery_time == kNever) {
      WriteTrace(TraceLevel::kEvents, "packet {} of {} is lost", packet.id, ToString(*packet.flow));
      return Duration::max();
    }
    max_delay = std::max(max_delay, packet.delivery_time - packet.send_time);
  }
  return max_delay;
}

void OwnershipScenario::ApplySwap() {
  store().ExecuteTransaction(
      {.writes = {store::EncodeRecord(replication::MakeSwappedRecord(GetSlice(kSlice)))}});
}

bool OwnershipScenario::WaitForRole(Node shard, replication::Role role, Duration timeout) {
  return RunUntil(
      [&] {
        const auto status = cluster().GetReplicaStatus(shard, kSlice);
        return status && status->role == role;
      },
      timeout);
}

bool OwnershipScenario::WaitForMatch(Network::RuleId rule, Duration timeout) {
  return RunUntil([&] { return network().GetMatchCount(rule) > 0; }, timeout);
}

Selector SelectReplicationMessages(
    Node from, Node to, const std::function<bool(const replication::Message&)>& is_selected) {
  const auto has_message = [is_selected](const Message& message) {
    return std::ranges::any_of(ParseFrames(message.datagram), [&](const Frame& frame) {
      return frame.type == FrameType::kReplication &&
             is_selected(replication::ParseMessage(frame.body).value());
    });
  };
  return {.from = {from}, .to = {to}, .channel = Channel::kDatagram, .filter = has_message};
}

Selector SelectStreamItems(Node from, Node to, replication::ItemKind kind) {
  return SelectReplicationMessages(
      from, to, [kind](const auto& message) { return ContainsItem(message, kind); });
}

}  // namespace shardnat::sim
