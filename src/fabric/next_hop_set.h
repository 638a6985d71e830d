#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/node_core.h"
#include "fabric/table_set.h"
#include "tunnel/datagram_batch.h"
#include "tunnel/next_hop_monitor.h"

namespace shardnat::fabric {

// One run of a shard, or another router.
struct NextHopIdentity {
  std::string name;
  bool is_router = false;
  Incarnation incarnation = 0;
  Endpoint endpoint;  // It gets the probes.

  bool operator==(const NextHopIdentity&) const = default;
};

// Connects a NextHopMonitor to the forwarder's tables and to the network.
class NextHopSet final : private tunnel::NextHopMonitor::Delegate {
 public:
  using Replay = tunnel::NextHopMonitor::Replay;

  struct NextHop {
    NextHopIdentity identity;
    Time unhealthy_time = kNever;  // When it last ceased to be healthy.
  };

  // The references must outlive the set.
  NextHopSet(const Settings& settings, const TableSet& tables, Random random,
             tunnel::DatagramBatch& output, EventSink& events);

  // `keys` must be valid.
  void SetKeys(const wire::KeyRing& keys);
  const std::vector<tunnel::ClusterKey>& keys() const { return keys_; }

  const std::map<NextHopIndex, NextHop>& GetNextHops() const { return next_hops_; }
  tunnel::NextHopState GetState(NextHopIndex index) const { return monitor_.GetState(index); }
  // Returns nullopt if there are too many, or if another next hop has the endpoint.
  std::optional<NextHopIndex> AddNextHop(Time now, const NextHopIdentity& identity);
  // No route may lead to it any more.
  void RemoveNextHop(NextHopIndex index);

  // Returns false unless the untrusted `datagram` is an authentic echo.
  bool HandleEcho(Time now, const Datagram& datagram);
  // Returns the time of the next call.
  Time Poll(Time now);

  // Whether GetState() has changed for a next hop since the last call.
  bool TakeStateChange() { return std::exchange(has_state_changed_, false); }
  std::vector<Replay> TakeReplays() { return std::exchange(replays_, {}); }
  uint64_t GetProbeCount() const { return probe_count_; }
  uint64_t GetFailureCount() const { return failure_count_; }

 private:
  using NextHopId = tunnel::NextHopMonitor::NextHopId;

  void StartRound(NextHopId index, tunnel::Round round) override;
  uint16_t CountDatagrams(NextHopId index, tunnel::Round round) override;
  void SendProbe(NextHopId index, tunnel::Round round) override;
  void HandleStateChange(NextHopId index, tunnel::NextHopState previous_state) override;
  void ReplayDatagrams(const Replay& replay) override { replays_.push_back(replay); }

  const TableSet tables_;
  tunnel::DatagramBatch& output_;
  EventSink& events_;
  tunnel::NextHopMonitor monitor_;
  std::vector<tunnel::ClusterKey> keys_;
  std::map<NextHopIndex, NextHop> next_hops_;
  std::map<Endpoint, NextHopIndex> indexes_by_endpoint_;
  Time now_;  // During calls of the monitor.
  bool has_state_changed_ = false;
  std::vector<Replay> replays_;
  uint64_t probe_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace shardnat::fabric
