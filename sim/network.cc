#include "sim/network.h"

#include <algorithm>

#include "sim/draw.h"
#include "sim/frames.h"

namespace shardnat::sim {
namespace {

bool IncludesNode(const std::vector<Node>& patterns, Node node) {
  return patterns.empty() || std::any_of(patterns.begin(), patterns.end(),
                                         [&](Node pattern) { return pattern.Includes(node); });
}

bool SelectsDirection(const Selector& selector, Node from, Node to) {
  return IncludesNode(selector.from, from) && IncludesNode(selector.to, to);
}

bool SelectsMessage(const Selector& selector, const Message& message) {
  return selector.channel.value_or(message.channel) == message.channel &&
         (SelectsDirection(selector, message.from, message.to) ||
          (selector.both_ways && SelectsDirection(selector, message.to, message.from))) &&
         (!selector.filter || selector.filter(message));
}

std::string FormatNodes(const std::vector<Node>& nodes) {
  std::string text;
  for (const Node node : nodes) text += (text.empty() ? "" : ",") + ToString(node);
  return text.empty() ? "*" : text;
}

std::string FormatSelector(const Selector& selector) {
  constexpr std::array kChannelNames = {"datagrams", "store requests", "store responses", "watch"};
  return fmt::format("{}{} {} {} {}", selector.filter ? "filtered " : "",
                     selector.channel ? kChannelNames.at(ToNumber(*selector.channel)) : "messages",
                     FormatNodes(selector.from), selector.both_ways ? "<->" : "->",
                     FormatNodes(selector.to));
}

// The combined effect of all impairments on one message.
struct Transit {
  Duration delay{};
  bool is_lost = false;
  bool is_duplicated = false;

  void ApplyImpairment(Random& random, const Impairment& impairment) {
    is_lost |= DrawBool(random, impairment.loss_probability);
    is_duplicated |= DrawBool(random, impairment.duplication_probability);
    delay += DrawDuration(random, impairment.delay, impairment.delay + impairment.jitter);
  }

