#include "sim/safety_checker.h"

namespace shardnat::sim {

void SafetyChecker::ForgetRemotes(Ipv4Prefix prefix) {
  for (auto& [endpoint, bindings] : bindings_) {
    if (!prefix.Contains(endpoint.address)) continue;
    for (Binding& binding : bindings) binding.is_remote_known = false;
  }
}

void SafetyChecker::CheckServerReceive(const SentPacket& packet, Endpoint source) {
  if (source.address == packet.flow->key.inside.address) {
    world_.ReportViolation(fmt::format("P0: packet {} left untranslated", packet.id));
  }
  if (!packet.UsesExpiredEndpoint(source)) CheckEndpointUnchanged(*packet.flow, source);
  CheckEndpointExclusive(packet, source);
}

void SafetyChecker::CheckEndpointUnchanged(const Flow& flow, Endpoint source) {
  const Endpoint previous = flow.public_endpoint.value_or(source);
  if (previous == source) return;
  if (flow.IsLive(world_.now())) {
    world_.ReportViolation(fmt::format("P0: the public endpoint of {} changed from {} to {}",
                                       ToString(flow), ToString(previous), ToString(source)));
  }
  for (Binding& binding : bindings_[previous]) {
    if (binding.flow == &flow) binding.end_time = flow.GetEndTime();
  }
}

// The test is symmetric, so it also catches a late packet of the endpoint's previous flow.
void SafetyChecker::CheckEndpointExclusive(const SentPacket& packet, Endpoint source) {
  const Flow& flow = *packet.flow;
  std::vector<Binding>& bindings = bindings_[source];
  bool is_known = false;
  bool is_reuse = false;
  for (const Binding& binding : bindings) {
    const Flow& other = *binding.flow;
    is_known |= &other == &flow;
    if (other.key == flow.key && other.vm == flow.vm) continue;
    is_reuse = true;
    const bool has_same_remote = binding.is_remote_known && other.key.remote == flow.key.remote &&
                                 other.key.protocol == flow.key.protocol;
    const Duration quarantine =
        has_same_remote ? settings_.port_quarantine_same_remote : settings_.port_quarantine;
    const Time end_time = other.public_endpoint == source ? other.GetEndTime() : binding.end_time;
    if (world_.now() >= end_time + quarantine) continue;
    world_.ReportViolation(fmt::format(
        "P2: {}: packet {} of {} uses {}, which {} has until {}, plus a quarantine of {}",
        world_.now() < end_time ? "double binding" : "early port reuse", packet.id, ToString(flow),
        ToString(source), ToString(other), FormatTime(end_time), FormatDuration(quarantine)));
  }
  if (is_known) return;
  if (is_reuse) ++world_.counters()["port_reuses"];
  bindings.push_back({&flow, std::min(packet.send_time, flow.close_time)});
}

void SafetyChecker::CheckVmReceive(const SentPacket& packet, VmId vm, Endpoint destination) {
  const Flow& flow = *packet.flow;
  if (vm == flow.vm && destination == flow.key.inside) return;
  if (packet.send_time >= packet.flow_end_time &&
      world_.now() >= packet.flow_end_time + settings_.port_quarantine) {
    return;
  }
  world_.ReportViolation(fmt::format("P0: packet {} of {} was misdelivered to VM {} at {}",
                                     packet.id, ToString(flow), ToNumber(vm),
                                     ToString(destination)));
}

void SafetyChecker::CheckGatewayReset(const Flow& flow) {
  if (!flow.IsLive(world_.now())) return;
  world_.ReportViolation(fmt::format("P0: the gateway reset the live {}", ToString(flow)));
}

void SafetyChecker::CheckRefusal(const SentPacket& packet) {
  if (world_.now() >= packet.flow_end_time || !packet.flow->IsLive(world_.now())) return;
  world_.ReportViolation(fmt::format("P0: the gateway refused packet {} of the live {}", packet.id,
                                     ToString(*packet.flow)));
}

void SafetyChecker::CheckAdmission(const Flow& flow) {
  Tenant& tenant = tenants_[flow.key.tenant];
  tenant.flows.insert(&flow);
  if (tenant.flows.size() <= tenant.cap) return;
  std::erase_if(tenant.flows, [&](const Flow* other) { return !other->IsLive(world_.now()); });
  if (tenant.flows.size() <= tenant.cap) return;
  world_.ReportViolation(fmt::format("P5: {} is live flow {} of a tenant whose cap is {}",
                                     ToString(flow), tenant.flows.size(), tenant.cap));
}

}  // namespace shardnat::sim
