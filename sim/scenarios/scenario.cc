#include "sim/scenarios/scenario.h"

#include <cstdlib>

#include "base/number.h"
#include "shard/store_relay_message.h"

namespace shardnat::sim {
namespace {

Options ApplyEnvironment(Options options) {
  if (const char* level = std::getenv("SHARDNAT_SIM_TRACE")) {
    options.trace_level = static_cast<TraceLevel>(ParseNumber<uint8_t>(level).value());
  }
  return options;
}

// Also the relayed ones.
Selector SelectStoreWrites(Node shard, bool includes_probes) {
  const auto is_write = [=](const store::Transaction& transaction) {
    return !transaction.writes.empty() &&
           (includes_probes || !replication::IsWriteProbe(transaction));
  };
  const auto is_relayed_write = [=](const Frame& frame) {
    if (frame.type != FrameType::kStoreRelay) return false;
    const shard::StoreRelayMessage message = shard::ParseStoreRelayMessage(frame.body).value();
    const auto* transaction = std::get_if<store::Transaction>(&message.body);
    return transaction != nullptr && is_write(*transaction);
  };
  return {.from = {shard}, .filter = [=](const Message& message) {
            if (message.channel == Channel::kStoreRequest) return is_write(*message.transaction);
            return std::ranges::any_of(ParseFrames(message.datagram), is_relayed_write);
          }};
}

}  // namespace

Scenario::Scenario(const Options& options) : Simulation(ApplyEnvironment(options)) {}

Scenario::~Scenario() {
  replica_checker().CheckAllFlows();
  replica_checker().CheckSessionsAreUnique();
  for (const std::string& violation : violations()) ADD_FAILURE() << violation;
}

Network::RuleId Scenario::CutLinks(std::vector<Node> first, std::vector<Node> second) {
  return network().DropMessages(
      {.from = std::move(first), .to = std::move(second), .both_ways = true});
}

Network::RuleId Scenario::IsolateFromStore(std::vector<Node> shards) {
  const auto is_store_traffic = [](const Message& message) {
    return message.channel != Channel::kDatagram ||
           ContainsFrame(message.datagram, FrameType::kStoreRelay);
  };
  return network().DropMessages(
      {.from = std::move(shards), .both_ways = true, .filter = is_store_traffic});
}

Network::RuleId Scenario::HoldWatch(Node shard) {
  return network().HoldMessages({.to = {shard}, .channel = Channel::kWatch});
}

Network::RuleId Scenario::HoldStoreWrites(Node shard) {
  return network().HoldMessages(SelectStoreWrites(shard, /*includes_probes=*/false));
}

Network::RuleId Scenario::RefuseStoreWrites(Node shard) {
  return network().DropMessages(SelectStoreWrites(shard, /*includes_probes=*/true));
}

Network::RuleId Scenario::HoldFrames(Node from, Node to, FrameType type) {
  const auto has_frame = [type](const Message& message) {
    return ContainsFrame(message.datagram, type);
  };
  return network().HoldMessages({.from = {from}, .to = {to}, .filter = has_frame});
}

}  // namespace shardnat::sim
