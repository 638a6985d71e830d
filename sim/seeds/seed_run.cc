#include "sim/seeds/seed_run.h"

#include "sim/dead_sessions.h"
#include "sim/delivery_checker.h"
#include "sim/draw.h"
#include "sim/seeds/address_operator.h"
#include "sim/seeds/fault_injector.h"
#include "sim/seeds/lasting_faults.h"
#include "sim/seeds/policy_operator.h"
#include "sim/seeds/random_operator.h"
#include "sim/seeds/usage_checker.h"
#include "sim/seeds/workload.h"

namespace shardnat::sim {
namespace {

using Scope = DeliveryChecker::Scope;

// The bounds for the timers of UseShortTimers().
constexpr Duration kMaxPacketDelay = 500ms;
constexpr Duration kMaxOutage = 700ms;
constexpr Duration kMapPropagationDelay = 100ms;
constexpr Duration kRecoveryTimeout = 10s;
constexpr Duration kMaxDeadSessionLifetime = 4s;

constexpr Duration kInvariantCheckInterval = 150ms;
constexpr Duration kPollInterval = 50ms;
constexpr int kMaxTransmissionCount = 20;
constexpr size_t kServerCount = 20;

class SeedRun {
 public:
  explicit SeedRun(const SeedPlan& plan)
      : plan_(plan),
        simulation_(plan.options),
        random_(simulation_.random().Fork()),
        deliveries_(simulation_, simulation_.traffic(), kMaxPacketDelay),
        operator_(simulation_, plan),
        injector_(simulation_, plan),
        workload_(simulation_, plan.mean_flow_interval) {}

  SeedResult Run() {
    ExcuseExpectedRefusals();
    ScheduleInvariantChecks();
    if (plan_.changes_addresses) address_operator_.emplace(simulation_);
    if (plan_.changes_policy) policy_operator_.emplace(simulation_, deliveries_);
    simulation_.RunFor(DrawDuration(random_, 0s, 500ms));
    for (int index = 0; index < plan_.fault_count && IsPassing(); ++index) {
      operator_.MakeChanges();
      if (address_operator_) address_operator_->MakeChanges();
      if (policy_operator_) policy_operator_->MakeChange();
      workload_.OpenBurst();
      simulation_.RunFor(DrawDuration(random_, 0s, 2ms));
      plan_.has_single_faults ? RunSingleFault() : StartOverlappingFault();
    }
    operator_.MakeChanges();
    if (address_operator_) address_operator_->MakeChanges();
    simulation_.RunFor(DrawDuration(random_, 0s, 1500ms));
    if (IsPassing()) HealCluster();
    if (IsPassing()) AuditFlows(Side::kServer);
    if (policy_operator_) policy_operator_->RemoveRule();
    if (IsPassing()) AuditFlows(Side::kVm);
    if (plan_.has_single_faults) {
      deliveries_.CheckDeliveries(simulation_.cluster().refused_flows());
      operator_.CheckDrainsTookNoFlows(kMapPropagationDelay, last_outage_end_);
    }
    if (IsPassing()) ExpectDeadSessionsToEnd(simulation_, kMaxDeadSessionLifetime);
    if (IsPassing() && plan_.expires_all_sessions) ExpireAllSessions();
    if (IsPassing() && address_operator_) FinishAddressChanges();
    if (IsPassing()) CheckAdmission();
    for (const PacketId id : simulation_.cluster().transit_checker().duplicated_ids()) {
      const SentPacket& packet = simulation_.traffic().packets().at(id);
      if (packet.can_open_session) deliveries_.ExcuseRefusal(packet.flow->key);
    }
    deliveries_.CheckRefusalCount(simulation_.cluster().GetCounters(kAllShards));
    deliveries_.CheckRefusalsPerFlow(simulation_.cluster().refused_flows());
    if (IsPassing()) InjectLastingFaults();
    usage_checker_.CheckCounts();
    return {simulation_.violations(), CollectCounters()};
  }

 private:
  bool IsPassing() const { return simulation_.violations().empty(); }

  void ExpectProgress(bool has_progressed, std::string_view expectation) {
    if (has_progressed) return;
    simulation_.ReportViolation(fmt::format("liveness: expected {}", expectation));
  }

