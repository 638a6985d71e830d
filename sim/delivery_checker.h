#pragma once

#include <functional>
#include <span>
#include <vector>

#include "sim/traffic.h"

namespace shardnat::sim {

// The packets that could have opened a session and have not reached their server.
uint64_t CountUndeliveredFirstPackets(const Traffic& traffic);
// The total of the refusal counters in a result of Cluster::GetCounters().
uint64_t SumRefusals(const CounterMap& counters);

// Checks the promises about progress (P1, P3 and P6): every packet of a live flow, and every first
// packet, arrives within `max_delay` unless an excuse covers it or SentPacket::needs_retry.
class DeliveryChecker {
 public:
  enum class Scope : uint8_t { kFirstPackets, kAllPackets };

  // Covers the packets that were sent from `start` to `end`.
  struct Excuse {
    Scope scope = Scope::kAllPackets;
    Time start;
    Time end = kNever;
    std::optional<TenantId> tenant;  // Empty for every tenant.
  };

  DeliveryChecker(World& world, const Traffic& traffic, Duration max_delay)
      : world_(world), traffic_(traffic), max_delay_(max_delay) {}

  void AddExcuse(const Excuse& excuse) { excuses_.push_back(excuse); }
  // A limit may delay the first packets of `tenant`, or of every tenant, for up to `max_wait`. It
  // may cost one only if a shard counts its refusal.
  void ExpectLimit(Duration max_wait, std::optional<TenantId> tenant = {}) {
    limits_.push_back({max_wait, tenant});
  }
  // The shards may count one more refusal of `flow` than it loses packets.
  void ExcuseRefusal(const packet::FlowKey& flow) { excused_refusals_.push_back(flow); }

  // Checks the packets whose deadline has passed. `refused_flows` has an element for each refusal.
  void CheckDeliveries(std::span<const packet::FlowKey> refused_flows = {});
  // Checks that the shards' `counters` have no more refusals than first packets were lost (P4).
  void CheckRefusalCount(const CounterMap& counters);
  // The same for each flow key, so that the losses of other flows cannot hide an excess.
  void CheckRefusalsPerFlow(std::span<const packet::FlowKey> refused_flows);

 private:
  struct Limit {
    Duration max_wait;
    std::optional<TenantId> tenant;
  };

  // An excuse also covers a packet that may still wait at its start.
  bool IsExcused(const SentPacket& packet, bool is_first_packet, Duration max_wait) const;
  const Limit* FindLimit(TenantId tenant) const;

  World& world_;
  const Traffic& traffic_;
  Duration max_delay_;
  std::vector<Excuse> excuses_;
  std::vector<Limit> limits_;
  std::vector<packet::FlowKey> excused_refusals_;
};

}  // namespace shardnat::sim
