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
      - series: shardnat_router_stale_hosts{node="router-0"}
        values: 0x9 3x20
    alert_rule_test:
      - {alertname: ShardnatHostsStale, eval_time: 11m, exp_alerts: []}
      - alertname: ShardnatHostsStale
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, node: router-0}
            exp_annotations:
              summary: Hosts of router-0 have used an old placement map for 2 minutes.

  - interval: 1m
    input_series:
      - series: shardnat_ready{node="shard-0"}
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
      - series: shardnat_dropped_total{node="router-0",reason="router_overload_syn"}
        values: 0x9 5+5x20
      - series: shardnat_dropped_total{node="router-0",reason="blocked_destination"}
        values: 5+5x30
    alert_rule_test:
      - {alertname: ShardnatRouterOverloaded, eval_time: 9m, exp_alerts: []}
      - alertname: ShardnatRouterOverloaded
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, node: router-0, reason: router_overload_syn}
            exp_annotations:
              summary: router-0 sheds a router's overload (router_overload_syn).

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