  void ExcuseExpectedRefusals() {
    const Duration max_wait = plan_.options.shard.slice.first_packet_timeout;
    if (plan_.has_scarce_ports || plan_.has_small_tables) deliveries_.ExpectLimit(max_wait);
    if (plan_.session_cap) deliveries_.ExpectLimit(max_wait, kCappedTenant);
  }

  void ScheduleInvariantChecks() {
    simulation_.ScheduleAfter(kInvariantCheckInterval, [this] {
      simulation_.replica_checker().CheckAllFlows();
      simulation_.replica_checker().CheckSessionsAreUnique();
      ScheduleInvariantChecks();
    });
  }

  // From less than the failure detector's timeout to more than an idle timeout and a quarantine.
  Duration DrawFaultDuration() {
    return DrawDuration(random_, 0s,
                        DrawElement<Duration>(random_, {5ms, 200ms, 200ms, 1s, 1s, 5s}));
  }

  void RunSingleFault() {
    const Time start = simulation_.now();
    const std::optional<Fault> fault = injector_.InjectFault();
    if (!fault) return;
    simulation_.RunFor(DrawFaultDuration());
    const bool may_stay_down =
        fault->crashed_shard && operator_.CanSpareShard(*fault->crashed_shard);
    if (!may_stay_down || DrawBool(random_, 0.5)) fault->undo();
    ExcuseOutage(fault->established_flows, Scope::kAllPackets, start, fault->detection_delay);
    ExcuseOutage(fault->new_flows, Scope::kFirstPackets, start, fault->detection_delay);
    simulation_.RunFor(kMaxOutage);
    last_outage_end_ = simulation_.now();
    ExpectProgress(simulation_.WaitUntilHealthy(), "a healthy cluster after a single fault");
  }

  void ExcuseOutage(Outage outage, Scope scope, Time fault_start, Duration detection_delay) {
    if (outage == Outage::kNone) return;
    const Time fault_end = simulation_.now();
    deliveries_.AddExcuse(
        {scope, fault_start - kMaxPacketDelay,
         outage == Outage::kBrief ? fault_start + detection_delay + kMaxOutage : fault_end});
    deliveries_.AddExcuse({scope, fault_end - kMaxPacketDelay, fault_end + kMaxOutage});
  }

  void StartOverlappingFault() {
    if (const std::optional<Fault> fault = injector_.InjectFault()) {
      // After HealCluster(), the end of a restart would be another restart.
      simulation_.ScheduleAfter(DrawFaultDuration(), [this, undo = fault->undo] {
        if (!undo_actions_.empty()) undo();
      });
      undo_actions_.push_back(fault->undo);
    }
    if (plan_.has_slow_snapshots && DrawBool(random_, 0.5)) return RunUntilPartialBuddy();
    if (DrawBool(random_, 0.4)) return RunUntilNextStoreWrite();
    simulation_.RunFor(
        DrawDuration(random_, 0s, DrawElement<Duration>(random_, {0s, 150ms, 800ms})));
  }

  // Lets the next fault hit a partial buddy's snapshot.
  void RunUntilPartialBuddy() {
    simulation_.RunUntil([&] { return !injector_.ListShardsOfPartialRecords().empty(); }, 300ms);
    simulation_.RunFor(DrawDuration(random_, 0s, DrawElement<Duration>(random_, {2ms, 150ms})));
  }

  // Lets the next fault hit a takeover, handoff or buddy replacement in progress.
  void RunUntilNextStoreWrite() {
    Network& network = simulation_.network();
    const Network::RuleId rule = network.ImpairMessages(
        {.channel = Channel::kStoreRequest,
         .filter = [](const Message& request) { return !request.transaction->writes.empty(); }},
        {.jitter = DrawElement<Duration>(random_, {2ms, 20ms, 500ms})});
    simulation_.RunUntil([&] { return network.GetMatchCount(rule) > 0; }, 300ms);
    network.RemoveRule(rule);
  }