  void ApplyBottleneck(Time now, const Bottleneck& bottleneck, int64_t byte_count,
                       Time& queue_end_time) {
    const Duration wait_time = std::max(queue_end_time, now) - now;
    is_lost |= wait_time >= bottleneck.max_queue_length * bottleneck.service_time;
    if (is_lost) return;
    delay += wait_time;
    queue_end_time = now + wait_time + bottleneck.service_time + byte_count * bottleneck.byte_time;
  }
};

}  // namespace

Network::RuleId Network::ImpairMessages(Selector selector, const Impairment& impairment) {
  return AddRule({.selector = std::move(selector), .impairment = impairment});
}

Network::RuleId Network::DropMessages(Selector selector) {
  return ImpairMessages(std::move(selector), {.loss_probability = 1});
}

Network::RuleId Network::HoldMessages(Selector selector) {
  return AddRule({.selector = std::move(selector), .holds_messages = true});
}

Network::RuleId Network::LimitRate(Selector selector, const Bottleneck& bottleneck) {
  return AddRule({.selector = std::move(selector), .bottleneck = bottleneck});
}

Network::RuleId Network::AddRule(Rule rule) {
  const RuleId id{next_rule_number_++};
  const Impairment& impairment = rule.impairment;
  world_.WriteTrace(
      TraceLevel::kEvents, "network: rule {} for {}: {}", ToNumber(id),
      FormatSelector(rule.selector),
      rule.holds_messages
          ? "hold"
          : fmt::format("loss {}, duplication {}, delay {}, jitter {}", impairment.loss_probability,
                        impairment.duplication_probability, FormatDuration(impairment.delay),
                        FormatDuration(impairment.jitter)));
  rules_.emplace(id, std::move(rule));
  return id;
}

void Network::ReleaseHeldMessages(RuleId id) {
  for (Scheduler::Task& delivery : rules_.at(id).held_deliveries) {
    world_.ScheduleAfter(baseline_.delay, std::move(delivery));
  }
  DiscardHeldMessages(id);
}

void Network::DiscardHeldMessages(RuleId id) { rules_.at(id).held_deliveries.clear(); }

void Network::RemoveRule(RuleId id) {
  if (!rules_.contains(id)) return;
  world_.WriteTrace(TraceLevel::kEvents, "network: rule {} removed", ToNumber(id));
  ReleaseHeldMessages(id);
  rules_.erase(id);
}

void Network::RemoveAllRules() {
  while (!rules_.empty()) RemoveRule(rules_.begin()->first);
}

bool Network::CanLoseDatagramsBetween(Node first, Node second) const {
  return std::ranges::any_of(rules_, [&](const auto& entry) {
    const Rule& rule = entry.second;
    return (rule.holds_messages || rule.impairment.loss_probability > 0 || rule.bottleneck) &&
           rule.selector.channel.value_or(Channel::kDatagram) == Channel::kDatagram &&
           (SelectsDirection(rule.selector, first, second) ||
            SelectsDirection(rule.selector, second, first));
  });
}

bool Network::HasRuleBetween(Node first, Node second) const {
  return std::any_of(rules_.begin(), rules_.end(), [&](const auto& entry) {
    const Selector& selector = entry.second.selector;
    return SelectsDirection(selector, first, second) || SelectsDirection(selector, second, first);
  });
}

void Network::BindSocket(Node node, Endpoint endpoint, Receiver receiver) {
  sockets_.emplace(endpoint, std::make_unique<Socket>(Socket{node, std::move(receiver)}));
}

void Network::SendDatagram(Node from, Endpoint source, Endpoint destination, Bytes datagram,
                           Duration send_delay) {
  const auto entry = sockets_.find(destination);
  if (entry == sockets_.end()) return;
  const Socket* socket = entry->second.get();
  Buffer buffer(datagram.begin(), datagram.end());
  if (world_.IsTracing(TraceLevel::kFrames)) {
    for (const std::string& line : FormatDatagram(buffer)) {
      world_.WriteTrace(TraceLevel::kFrames, "    {} -> {}: {}", ToString(from),
                        ToString(socket->node), line);
    }
  }
  // Moving `buffer` into the task leaves its bytes where `message` points.
  const Message message{
      .from = from, .to = socket->node, .datagram = buffer, .source_port = source.port};
  SendMessage(message, [this, socket, source, send_time = world_.now() - send_delay,
                        buffer = std::move(buffer)]() mutable {
    for (const ArrivalObserver& observer : arrival_observers_) {
      observer(socket->node, buffer, world_.now() - send_time);
    }
    socket->receiver(source, std::move(buffer));
  });
}

bool Network::IsLostAtBorder(Node from, Node to, Duration max_delay) {
  return std::ranges::any_of(rules_, [&](const auto& entry) {
    const Selector& selector = entry.second.selector;
    const bool names_border =
        std::ranges::count(selector.from, kUpstream) + std::ranges::count(selector.to, kUpstream) >
        0;
    const Duration delay =
        entry.second.holds_messages ? Duration::max() : entry.second.impairment.delay;
    return names_border && SelectsMessage(selector, {.from = from, .to = to}) &&
           (delay > max_delay ||
            DrawBool(world_.random(), entry.second.impairment.loss_probability));
  });
}

void Network::SendMessage(const Message& message, Scheduler::Task delivery) {
  Transit transit;
  transit.ApplyImpairment(world_.random(), baseline_);
  Rule* holding_rule = nullptr;
  for (auto& [id, rule] : rules_) {
    if (message.from == message.to || !SelectsMessage(rule.selector, message)) continue;
    ++rule.match_count;
    if (rule.holds_messages) holding_rule = &rule;
    transit.ApplyImpairment(world_.random(), rule.impairment);
    if (rule.bottleneck) {
      transit.ApplyBottleneck(world_.now(), *rule.bottleneck, std::ssize(message.datagram),
                              rule.queue_end_time);
    }
  }
  if (message.channel == Channel::kDatagram) {
    for (const SendObserver& observer : send_observers_) {
      observer(message, transit.is_lost || holding_rule != nullptr);
    }
  }
  if (transit.is_lost) return;
  if (holding_rule != nullptr) {
    holding_rule->held_deliveries.push_back(std::move(delivery));
    return;
  }
  if (transit.is_duplicated && message.channel == Channel::kDatagram) {
    world_.ScheduleAfter(2 * transit.delay, delivery);
  }
  world_.ScheduleAfter(transit.delay, std::move(delivery));
}

}  // namespace shardnat::sim
