# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - series: shardnat_slice_resets_total{node="shard-0",slice="198.18.0.0/30"}
        values: 0x9 stale
      - series: shardnat_slice_resets_total{node="shard-2",slice="198.18.0.0/30"}
        values: _x12 1x20
    alert_rule_test:
      - {alertname: ShardnatSessionsLost, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatSessionsLost
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical, slice: 198.18.0.0/30}
            exp_annotations:
              summary: Slice 198.18.0.0/30 lost both replicas and all its sessions.

  - interval: 1m
    input_series:
      - series: shardnat_slice_resets_total{node="shard-0",slice="198.18.0.0/30"}
        values: 0x9
      - series: shardnat_slice_closed_seconds{node="shard-0",slice="198.18.0.0/30"}
        values: 8400-60x4 0x4
    alert_rule_test:
      - alertname: ShardnatSessionsLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, slice: 198.18.0.0/30}
            exp_annotations:
              summary: Slice 198.18.0.0/30 lost both replicas and all its sessions.
      - {alertname: ShardnatSessionsLost, eval_time: 6m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: shardnat_slice_sessions{node="shard-0",slice="198.18.0.0/30"}
        values: 7x9 stale
      - series: shardnat_slice_routed{node="shard-0",slice="198.18.0.0/30"}
        values: 1x9 stale
    alert_rule_test:
      - {alertname: ShardnatSliceUnavailable, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatSliceUnavailable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, slice: 198.18.0.0/30}
            exp_annotations:
              summary: Slice 198.18.0.0/30 had sessions and has no routed owner.

  - interval: 1m
    input_series:
      - series: shardnat_slice_protected{node="shard-0",slice="198.18.0.0/30"}
        values: 1x9 0x20
    alert_rule_test:
      - {alertname: ShardnatSliceUnprotected, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatSliceUnprotected
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, slice: 198.18.0.0/30}
            exp_annotations:
              summary: Slice 198.18.0.0/30 has one copy of its sessions and refuses new flows.

  - interval: 1m
    input_series:
      - series: shardnat_shard_etcd_reachable{node="shard-1"}
        values: 1x4 0 1x3 0x20
    alert_rule_test:
      - {alertname: ShardnatEtcdUnreachable, eval_time: 5m, exp_alerts: []}
      - alertname: ShardnatEtcdUnreachable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-1}
            exp_annotations:
              summary: shard-1 cannot reach etcd.

  - interval: 1m
    input_series:
      - series: shardnat_slice_port_utilization_ratio{node="shard-0",slice="198.18.0.0/30"}
        values: 0.79x9 0.8x20
    alert_rule_test:
      - {alertname: ShardnatPortsNearlyExhausted, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatPortsNearlyExhausted
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, slice: 198.18.0.0/30}
            exp_annotations:
              summary: Slice 198.18.0.0/30 uses 80% of its ports or more.

  - interval: 1m
    input_series:
      - series: shardnat_shard_dedicated_addresses{node="shard-0",state="free"}
        values: 0x19 2x19 1x19
      - series: shardnat_shard_dedicated_addresses{node="shard-0",state="active"}
        values: 0x19 18x19 19x19
    alert_rule_test:
      - {alertname: ShardnatDedicatedAddressesLow, eval_time: 19m, exp_alerts: []}
      - {alertname: ShardnatDedicatedAddressesLow, eval_time: 39m, exp_alerts: []}
      - alertname: ShardnatDedicatedAddressesLow
        eval_time: 51m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Under 10% of the dedicated addresses are free.

  - interval: 1m
    input_series:
      - series: shardnat_refused_packets_total{node="shard-0",reason="session_cap"}
        values: 4x9 5+5x20
    alert_rule_test:
      - {alertname: ShardnatFlowsRefused, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatFlowsRefused
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-0, reason: session_cap}
            exp_annotations:
              summary: shard-0 refuses new flows (session_cap).

  - interval: 1m
    input_series:
      - series: shardnat_refused_packets_total{node="shard-0",reason="overload"}
        values: 0x4 100+100x20
      # One burst is no lasting overload.
      - series: shardnat_refused_packets_total{node="shard-1",reason="overload"}
        values: 0x4 100x20
    alert_rule_test:
      - {alertname: ShardnatShardOverloaded, eval_time: 7m, exp_alerts: []}
      - alertname: ShardnatShardOverloaded
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, node: shard-0}
            exp_annotations:
              summary: shard-0 gets more new flows than its workers can open.

  - interval: 1m
    input_series:
      - {series: 'shardnat_map_version{node="shard-0"}', values: 1x9 2x20}
      - {series: 'shardnat_map_version{node="host-0"}', values: 1x30}
      - {series: 'shardnat_attached_vms{node="host-0"}', values: 3x30}
      # A host without VMs has no key with which to fetch the map.
      - {series: 'shardnat_map_version{node="host-1"}', values: 0+0x30}
      - {series: 'shardnat_attached_vms{node="host-1"}', values: 0+0x30}
    alert_rule_test:
      - {alertname: ShardnatHostsStale, eval_time: 11m, exp_alerts: []}
      - alertname: ShardnatHostsStale
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, node: host-0}
            exp_annotations:
              summary: host-0 has used an old placement map for 2 minutes.

  - interval: 1m
    input_series:
      - series: shardnat_ready{instance="crashed",node="shard-0"}
        values: 1x9 stale
      - series: up{instance="crashed"}
        values: 1x9 0x9
      - series: shardnat_ready{instance="retired",node="shard-1"}
        values: 1x9 stale
      - series: up{instance="retired"}
        values: 1x9 stale
    alert_rule_test:
      - {alertname: ShardnatNodeNotReady, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatNodeNotReady
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-0}
            exp_annotations:
              summary: shard-0 is down or cannot carry traffic.

  - interval: 1m
    input_series:
      - series: shardnat_peers_with_link_problems{node="shard-0",state="key_mismatch"}
        values: _x10 1x20
      - series: shardnat_peers_with_link_problems{node="shard-0",state="down"}
        values: 1x30
    alert_rule_test:
      - {alertname: ShardnatIncompatiblePeers, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatIncompatiblePeers
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-0, state: key_mismatch}
            exp_annotations:
              summary: shard-0 cannot link to a peer (key_mismatch).

  - interval: 1m
    input_series:
      - series: shardnat_shard_usage_protected{node="shard-0"}
        values: 1x9 0x20
      - series: shardnat_shard_copied_bytes_total{node="shard-0",host="10.1.0.45"}
        values: 0+6000000x30
      - series: shardnat_shard_copied_bytes_total{node="shard-0",host="10.1.0.46"}
        values: 0x9 900000000x20
    alert_rule_test:
      - {alertname: ShardnatUsageUnprotected, eval_time: 12m, exp_alerts: []}
      - alertname: ShardnatUsageUnprotected
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-0}
            exp_annotations:
              summary: shard-0 has usage without a second copy.
      - alertname: ShardnatHostSendsCopies
        eval_time: 26m
        exp_alerts:
          - exp_labels: {severity: warning, host: 10.1.0.45}
            exp_annotations:
              summary: The host 10.1.0.45 keeps sending copies, which are not billed.

  - interval: 1m
    input_series:
      - series: shardnat_events_total{node="shard-0",event="flow_log_records_lost"}
        values: 0x9 9+9x20
    alert_rule_test:
      - {alertname: ShardnatFlowLogIncomplete, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatFlowLogIncomplete
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-0}
            exp_annotations:
              summary: shard-0 loses flow log records.

  - interval: 1m
    input_series:
      - series: shardnat_dropped_total{node="shard-0",reason="worker_rate_limit"}
        values: 0x9 5+5x20
      - series: shardnat_dropped_total{node="shard-0",reason="blocked_destination"}
        values: 5+5x30
    alert_rule_test:
      - {alertname: ShardnatOverload, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatOverload
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-0, reason: worker_rate_limit}
            exp_annotations:
              summary: shard-0 drops packets at a limit (worker_rate_limit).

  - interval: 30s
    input_series:
      - series: shardnat_router_impaired{node="router-0"}
        values: 0x5 1x20
      - series: shardnat_router_impaired{node="router-1"}
        values: 0 0 1 0x20
    alert_rule_test:
      - {alertname: ShardnatRouterImpaired, eval_time: 2m, exp_alerts: []}
      - alertname: ShardnatRouterImpaired
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, node: router-0}
            exp_annotations:
              summary: Traffic avoids router-0, because its links are slow or lossy.

  - interval: 1m
    input_series:
      - {series: 'shardnat_shard_uplink_up{node="shard-0"}', values: 1x9 0x20}
      - {series: 'shardnat_router_uplink_up{node="router-0"}', values: 1x9 0x20}
      - {series: 'shardnat_shard_relayed_hosts{node="shard-1"}', values: 0x9 2x20}
      - {series: 'shardnat_shard_unreachable_hosts{node="shard-1"}', values: 0+0x30}
      - {series: 'shardnat_xdp_enabled{node="shard-2"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: ShardnatUplinkDown, eval_time: 9m, exp_alerts: []}
      - {alertname: ShardnatHostsSilent, eval_time: 9m, exp_alerts: []}
      - {alertname: ShardnatXdpOff, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatUplinkDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-0}
            exp_annotations: {summary: shard-0 has no uplink.}
          - exp_labels: {severity: warning, node: router-0}
            exp_annotations: {summary: router-0 has no uplink.}
      - alertname: ShardnatHostsSilent
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, node: shard-1}
            exp_annotations: {summary: shard-1 has no direct path to some hosts.}
      - alertname: ShardnatXdpOff
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: info, node: shard-2}
            exp_annotations:
              summary: "shard-2 bypasses XDP, so its workers carry the packets."

  # Both replicas of one slice stay down from minute 2, and the last shard from minute 121.
  - interval: 1m
    input_series:
      - {series: 'up{job="shardnat",instance="10.1.0.20:7399"}', values: 1 1 0x200}
      - {series: 'shardnat_slice_routed{node="shard-0",slice="198.18.0.0/30"}', values: 1 1 stale}
      - {series: 'shardnat_slice_routed{node="shard-2",slice="198.18.0.4/30"}', values: 1x120 stale}
      - {series: 'shardnat_shard_cluster_slices{node="shard-2"}', values: 2x120 stale}
      - {series: 'shardnat_shard_uplink_up{node="shard-2"}', values: 1x120 stale}
    alert_rule_test:
      - {alertname: ShardnatSlicesMissing, eval_time: 2m, exp_alerts: []}
      - alertname: ShardnatSlicesMissing
        eval_time: 2h
        exp_alerts: &slices_missing
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some slices have no routed owner, or no shard answers.
      - {alertname: ShardnatSlicesMissing, eval_time: 3h, exp_alerts: *slices_missing}
      - alertname: ShardnatTargetDown
        eval_time: 3h
        exp_alerts:
          - exp_labels: {severity: warning, instance: "10.1.0.20:7399"}
            exp_annotations:
              summary: The node at 10.1.0.20:7399 does not answer.

  - interval: 1m
    input_series:
      - {series: 'shardnat_shard_etcd_over_quota{node="shard-0"}', values: 0 0 1 1}
    alert_rule_test:
      - {alertname: ShardnatEtcdFull, eval_time: 1m, exp_alerts: []}
      - alertname: ShardnatEtcdFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: etcd is over its quota, so no takeover can succeed.

  # The second slice is removed after 2 minutes, and added again in quarantine after 8.
  - interval: 1m
    input_series:
      - series: shardnat_shard_cluster_slices{node="shard-0"}
        values: 2x1 1x5 2x2
      - series: shardnat_slice_routed{node="shard-0",slice="198.18.0.0/30"}
        values: 1x10
      - series: shardnat_slice_routed{node="shard-1",slice="198.18.0.4/30"}
        values: 1x1 stale _x5 1x2
      - series: shardnat_slice_sessions{node="shard-1",slice="198.18.0.4/30"}
        values: 7 0 stale _x5 0x2
      - series: shardnat_slice_port_utilization_ratio{node="shard-1",slice="198.18.0.4/30"}
        values: 0x1 stale _x5 1x2
    alert_rule_test:
      - {alertname: ShardnatSliceUnavailable, eval_time: 5m, exp_alerts: []}
      - {alertname: ShardnatPortsNearlyExhausted, eval_time: 9m, exp_alerts: []}
