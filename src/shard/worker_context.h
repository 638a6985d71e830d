#pragma once

#include <functional>

#include "base/outage_history.h"
#include "nat/flow_event.h"
#include "policy/rule_set.h"
#include "replication/environment.h"
#include "shard/data_path.h"
#include "shard/map_source.h"
#include "shard/peer_links.h"
#include "shard/saturation_detector.h"
#include "shard/shard_config.h"
#include "shard/shard_status.h"
#include "shard/store_relay.h"
#include "wire/route_announcer.h"

namespace shardnat::shard {

// Called with the flow of each refusal that a slice counts.
using RefusalObserver = std::function<void(const packet::FlowKey&)>;

// The driver's side of one worker. Each must outlive the worker.
struct WorkerServices {
  DatagramSender& sender;
  store::StoreClient& store;
  EventSink& events;
  DataPathServices data_path;
  nat::FlowEventSink* flow_events = nullptr;  // Null for no flow log.
  RefusalObserver observe_refusal = nullptr;
  wire::RouteAnnouncer::Exporter export_routes = nullptr;  // Only on the BGP fabric.
  uint32_t restart_count = 0;                              // See TableIdentity.
};

// What the slices of one worker share.
struct WorkerContext final : replication::Environment {
  WorkerContext(const ShardConfig& shard_config, Incarnation incarnation, int worker_index,
                Random random, const WorkerServices& services, wire::LinkHandler& link_handler,
                DataPath::Handler& data_path_handler,
                StoreRelay::ResultHandler handle_store_result);

  void SendToPeer(SliceId slice, ShardId shard, Bytes message) override;
  replication::PeerLink GetPeerLink(SliceId slice, ShardId shard) override;
  replication::Health GetHealth() const override;
  bool IsCutOff() const override;
  bool MayBeSaturated() const override { return announcer.MayBeSaturated(); }
  bool IsSaturated() const override { return saturation.IsSaturated(); }
  replication::TableRoom GetTableRoom() const override;
  bool IsLate() const override { return links.GetWorkerSlowdown(now) > 1; }
  replication::UplinkReport GetUplinkReport() const override { return uplink_report; }
  bool MayBeCutFromHost() const override {
    return data_path.HasUnreachableHost() && peers.AreAllLinksDown();
  }
  bool MayTranslate(SliceId slice) const override;
  const store::ClusterState& GetClusterState() const override { return *cluster_state; }

  // Gives `saturation` the state of the paths. Must precede the replicas' polls.
  void AssessPaths();

  // Returns null if `shard` is this shard or is not registered.
  wire::Link* UsePeerLink(SliceId slice, ShardId shard);

  ShardConfig config;
  nat::FlowEventSink* const flow_events;
  const RefusalObserver observe_refusal;
  Time now{};  // Of the driver's current call.
  replication::UplinkReport uplink_report;
  store::ClusterStatePointer cluster_state = std::make_shared<store::ClusterState>();
  policy::RuleSet rules;  // Those of `cluster_state`.

  wire::LinkSet links;
  wire::RouteAnnouncer announcer;
  PeerLinks peers;
  StoreRelay store_relay;
  MapSource map_source;
  OutageHistory outages;
  SaturationDetector saturation{config.id, config.replication};
  replication::Context replicas;
  DataPath data_path;

  Counters<ShardCounter> counters;
  Counters<ShardDrop> drops;
};

}  // namespace shardnat::shard