  void HealCluster() {
    simulation_.WriteTrace(TraceLevel::kEvents, "healing");
    for (const auto& undo : std::exchange(undo_actions_, {})) undo();
    simulation_.network().RemoveAllRules();
    for (const Node node : simulation_.cluster().GetNodes()) {
      simulation_.cluster().ResumeNode(node);
      simulation_.cluster().StartNode(node);
    }
    ExpectProgress(simulation_.WaitUntilHealthy(kRecoveryTimeout), "a healthy cluster");
    ExpectProgress(simulation_.WaitForFailback(kRecoveryTimeout), "every slice to fail back");
  }

  // Sends from `side` repeatedly until each flow `is_done`. Returns those that never were.
  std::vector<const Flow*> RetransmitUntilDone(std::vector<const Flow*> flows, Side side,
                                               const std::function<bool(const Flow&)>& is_done) {
    for (int count = 0; count < kMaxTransmissionCount && !flows.empty(); ++count) {
      for (const Flow* flow : flows) simulation_.traffic().SendPacket(*flow, side);
      simulation_.RunFor(kPollInterval);
      std::erase_if(flows, [&](const Flow* flow) { return is_done(*flow); });
    }
    return flows;
  }

  void AuditFlows(Side side) {
    const auto get_receive_count = [side](const Flow& flow) {
      return side == Side::kVm ? flow.server_receive_count : flow.vm_receive_count;
    };
    std::vector<const Flow*> flows;
    std::vector<int> initial_counts;
    for (const Flow& flow : simulation_.traffic().flows()) {
      initial_counts.push_back(get_receive_count(flow));
      if (flow.is_established && flow.IsLive(simulation_.now())) flows.push_back(&flow);
    }
    simulation_.counters()["audited_flows"] += flows.size();
    const auto is_done = [&](const Flow& flow) {
      return get_receive_count(flow) > initial_counts[flow.index] ||
             !flow.IsLive(simulation_.now());
    };
    for (const Flow* flow : RetransmitUntilDone(flows, side, is_done)) {
      simulation_.ReportViolation(fmt::format("P0: {} failed the final audit", ToString(*flow)));
    }
  }

  bool AreAllPortsFree() {
    for (int index = 0; index < simulation_.cluster().GetShardCount(); ++index) {
      for (const auto& [id, record] : simulation_.store().state()->slices) {
        const slice::Slice* slice = simulation_.cluster().FindSlice(Node::Shard(index), id);
        if (slice == nullptr) continue;
        const slice::SliceStatus status = slice->GetStatus();
        if (status.session_count + status.ports.quarantined_count + status.referral_count > 0 ||
            status.closed_duration > 0s)
          return false;
      }
    }
    return true;
  }

  void ExpireAllSessions() {
    simulation_.WriteTrace(TraceLevel::kEvents, "stopping the workload");
    workload_.Stop();
    simulation_.RunFor(kMaxPacketDelay);
    ExpectProgress(simulation_.RunUntil([&] { return AreAllPortsFree(); }, 2 * kRecoveryTimeout,
                                        kPollInterval),
                   "every session, referral, quarantine and closure to end on every replica");
    ExpectProgress(simulation_.RunUntil([&] { return operator_.AreDrainsFinished(); },
                                        kRecoveryTimeout, kPollInterval),
                   "every drain to finish");
  }

  void FinishAddressChanges() {
    const auto wait_until = [&](const std::function<bool()>& is_done) {
      return simulation_.RunUntil(is_done, kRecoveryTimeout, kPollInterval);
    };
    if (plan_.expires_all_sessions) {
      ExpectProgress(wait_until([&] { return address_operator_->AreAddressesEmpty(); }),
                     "every release and drain of an address to finish");
    }
    address_operator_->RevertChanges();
    ExpectProgress(wait_until([&] { return simulation_.address_checker().AreChangesCommitted(); }),
                   "every slice to commit the changes of addresses");
  }

  // Returns how many of `flow_count` new flows from one VM of `tenant` become established.
  size_t ConnectFlows(int tenant, size_t flow_count, size_t server_count) {
    std::vector<const Flow*> flows;
    flows.reserve(flow_count);
    for (size_t index = 0; index < flow_count; ++index) {
      flows.push_back(&simulation_.traffic().OpenFlow(
          {.vm = simulation_.GetVm(tenant),
           .remote = {GetServerAddress(index % server_count), 22}}));
    }
    const auto is_done = [](const Flow& flow) { return flow.is_established; };
    return flow_count - RetransmitUntilDone(flows, Side::kVm, is_done).size();
  }

