#pragma once

#include <map>
#include <set>
#include <vector>

#include "nat/settings.h"
#include "sim/flow.h"
#include "sim/world.h"

namespace shardnat::sim {

// Checks the promises that no fault excuses (P0, P2 and P5) against what the endpoints observe, and
// reports violations to the world.
class SafetyChecker {
 public:
  // `settings` holds the quarantines in true time.
  SafetyChecker(World& world, const nat::Settings& settings) : world_(world), settings_(settings) {}

  // From now on, an admission must leave `tenant` with at most `cap` live flows.
  void ExpectSessionCap(TenantId tenant, uint64_t cap) { tenants_[tenant].cap = cap; }
  // The replicas of `prefix` are lost, and with them the remotes that its ports have served.
  void ForgetRemotes(Ipv4Prefix prefix);

  // Each is called before the observation changes the flow.
  void CheckServerReceive(const SentPacket& packet, Endpoint source);
  void CheckVmReceive(const SentPacket& packet, VmId vm, Endpoint destination);
  void CheckGatewayReset(const Flow& flow);
  void CheckRefusal(const SentPacket& packet);

  // Called after `flow` has become live.
  void CheckAdmission(const Flow& flow);

 private:
  // One flow's use of a public endpoint.
  struct Binding {
    const Flow* flow;
    Time end_time;  // Applies unless the endpoint is still Flow::public_endpoint.
    bool is_remote_known = true;
  };
  struct Tenant {
    uint64_t cap = std::numeric_limits<uint64_t>::max();
    std::set<const Flow*> flows;  // At least the live ones.
  };

  void CheckEndpointUnchanged(const Flow& flow, Endpoint source);
  void CheckEndpointExclusive(const SentPacket& packet, Endpoint source);

  World& world_;
  nat::Settings settings_;
  std::map<Endpoint, std::vector<Binding>> bindings_;
  std::map<TenantId, Tenant> tenants_;
};

}  // namespace shardnat::sim
