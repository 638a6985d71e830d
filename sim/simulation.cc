#include "sim/simulation.h"

#include "base/check.h"
#include "store/address_queries.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

constexpr Duration kStartTimeout = 30s;
constexpr Duration kHealthCheckInterval = 20ms;

}  // namespace

Simulation::Simulation(const Options& options)
    : World(options.seed, options.trace_level, *options.trace_output),
      network_(*this, options.network),
      store_(*this, network_, options.store_timeout,
             [this] {
               replica_checker_.ObserveStore(*store_.state());
               address_checker_.ObserveStore(*store_.state());
               stranded_packets_.ObserveStore(*store_.state());
             }),
      cluster_(*this, network_, store_, options,
               {[this](std::optional<VmId> vm, Bytes bytes) { traffic_.ReceivePacket(vm, bytes); },
                [this] { replica_checker_.ObserveCrash(); }}),
      administrator_(*this, store_, cluster_),
      safety_checker_(*this, GetGuaranteedTimeouts(options)),
      traffic_(*this, cluster_, safety_checker_, GetGuaranteedTimeouts(options),
               options.shard.link.max_packet_age),
      replica_checker_(*this, cluster_, traffic_) {
  network_.AddArrivalObserver(
      std::bind_front(&TransitChecker::RecordDatagram, &cluster_.transit_checker()));
  network_.AddSendObserver(std::bind_front(&StrandedPackets::RecordDatagram, &stranded_packets_));
  traffic_.SetAdmissionHandler([this](const Flow& flow) {
    replica_checker_.CheckFlow(flow);
    address_checker_.CheckAdmission(flow);
  });
  for (int index = 0; index < options.router_count; ++index) {
    cluster_.StartNode(Node::Router(index));
  }
  administrator_.AddShards(options.shard_count);
  for (int host = 0; host < options.host_count; ++host) cluster_.StartNode(Node::Host(host));
  for (int host = 0; host < options.host_count; ++host) {
    const Ipv4Address address{Ipv4Address::FromOctets(10, 0, 0, 2).value + (host << 8)};
    for (int tenant = 1; tenant <= options.tenant_count; ++tenant) {
      initial_vms_.push_back(
          cluster_.AttachVm(static_cast<TenantId>(tenant), address, Node::Host(host)));
    }
  }
  if (!WaitUntilHealthy(kStartTimeout)) ReportViolation("liveness: the cluster did not start");
}

Vm Simulation::GetVm(int tenant, int host) const {
  return initial_vms_.at(host * cluster_.options().tenant_count + tenant - 1);
}

SliceId Simulation::GetHomeSlice(const FlowSpec& spec) const {
  const placement::PlacementMap& map = *store_.state()->map;
  return map.GetHome(map.GetBucket(spec.vm.tenant, spec.vm.address, spec.remote.address));
}

FlowSpec Simulation::PlaceOnSlice(FlowSpec spec, SliceId slice) const {
  const std::vector<SliceId>& homes = store_.state()->map->contents().homes;
  SHARDNAT_CHECK(std::find(homes.begin(), homes.end(), slice) != homes.end());
  while (GetHomeSlice(spec) != slice) ++spec.remote.address.value;
  return spec;
}

store::SliceRecord Simulation::GetSlice(SliceId slice) const {
  const store::SliceRecord* record = store_.state()->slices.Find(slice);
  SHARDNAT_CHECK(record != nullptr);
  return *record;
}

store::SliceRecord Simulation::GetSlice(const Flow& flow) const {
  const auto& slices = store_.state()->slices;
  const auto entry = std::find_if(slices.begin(), slices.end(), [&](const auto& candidate) {
    return std::ranges::any_of(
        ListPrefixes(*store_.state(), candidate.second),
        [&](Ipv4Prefix prefix) { return prefix.Contains(flow.public_endpoint.value().address); });
  });
  SHARDNAT_CHECK(entry != slices.end());
  return entry->second;
}

bool Simulation::WaitUntilHealthy(Duration timeout) {
  return RunUntil([&] { return !administrator_.IsAddingShards() && cluster_.IsHealthy(); }, timeout,
                  kHealthCheckInterval);
}

bool Simulation::WaitForFailback(Duration timeout) {
  return RunUntil([&] { return HasFailedBack() && WaitUntilHealthy(0s); }, timeout,
                  kHealthCheckInterval);
}

bool Simulation::HasFailedBack() const {
  const store::ClusterState& state = *store_.state();
  return std::all_of(state.slices.begin(), state.slices.end(), [&](const auto& entry) {
    const ShardId native_shard = entry.second.native_shard;
    return entry.second.owner.shard == native_shard ||
           !cluster_.IsRunning(Node::Shard(native_shard)) ||
           store::GetMembership(state, native_shard) != store::Membership::kActive ||
           store::IsEvacuating(state, native_shard);
  });
}

bool Simulation::ProbeFlow(const Flow& flow, Side side, Duration timeout) {
  const size_t id = traffic_.packets().size();
  traffic_.SendPacket(flow, side);
  return id < traffic_.packets().size() &&
         RunUntil([&] { return traffic_.packets()[id].delivery_time != kNever; }, timeout);
}

bool Simulation::AuditFlow(const Flow& flow) {
  return ProbeFlow(flow, Side::kServer) && ProbeFlow(flow, Side::kVm);
}

const Flow& Simulation::ConnectFlow(const FlowSpec& spec, Duration timeout) {
  const Flow& flow = traffic_.OpenFlow(spec);
  RunUntil([&] { return flow.refusal_count > 0 || flow.undelivered_count == 0; }, timeout);
  return flow;
}

}  // namespace shardnat::sim