  void CheckAdmission() {
    if (!plan_.expires_all_sessions && (plan_.has_scarce_ports || plan_.has_small_tables)) return;
    const nat::Settings& nat = plan_.options.shard.slice.nat;
    // After the loss of every slice, new flows wait for the operator and for the port quarantine.
    if (HadDoubleLoss()) {
      simulation_.RunFor(nat.port_quarantine + kMaxOutage);
      if (operator_.ReopenSlicesIfAllClosed()) {
        simulation_.RunFor(nat.port_quarantine_same_remote - nat.port_quarantine +
                           kMapPropagationDelay);
      }
    }
    if (plan_.has_small_tables) {
      const size_t count = plan_.options.fast_path_session_capacity / 4;
      ExpectProgress(ConnectFlows(ToNumber(kUnlimitedTenant), count, count) == count,
                     "new flows to succeed in empty tables (P6)");
      if (operator_.session_cap() <= count) CheckSessionCap();
      return;
    }
    // With scarce ports, the flows towards one server exceed the ports of their home.
    const size_t slice_port_count =
        plan_.options.addresses_per_slice * (nat.last_port - nat.first_port + 1);
    const size_t flow_count = plan_.has_scarce_ports ? slice_port_count + 1 : kServerCount;
    ExpectProgress(ConnectFlows(ToNumber(kUnlimitedTenant), flow_count,
                                plan_.has_scarce_ports ? 1 : kServerCount) == flow_count,
                   "every new flow to succeed (P6)");
    CheckSessionCap();
  }

  void CheckSessionCap() {
    const std::optional<uint64_t> cap = operator_.session_cap();
    if (!cap || !plan_.expires_all_sessions || plan_.has_scarce_ports) return;
    simulation_.safety_checker().ExpectSessionCap(kCappedTenant, *cap);
    ExpectProgress(ConnectFlows(ToNumber(kCappedTenant), *cap + 2, *cap + 2) >= *cap,
                   "the capped tenant to reach its cap (P6)");
  }

  void InjectLastingFaults() {
    const uint64_t choice = random_.DrawBelow(4);
    if (choice == 0) CheckFailureAfterStoreCut(simulation_, operator_);
    if (choice == 1) CheckOwnersSettleUnderCutLinks(simulation_);
    if (choice >= 2 && plan_.has_long_lease) CheckFlowsOutliveStoreAndShard();
  }

  // For most of the lease, or for several idle timeouts.
  void CheckFlowsOutliveStoreAndShard() {
    workload_.Stop();
    simulation_.network().baseline().loss_probability = 0;
    if (!simulation_.WaitForFailback(kRecoveryTimeout)) return;
    simulation_.RunFor(kMaxOutage);
    AuditFlows(Side::kServer);
    AuditFlows(Side::kVm);
    simulation_.RunFor(10ms);  // The buddies learn that the audit has cancelled expiries.
    ++simulation_.counters()["long_outages"];
    simulation_.network().DropMessages({{kAllShards}, {kStore}, /*both_ways=*/true});
    simulation_.cluster().CrashNode(
        Node::Shard(DrawInteger(random_, 0, simulation_.cluster().GetShardCount() - 1)));
    const Duration duration = std::min<Duration>(plan_.options.shard.replication.lease / 2, 8s);
    for (const Time end = simulation_.now() + duration; simulation_.now() < end && IsPassing();) {
      AuditFlows(DrawElement(random_, {Side::kVm, Side::kServer}));
      simulation_.RunFor(300ms);
    }
  }

  bool HadDoubleLoss() { return simulation_.counters()["double_losses"] > 0; }

  CounterMap CollectCounters() {
    CounterMap counters;
    for (const Node nodes : {kAllShards, kAllRouters, kAllHosts}) {
      AddCounters(simulation_.cluster().GetCounters(nodes), counters);
    }
    for (const auto& [name, value] : simulation_.counters()) counters["sim." + name] = value;
    counters["sim.flows"] = simulation_.traffic().flows().size();
    counters["sim.packets"] = simulation_.traffic().packets().size();
    counters["sim.lost_first_packets"] = CountUndeliveredFirstPackets(simulation_.traffic());
    counters["sim.packets_lost_at_failures"] = simulation_.traffic().CountPacketsLostAtFailures();
    counters["sim.milliseconds"] = (simulation_.now() - Time()) / 1ms;
    return counters;
  }

