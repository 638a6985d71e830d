#pragma once

#include <climits>

#include "host/host_config.h"
#include "shard/shard_config.h"
#include "sim/network.h"

namespace shardnat::sim {

// The defaults have the product's timers and port range, and a small topology in which slice N is
// native to shard N.
struct Options {
  uint64_t seed = 1;
  TraceLevel trace_level = TraceLevel::kNone;
  std::ostream* trace_output = &std::cout;

  int shard_count = 4;
  int router_count = 2;
  int host_count = 2;
  int tenant_count = 2;      // Each has one VM on each host.
  int slices_per_shard = 1;  // A power of two, as is `addresses_per_slice`.
  int addresses_per_slice = 1;
  int shard_worker_count = 1;
  int shards_per_failure_domain = 1;
  uint32_t bucket_count = 61;
  // Only the first hosts announce their attachments, which would take a large cluster hours.
  int announcing_host_count = INT_MAX;
  bool has_single_homed_hosts = false;  // Host N knows only router N modulo `router_count`.

  size_t kernel_queue_length = 16'384;  // From an XDP program to each worker.
  uint32_t fast_path_session_capacity = 1 << 20;
  uint32_t worker_packet_rate = 100'000;

  // Its `link` applies to every node. The simulator fills in the ids, addresses and keys.
  shard::ShardConfig shard;
  host::VmLimits vm_limits;
  Duration map_delay = 0s;
  Duration store_timeout = 500ms;

  Impairment network{.delay = 100us};
  // The clocks of different nodes run faster or slower by up to this fraction.
  double max_clock_drift = 0;
};

// Shortens the lease, quarantines, idle timeouts and hold-down to about a second, and keeps their
// order, so that ports are reused within a few simulated seconds.
void UseShortTimers(Options& options);

// The defaults, but with a lease of 10 s, for a test that waits for its end.
Options MakeShortLeaseOptions(Options options = {});

// Stretches heartbeats to 1 s, which makes an idle simulated hour cost about a second. Detecting a
// failure then takes 3 s.
void UseSlowHeartbeats(Options& options);

// Gives each chunk of a snapshot about one session, and sends one every `chunk_interval`. The
// snapshot of a small table then lasts as long as that of a large one.
void UseSlowSnapshots(Options& options, Duration chunk_interval);

// Limits each public address to `port_count` ports.
void SetPortCount(Options& options, int port_count);

Ipv4Prefix GetShardPrefix(const Options& options, Node shard);

// The gateway's timeouts and quarantines in true time, on the fastest possible clock.
nat::Settings GetGuaranteedTimeouts(const Options& options);

}  // namespace shardnat::sim
