#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/address.h"
#include "sim/node.h"
#include "sim/world.h"
#include "store/transaction.h"

namespace shardnat::sim {

enum class Channel : uint8_t { kDatagram, kStoreRequest, kStoreResponse, kWatch };

// What a rule can see of a message at the moment when it is sent.
struct Message {
  Node from;
  Node to;
  Channel channel = Channel::kDatagram;
  MutableBytes datagram;  // Empty on other channels. See sim/frames.h. A filter may corrupt it.
  const store::Transaction* transaction = nullptr;  // Of a store request or response.
  uint16_t source_port = 0;                         // Of a datagram.
};

// Selects the messages that match every member that is set:
//   {.from = {Node::Shard(0)}, .to = {kAllRouters, kStore}, .both_ways = true}
struct Selector {
  std::vector<Node> from;
  std::vector<Node> to;
  bool both_ways = false;
  std::optional<Channel> channel;
  std::function<bool(const Message&)> filter;
};

struct Impairment {
  double loss_probability = 0;
  double duplication_probability = 0;  // Only for datagrams.
  Duration delay{};
  Duration jitter{};  // The bound of a random extra delay, which reorders messages.
};

// A first-in, first-out queue that drops what arrives while it is full.
struct Bottleneck {
  Duration service_time{};   // For each message.
  int max_queue_length = 0;  // In units of `service_time`.
  Duration byte_time{};      // Added to `service_time` for each byte of a datagram.
};

// Carries datagrams and store traffic between nodes, subject to rules that tests add and remove.
class Network {
 public:
  enum class RuleId : uint64_t {};
  using Buffer = std::vector<uint8_t>;
  using Receiver = std::function<void(Endpoint source, Buffer datagram)>;
  using ArrivalObserver = std::function<void(Node node, MutableBytes datagram, Duration delay)>;
  using SendObserver = std::function<void(const Message& message, bool is_lost)>;

  // `baseline` applies to every message.
  Network(World& world, const Impairment& baseline) : world_(world), baseline_(baseline) {}

  RuleId ImpairMessages(Selector selector, const Impairment& impairment);
  RuleId DropMessages(Selector selector);
  // Queues the messages in order, without a time limit.
  RuleId HoldMessages(Selector selector);
  // All selected messages share one queue.
  RuleId LimitRate(Selector selector, const Bottleneck& bottleneck);

  // The rule stays in force after these two.
  void ReleaseHeldMessages(RuleId id);
  void DiscardHeldMessages(RuleId id);
  // These release the held messages. An unknown `id` is ignored.
  void RemoveRule(RuleId id);
  void RemoveAllRules();

  // Whether a rule can select a message between the two nodes, in either direction.
  bool HasRuleBetween(Node first, Node second) const;
  // Considers only the rules that drop or hold datagrams.
  bool CanLoseDatagramsBetween(Node first, Node second) const;
  // How many messages the rule has selected.
  uint64_t GetMatchCount(RuleId id) const { return rules_.at(id).match_count; }

  Impairment& baseline() { return baseline_; }

  // For the simulated machines.
  void BindSocket(Node node, Endpoint endpoint, Receiver receiver);
  // `send_delay` is the time since the sender read its input, which only a pause prolongs.
  void SendDatagram(Node from, Endpoint source, Endpoint destination, Bytes datagram,
                    Duration send_delay = 0s);
  // `observer` gets each datagram on arrival, with its delay including `send_delay`.
  void AddArrivalObserver(ArrivalObserver observer) {
    arrival_observers_.push_back(std::move(observer));
  }
  // `observer` gets each datagram when it is sent. One that a rule holds counts as lost.
  void AddSendObserver(SendObserver observer) { send_observers_.push_back(std::move(observer)); }
  // For a plain packet between a node and kUpstream, the border router. Only the loss of a rule
  // that names kUpstream applies, because nothing beyond the gateway may delay a packet for long.
  // A packet that such a rule would hold, or delay for over `max_delay`, is lost instead.
  bool IsLostAtBorder(Node from, Node to, Duration max_delay = Duration::max());
  // Runs `delivery` when `message` arrives, if it does.
  void SendMessage(const Message& message, Scheduler::Task delivery);

 private:
  struct Rule {
    Selector selector;
    Impairment impairment;
    bool holds_messages = false;
    std::vector<Scheduler::Task> held_deliveries;
    std::optional<Bottleneck> bottleneck;
    Time queue_end_time;  // When the bottleneck will have passed on its last message.
    uint64_t match_count = 0;
  };
  struct Socket {
    Node node;
    Receiver receiver;
  };

  RuleId AddRule(Rule rule);

  World& world_;
  Impairment baseline_;
  std::vector<ArrivalObserver> arrival_observers_;
  std::vector<SendObserver> send_observers_;
  std::map<RuleId, Rule> rules_;
  uint64_t next_rule_number_ = 0;
  absl::flat_hash_map<Endpoint, std::unique_ptr<Socket>> sockets_;
};

}  // namespace shardnat::sim
