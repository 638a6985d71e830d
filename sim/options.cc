#include "sim/options.h"

#include <bit>

#include "nat/records.h"

namespace shardnat::sim {

void UseShortTimers(Options& options) {
  options.store_timeout = 100ms;

  wire::LinkSettings& link = options.shard.link;
  link.shard_heartbeat = {30ms, 3};
  link.max_packet_age = 480ms;
  link.health_period = 240ms;

  replication::Settings& failover = options.shard.replication;
  failover.lease = 700ms;
  failover.hold_down = 300ms;
  failover.max_hold_down = 1200ms;
  failover.keepalive_interval = 100ms;
  failover.relay_period = 300ms;
  failover.reset_delay = 500ms;

  slice::Settings& slice = options.shard.slice;
  slice.renewal_commit_timeout = 300ms;
  slice.release_scan_interval = 100ms;
  slice.nat.port_quarantine = 1600ms;
  slice.nat.port_quarantine_same_remote = 2500ms;
  slice.nat.timeouts = {.tcp_established = 2s,
                        .tcp_opening = 800ms,
                        .tcp_closed = 300ms,
                        .udp = 1200ms,
                        .answered_dns = 700ms,
                        .icmp = 800ms};
}

Options MakeShortLeaseOptions(Options options) {
  options.shard.replication.lease = 10s;
  return options;
}

void UseSlowHeartbeats(Options& options) {
  options.shard.link.shard_heartbeat = {1s, 3};
  options.shard.link.max_packet_age = 8s;
  options.shard.link.health_period = 8s;
  options.shard.replication.keepalive_interval = 2s;
  options.shard.slice.nat.port_quarantine = 60s;
}

void UseSlowSnapshots(Options& options, Duration chunk_interval) {
  options.shard.slice.max_session_chunk_size = nat::kMaxEncodedRecordSize;
  options.shard.replication.min_snapshot_chunk_interval = chunk_interval;
}

void SetPortCount(Options& options, int port_count) {
  nat::Settings& nat = options.shard.slice.nat;
  nat.last_port = nat.first_port + port_count - 1;
}

Ipv4Prefix GetShardPrefix(const Options& options, Node shard) {
  constexpr Ipv4Address kFirstPublicAddress = Ipv4Address::FromOctets(198, 18, 0, 0);
  const uint32_t address_count = options.slices_per_shard * options.addresses_per_slice;
  return {{kFirstPublicAddress.value + shard.index * address_count},
          static_cast<uint8_t>(32 - std::countr_zero(address_count))};
}

nat::Settings GetGuaranteedTimeouts(const Options& options) {
  nat::Settings settings = options.shard.slice.nat;
  nat::IdleTimeouts& timeouts = settings.timeouts;
  for (Duration* duration : {&timeouts.tcp_established, &timeouts.tcp_opening, &timeouts.tcp_closed,
                             &timeouts.udp, &timeouts.answered_dns, &timeouts.icmp,
                             &settings.port_quarantine, &settings.port_quarantine_same_remote}) {
    *duration = std::chrono::floor<Duration>(*duration / (1 + options.max_clock_drift));
  }
  return settings;
}

}  // namespace shardnat::sim
