#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "base/address.h"
#include "base/time.h"
#include "shard/loss_detector.h"
#include "tunnel/format.h"

namespace shardnat::shard {

// A host that answers none or only some of a worker's direct probes.
struct SilentHost {
  Endpoint endpoint;
  std::optional<ShardId> relay;  // Nothing if it does not answer through another shard either.
  VmId probed_vm{};              // A host that lacks this VM has no key with which to answer.

  auto operator<=>(const SilentHost&) const = default;
};

// Selects one worker's path to each host: direct, or through another shard, the relay. A host gets
// frequent probes only after deliveries, while it is relayed, or while the worker is isolated.
// Otherwise all idle hosts together get at most four probes a second. See journal/output-path.md.
class HostMonitor {
 public:
  // No method may call back into the monitor.
  class Handler {
   public:
    virtual ~Handler() = default;
    // Sends a probe with the key of `vm`. Returns false if `vm` is no longer on `host`.
    virtual bool SendProbe(Time now, Endpoint host, VmId vm, std::optional<ShardId> relay) = 0;
    // The other shard that follows `previous` in a cyclic order, or nothing if there is none.
    virtual std::optional<ShardId> FindNextRelay(ShardId previous) const = 0;
    virtual void HandleRelayChange(Endpoint host, std::optional<ShardId> relay) = 0;
  };

  // `handler` must outlive the monitor.
  HostMonitor(ShardId self, Handler& handler) : self_(self), handler_(handler) {}

  void AddHost(Time now, const tunnel::AttachmentId& attachment) { FindOrAddHost(now, attachment); }
  // Also adds the attachment's host. Returns its relay, or nothing for the direct path.
  std::optional<ShardId> RecordDelivery(Time now, const tunnel::AttachmentId& attachment);
  // Takes the echo of a recent probe that was sent through `relay`.
  void HandleEcho(Time now, Endpoint endpoint, std::optional<ShardId> relay);
  // Sends the probes that are due.
  void Poll(Time now);
  // A saturated worker loses echoes itself, so only its answered probes count.
  void SetWorkerSaturated(bool is_saturated) { is_worker_saturated_ = is_saturated; }
  // Multiplies the shortest interval of probes to a host that answers. See wire::WorkerMonitor.
  void SetWorkerSlowdown(int slowdown) { worker_slowdown_ = slowdown; }
  // A worker that reaches no other shard must notice a cut from a host in time for a takeover.
  void SetWorkerIsolated(bool is_isolated);

  // Of the probes to a host that gets deliveries and answers.
  Duration GetActiveInterval() const;
  std::optional<ShardId> FindRelay(Endpoint endpoint) const;
  size_t relayed_count() const { return relayed_count_; }
  // Whether some host has answered on no path, not even the first probes through relays.
  bool HasFailedSearch() const { return failed_search_count_ > 0; }
  // Of the hosts that answer on some path, so a dead host counts against no shard.
  bool AreMostHostsRelayed(Time now) const;
  // Ordered by endpoint. It omits a dead host without a recent probe, which may have returned.
  std::vector<SilentHost> ListSilentHosts(Time now) const;

 private:
  struct Host {
    // The probes take turns among the VMs that get deliveries, because a host ignores a probe for a
    // VM whose record is outdated.
    VmId probed_vm{};
    std::optional<VmId> next_vm;  // Nothing if there was no delivery since the last probe.
    Time last_probe_time{};
    Time next_probe_time = kNever;
    int unanswered_count = 0;  // On the selected path.
    // Both since the last echo on that path, also while the worker is saturated.
    int sent_probe_count = 0;
    int candidate_echo_count = 0;
    std::optional<ShardId> relay;
    ShardId last_candidate{};
    bool is_dead = false;
    // Of the last probe.
    bool has_direct_echo = true;
    bool has_relayed_echo = false;
    bool was_worker_saturated = false;
    std::optional<ShardId> compared_relay;
    LossDetector direct_losses;
    // Only the losses that a relay avoided, so that a fault of the host itself does not count.
    LossDetector avoidable_losses;
  };

  Host& FindOrAddHost(Time now, const tunnel::AttachmentId& attachment);
  static void RecordProbeResult(Host& host);
  void SetUnansweredCount(Host& host, int count);
  void ProbeHost(Time now, Endpoint endpoint);
  void SelectPath(Time now, Endpoint endpoint, std::optional<ShardId> relay, bool is_dead);
  void UpdateMajority(Time now);
  void ScheduleProbe(Endpoint endpoint, Host& host);

  const ShardId self_;
  Handler& handler_;
  absl::flat_hash_map<Endpoint, Host> hosts_;
  absl::btree_set<std::pair<Time, Endpoint>> schedule_;  // Each Host::next_probe_time.
  int64_t busy_count_ = 0;                               // Of the hosts with a Host::next_vm.
  size_t relayed_count_ = 0;
  size_t dead_count_ = 0;
  size_t failed_search_count_ = 0;
  Time mostly_relayed_since_ = kNever;
  int worker_slowdown_ = 1;
  bool is_worker_saturated_ = false;
  bool is_worker_isolated_ = false;
};

}  // namespace shardnat::shard
