#pragma once

#include <optional>
#include <vector>

#include "sim/delivery_checker.h"
#include "sim/simulation.h"
#include "store/policy_records.h"

namespace shardnat::sim {

// Adds and removes a rule that denies some of the workload's flows, one rule at a time. The other
// checkers then show that it ends no existing flow, and that its removal restores admission.
class PolicyOperator {
 public:
  PolicyOperator(Simulation& simulation, DeliveryChecker& deliveries)
      : simulation_(simulation), deliveries_(deliveries), random_(simulation.random().Fork()) {}

  void MakeChange();
  // Removes the rule, if there is one, and checks that it has admitted no flow.
  void RemoveRule();

 private:
  void AddRule();
  std::vector<store::ClusterStatePointer> ListWorkerStates() const;  // Of the running shards.
  // The commands refuse a change meanwhile.
  bool HasStoreLostRules() const;
  // Sets `effect_time_` when `policy add` would return.
  void WaitForWorkers(const store::RuleRecord& rule);
  void CheckAdmissions() const;

  Simulation& simulation_;
  DeliveryChecker& deliveries_;
  Random random_;
  std::optional<store::RuleMatch> match_;
  Time addition_time_;
  Time effect_time_ = kNever;
};

}  // namespace shardnat::sim