  const SeedPlan& plan_;
  Simulation simulation_;
  Random random_;
  DeliveryChecker deliveries_;
  RandomOperator operator_;
  std::optional<AddressOperator> address_operator_;
  std::optional<PolicyOperator> policy_operator_;
  UsageChecker usage_checker_{simulation_};
  FaultInjector injector_;
  Workload workload_;
  Time last_outage_end_;
  std::vector<std::function<void()>> undo_actions_;
};

}  // namespace

SeedResult RunSeed(uint64_t seed, TraceLevel trace_level, std::ostream& trace_output) {
  SeedPlan plan = DrawSeedPlan(seed);
  plan.options.trace_level = trace_level;
  plan.options.trace_output = &trace_output;
  if (trace_level != TraceLevel::kNone) trace_output << ToString(plan) << '\n';
  return SeedRun(plan).Run();
}

CounterMap SelectRarePaths(const CounterMap& counters, uint64_t first_seed) {
  std::vector<std::string> names = {"shard.takeover",
                                    "shard.handoff",
                                    "shard.slice_reset",
                                    "shard.buddy_replacement",
                                    "shard.lease_expiry",
                                    "shard.unknown_outcome",
                                    "shard.slice_record_repair",
                                    "sim.store_replacements",
                                    "shard.lookup_restarted",
                                    "shard.lookup_repeated",
                                    "shard.refused.buddy_unreachable",
                                    "shard.refused.session_cap",
                                    "shard.refused.ports_exhausted",
                                    "shard.flow_referred",
                                    "shard.referral_returned",
                                    "shard.referral_recovered",
                                    "sim.lost_flows",
                                    "sim.reopenings",
                                    "sim.port_reuses",
                                    "sim.store_writes_after_timeout",
                                    "sim.gateway_resets",
                                    "sim.failures_after_store_cut",
                                    "sim.lasting_link_cuts",
                                    "sim.killed_processes",
                                    "sim.isolated_hosts",
                                    "sim.lost_hosts",
                                    "sim.packets_lost_at_failures",
                                    "sim.required_usage_bytes",
                                    "router.frames_replayed",
                                    "router.next_hop_failures",
                                    "shard.dropped.worker_queue_full"};
  const uint64_t kind = first_seed % kFirstSlowSnapshotSeed / kFirstAddressSeed;
  if (kind >= 1) {
    names = {"shard.takeover",          "shard.slice_reset",
             "shard.referral_returned", "shard.refused.dedicated_ports_exhausted",
             "sim.dedicated_flows",     "sim.emptied_addresses",
             "sim.address_reuses",      "shard.tenant_homed",
             "sim.store_replacements"};
  }
  if (kind >= 2) {
    names = {"shard.takeover", "shard.resumption", "sim.restarted_processes", "sim.port_reuses"};
  }
  if (kind >= 4) names.emplace_back("sim.long_outages");
  if (kind >= 6) {
    names.insert(names.end(), {"shard.refused.policy_denied", "sim.denied_flows"});
  }
  if (first_seed >= kFirstSlowSnapshotSeed) {
    names = {"sim.partial_buddies",
             "sim.partial_buddies.admitted_flows",
             "sim.partial_buddies.replaced",
             "sim.partial_buddies.lost_owner",
             "sim.partial_buddies.reset",
             "sim.partial_buddies.faults.crash",
             "sim.partial_buddies.faults.pause",
             "sim.partial_buddies.faults.isolation",
             "sim.partial_buddies.faults.store_fault"};
    if (kind >= 2) names.emplace_back("sim.partial_buddies.faults.restart");
  }
  CounterMap rare_paths;
  for (const std::string& name : names) {
    rare_paths[name] = counters.contains(name) ? counters.at(name) : 0;
  }
  return rare_paths;
}

}  // namespace shardnat::sim
