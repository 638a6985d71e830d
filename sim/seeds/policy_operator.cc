#include "sim/seeds/policy_operator.h"

#include <algorithm>

#include "policy/rule_changes.h"
#include "shard/shard_worker.h"
#include "sim/draw.h"

namespace shardnat::sim {
namespace {

constexpr Duration kRulePollInterval = 5ms;
// A first packet that is in transit can meet the rule, and a shard may learn of its removal from a
// peer.
constexpr Duration kRuleChangeMargin = 500ms;

bool HasRule(const store::ClusterState& state, const store::RuleRecord& rule) {
  const store::RuleRecord* known = state.rules.Find(rule.id);
  return known != nullptr && known->generation >= rule.generation;
}

}  // namespace

void PolicyOperator::MakeChange() {
  if (!DrawBool(random_, 0.4)) return;
  match_ ? RemoveRule() : AddRule();
}

void PolicyOperator::AddRule() {
  if (HasStoreLostRules()) return;
  store::RuleMatch match{
      .protocol = DrawElement(random_, {packet::Protocol::kTcp, packet::Protocol::kUdp}),
      .port = DrawElement<uint16_t>(random_, {0, 53, 443})};
  if (DrawBool(random_, 0.7)) match.tenant = static_cast<TenantId>(DrawInteger(random_, 1, 2));
  simulation_.WriteTrace(TraceLevel::kEvents, "operator: deny {} to port {} for tenant {}",
                         GetName(match.protocol), match.port,
                         ToNumber(match.tenant.value_or(TenantId{})));
  StoreService& store = simulation_.store();
  store.ExecuteTransaction(
      policy::PlanRuleAddition(store.state()->rules, match, /*is_denied=*/true).value());
  match_ = match;
  addition_time_ = simulation_.now();
  WaitForWorkers(*policy::FindRuleWithMatch(store.state()->rules, match));
}

std::vector<store::ClusterStatePointer> PolicyOperator::ListWorkerStates() const {
  const Cluster& cluster = simulation_.cluster();
  std::vector<store::ClusterStatePointer> states;
  for (int number = 0; number < cluster.GetShardCount(); ++number) {
    const Node shard = Node::Shard(number);
    if (!cluster.IsRunning(shard)) continue;
    for (int index = 0; index < cluster.options().shard_worker_count; ++index) {
      states.push_back(cluster.GetCore<shard::ShardWorker>(shard, index).GetClusterState());
    }
  }
  return states;
}

bool PolicyOperator::HasStoreLostRules() const {
  for (const store::ClusterStatePointer& state : ListWorkerStates()) {
    for (const auto& [id, rule] : state->rules) {
      if (!HasRule(*simulation_.store().state(), rule)) return true;
    }
  }
  return false;
}

void PolicyOperator::WaitForWorkers(const store::RuleRecord& rule) {
  if (std::ranges::all_of(ListWorkerStates(),
                          [&](const auto& state) { return HasRule(*state, rule); })) {
    effect_time_ = simulation_.now();
    return;
  }
  simulation_.ScheduleAfter(kRulePollInterval, [this, rule, time = addition_time_] {
    if (match_ && time == addition_time_) WaitForWorkers(rule);
  });
}

void PolicyOperator::RemoveRule() {
  if (!match_ || HasStoreLostRules()) return;
  CheckAdmissions();
  simulation_.WriteTrace(TraceLevel::kEvents, "operator: remove the rule");
  StoreService& store = simulation_.store();
  if (const store::RuleRecord* rule = policy::FindRuleWithMatch(store.state()->rules, *match_)) {
    store.ExecuteTransaction(policy::PlanRuleRemoval(store.state()->rules, rule->id));
  }
  deliveries_.AddExcuse({DeliveryChecker::Scope::kFirstPackets, addition_time_ - kRuleChangeMargin,
                         simulation_.now() + kRuleChangeMargin, match_->tenant});
  match_.reset();
  effect_time_ = kNever;
}

void PolicyOperator::CheckAdmissions() const {
  const std::deque<Flow>& flows = simulation_.traffic().flows();
  for (const Flow& flow : flows) {
    const packet::FlowKey& key = flow.key;
    if (flow.start_time <= effect_time_ || key.protocol != match_->protocol ||
        key.tenant != match_->tenant.value_or(key.tenant) ||
        (match_->port != 0 && key.remote.port != match_->port)) {
      continue;
    }
    ++simulation_.counters()["denied_flows"];
    // A connection that reuses a tuple keeps its session if the gateway could not verify the close.
    if (!flow.public_endpoint ||
        std::ranges::find(flows, key, &Flow::key)->start_time <= effect_time_) {
      continue;
    }
    simulation_.ReportViolation(fmt::format("policy: {} started at {} and was admitted",
                                            ToString(flow), FormatTime(flow.start_time)));
  }
}

}  // namespace shardnat::sim
