#include "load/checker/eligibility.h"

#include <map>
#include <set>

#include "load/checker/cap_history.h"
#include "load/checker/occupancy.h"

namespace shardnat::load {
namespace {

constexpr Micros kReleaseMargin = 1s;
constexpr double kPortRefusalUtilization = 0.85;
// A tenant may take a port of a slice while it holds less than this multiple of the free ports.
constexpr double kFairShareAlpha = 8;

// The longest time for which a correct gateway may count `flow` against its tenant.
Interval GetChargeInterval(const ObservedRun& run, const FlowRecord& flow) {
  if (!flow.IsAdmitted()) return {flow.start, flow.end + 1us};
  const Timeouts& timeouts = run.GetWorkload().timeouts;
  Interval interval{flow.start, flow.end + timeouts.tcp_closed_linger + timeouts.port_reuse_delay +
                                    kReleaseMargin};
  const auto fails_owner = [&](const Fault& fault) {
    return interval.Contains(fault.interval.begin) && run.IsAffected(fault, flow);
  };
  if (flow.has_lost_closing_packet ||
      std::any_of(run.GetFaults().begin(), run.GetFaults().end(), fails_owner)) {
    interval.end += flow.GetIdleTimeout(timeouts);
  }
  return interval;
}

// The times at which the gateway may have refused `flow`: its first packet and its failure.
std::array<Micros, 2> GetRefusalTimes(const FlowRecord& flow) {
  return {flow.start, flow.IsAdmitted() ? flow.start : flow.end};
}

void ExcuseCapRefusals(const ObservedRun& run, const CappedTenant& tenant,
                       std::vector<bool>& is_eligible) {
  const auto& flows = run.GetRecord().flows;
  std::vector<Micros> begin_times;
  std::vector<Micros> end_times;
  for (const FlowIndex index : tenant.flows) {
    const Interval interval = GetChargeInterval(run, flows[index]);
    begin_times.push_back(interval.begin - run.GetClockError());
    end_times.push_back(interval.end);
  }
  std::sort(begin_times.begin(), begin_times.end());
  std::sort(end_times.begin(), end_times.end());
  const auto count_until = [](const std::vector<Micros>& times, Micros time) {
    return std::upper_bound(times.begin(), times.end(), time) - times.begin();
  };
  for (const FlowIndex index : tenant.flows) {
    for (const Micros time : GetRefusalTimes(flows[index])) {
      const int64_t charged_count = count_until(begin_times, time) - count_until(end_times, time);
      if (charged_count > kCapExcuseFraction * tenant.caps.GetCap(time).minimum)
        is_eligible[index] = false;
    }
  }
}

// The use of public ports, as far as `allow_port_refusal` depends on it.
class PortUse {
 public:
  PortUse(const ObservedRun& run, const std::set<uint32_t>& tenants)
      : port_count_(GetPublicPortCount(run.GetWorkload().topology)),
        tcp_ports_(run.GetWorkload().phases) {
    const Workload& workload = run.GetWorkload();
    for (const FlowRecord& flow : run.GetRecord().flows) {
      const std::optional<Ipv4Prefix> slice = run.GetRoutes().FindPrefix(flow.public_address);
      if (!flow.IsAdmitted() || !slice) continue;
      if (!flow.is_udp) tcp_ports_.AddInterval(GetPortHoldInterval(flow, workload.timeouts));
      const Interval interval = GetChargeInterval(run, flow);
      used_ports_.try_emplace(*slice, workload.phases).first->second.AddInterval(interval);
      if (!tenants.contains(flow.tenant)) continue;
      tenant_ports_[flow.tenant]
          .try_emplace(*slice, workload.phases)
          .first->second.AddInterval(interval);
    }
    tcp_ports_.SumIntervals();
    for (auto& [slice, ports] : used_ports_) ports.SumIntervals();
    for (auto& [tenant, slices] : tenant_ports_) {
      for (auto& [slice, ports] : slices) ports.SumIntervals();
    }
  }

  // An outside observer cannot tell which slice refused a flow, so any slice may excuse it.
  bool ExcusesRefusal(uint32_t tenant, Micros time) const {
    if (tcp_ports_.GetCount(time) > kPortRefusalUtilization * port_count_) return true;
    const auto slices = tenant_ports_.find(tenant);
    if (slices == tenant_ports_.end()) return false;
    for (const auto& [slice, ports] : slices->second) {
      const double free_count =
          static_cast<double>(slice.GetAddressCount()) * kPortsPerPublicAddress -
          used_ports_.at(slice).GetCount(time);
      if (ports.GetCount(time) >= kFairShareAlpha * free_count) return true;
    }
    return false;
  }

 private:
  using SlicePorts = std::map<Ipv4Prefix, Occupancy>;

  double port_count_;
  Occupancy tcp_ports_;
  SlicePorts used_ports_;
  std::map<uint32_t, SlicePorts> tenant_ports_;
};

void ExcusePortRefusals(const ObservedRun& run, std::vector<bool>& is_eligible) {
  const auto& flows = run.GetRecord().flows;
  std::set<uint32_t> tenants;
  for (const FlowRecord& flow : flows) {
    if (flow.allows_port_refusal) tenants.insert(flow.tenant);
  }
  if (tenants.empty()) return;
  const PortUse port_use(run, tenants);
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    const FlowRecord& flow = flows[index];
    if (!flow.allows_port_refusal) continue;
    for (const Micros time : GetRefusalTimes(flow)) {
      if (port_use.ExcusesRefusal(flow.tenant, time)) is_eligible[index] = false;
    }
  }
}

}  // namespace

std::vector<bool> FindEligibleFlows(const ObservedRun& run) {
  std::vector<bool> is_eligible;
  for (const FlowRecord& flow : run.GetRecord().flows) is_eligible.push_back(!flow.is_unanswered);
  for (const CappedTenant& tenant : FindCappedTenants(run))
    ExcuseCapRefusals(run, tenant, is_eligible);
  ExcusePortRefusals(run, is_eligible);
  return is_eligible;
}

}  // namespace shardnat::load
