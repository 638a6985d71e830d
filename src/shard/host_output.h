#pragma once

#include <functional>
#include <optional>

#include "base/node_core.h"
#include "fastpath/vm_writer.h"
#include "shard/host_monitor.h"
#include "shard/vm_directory.h"
#include "store/cluster_state.h"
#include "tunnel/datagram_batch.h"

namespace shardnat::shard {

// Sends one worker's datagrams to hosts, on the paths that its HostMonitor selects, and is the
// relay for other shards. A datagram travels to a relay unchanged. A message is followed by the
// VM's inside address, from which the relay derives its key. A packet has that address as its
// destination.
//
// All of them, and the XDP program's deliveries, leave from the worker's own port. So they take the
// one ECMP path to the host that the probes test. See journal/delivery-paths.md.
class HostOutput final : private HostMonitor::Handler {
 public:
  // Returns the newest known registration of a shard, or null.
  using RegistrationFinder = std::function<const store::ShardRegistration*(ShardId)>;

  // The references must outlive the object.
  HostOutput(const fastpath::TableSet& tables, int worker_index, const VmDirectory& vms,
             fastpath::VmWriter& vm_writer, tunnel::DatagramBatch& batch, EventSink& events);

  // Nothing is relayed before this call.
  void SetRegistrationFinder(RegistrationFinder finder) { find_registration_ = std::move(finder); }
  // `check` returns whether the worker reaches no other shard.
  void SetIsolationCheck(std::function<bool()> check) { is_isolated_ = std::move(check); }
  void HandleClusterState(const store::ClusterState& state);
  void SendToHost(Time now, const fastpath::VmLocation& vm, tunnel::MessageType type, Bytes body,
                  const tunnel::HopHeader& hop = {});

  // These two take authentic datagrams. The first is for a host, and `body` lacks the trailer.
  void RelayToHost(const tunnel::AttachedHeader& header, Bytes body);
  void HandleEcho(Time now, tunnel::AttachedHeader header, Bytes body);

  // Call it several times in each fastpath::VmWriter::kScanPeriod.
  void Poll(Time now);

  HostMonitor& monitor() { return monitor_; }
  const HostMonitor& monitor() const { return monitor_; }

 private:
  bool SendProbe(Time now, Endpoint host, VmId vm, std::optional<ShardId> relay) override;
  std::optional<ShardId> FindNextRelay(ShardId previous) const override;
  void HandleRelayChange(Endpoint host, std::optional<ShardId> relay) override;

  void SendOnPath(Time now, const fastpath::VmLocation& vm, tunnel::MessageType type, Bytes body,
                  const tunnel::HopHeader& hop, std::optional<ShardId> relay);
  void WriteRelay(Endpoint host, std::optional<ShardId> relay);
  // The socket of the worker of `shard` to which XDP passes a datagram with `hop`.
  std::optional<Endpoint> FindShardEndpoint(ShardId shard, const tunnel::HopHeader& hop) const;
  void ForwardDatagram(Endpoint destination, const tunnel::AttachedHeader& header, Bytes body);

  const fastpath::ShardEntry& shard_;
  const int worker_index_;
  const VmDirectory& vms_;
  fastpath::VmWriter& vm_writer_;
  tunnel::DatagramBatch& batch_;
  EventSink& events_;
  RegistrationFinder find_registration_ = [](ShardId) { return nullptr; };
  store::RecordTable<store::ShardIntent> intents_;
  std::function<bool()> is_isolated_ = [] { return false; };
  HostMonitor monitor_;
  bool has_relayed_hosts_ = false;
};

}  // namespace shardnat::shard
