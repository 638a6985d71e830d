# Prometheus alerting rules. docs/troubleshooting.md says how to respond to each.
groups:
  - name: shardnat
    rules:
      # The count of resets starts again at 0 if etcd has lost the slice too.
      - alert: ShardnatSessionsLost
        expr: |
          delta(max by (slice) (shardnat_slice_resets_total)[1h:15s]) > 0
          or max by (slice) (shardnat_slice_closed_seconds) > 0
        labels: {severity: critical}
        annotations:
          summary: "Slice {{ $labels.slice }} lost both replicas and all its sessions."

      - alert: ShardnatSliceUnavailable
        expr: |
          max by (slice) (max_over_time(shardnat_slice_sessions[10m])) > 0
          unless max by (slice) (shardnat_slice_routed) == 1
          unless on () max(shardnat_shard_cluster_slices)
            == count(max by (slice) (shardnat_slice_routed) == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Slice {{ $labels.slice }} had sessions and has no routed owner."

      # Unlike the previous alert, it lasts as long as its cause.
      - alert: ShardnatSlicesMissing
        expr: |
          max(shardnat_shard_cluster_slices)
          > (count(max by (slice) (shardnat_slice_routed) == 1) or vector(0))
          or (count(up{job="shardnat"}) unless count(shardnat_shard_uplink_up))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some slices have no routed owner, or no shard answers."

      - alert: ShardnatTargetDown
        expr: max by (instance) (up{job="shardnat"}) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The node at {{ $labels.instance }} does not answer."

      - alert: ShardnatEtcdFull
        expr: max(shardnat_shard_etcd_over_quota) == 1
        labels: {severity: critical}
        annotations:
          summary: "etcd is over its quota, so no takeover can succeed."

      - alert: ShardnatSliceUnprotected
        expr: max by (slice) (shardnat_slice_protected) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Slice {{ $labels.slice }} has one copy of its sessions and refuses new flows."

      - alert: ShardnatShardOverloaded
        expr: sum by (node) (rate(shardnat_refused_packets_total{reason="overload"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} gets more new flows than its workers can open."

      - alert: ShardnatEtcdUnreachable
        expr: max by (node) (shardnat_shard_etcd_reachable) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot reach etcd."

      - alert: ShardnatPortsNearlyExhausted
        expr: |
          max by (slice) (shardnat_slice_port_utilization_ratio) >= 0.8
          unless max by (slice) (shardnat_slice_sessions) == 0
        labels: {severity: warning}
        annotations:
          summary: "Slice {{ $labels.slice }} uses 80% of its ports or more."

      - alert: ShardnatDedicatedAddressesLow
        expr: |
          max(shardnat_shard_dedicated_addresses{state="free"})
          < 0.1 * max(sum by (node) (shardnat_shard_dedicated_addresses))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Under 10% of the dedicated addresses are free."

      - alert: ShardnatFlowsRefused
        expr: sum by (node, reason) (rate(shardnat_refused_packets_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} refuses new flows ({{ $labels.reason }})."

      - alert: ShardnatOverload
        expr: |
          sum by (node, reason) (rate(shardnat_dropped_total{
            reason=~"vm_rate_limited|vm_flow_limit|worker_rate_limit|worker_queue_full"
          }[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} drops packets at a limit ({{ $labels.reason }})."

      - alert: ShardnatUplinkDown
        expr: max by (node) (shardnat_shard_uplink_up or shardnat_router_uplink_up) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has no uplink."

      - alert: ShardnatHostsSilent
        expr: max by (node) (shardnat_shard_relayed_hosts + shardnat_shard_unreachable_hosts) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has no direct path to some hosts."

      - alert: ShardnatXdpOff
        expr: max by (node) (shardnat_xdp_enabled) == 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.node }} bypasses XDP, so its workers carry the packets."

      - alert: ShardnatRouterImpaired
        expr: max by (node) (shardnat_router_impaired) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Traffic avoids {{ $labels.node }}, because its links are slow or lossy."

      - alert: ShardnatHostsStale
        expr: |
          max by (node) (shardnat_map_version and shardnat_attached_vms > 0)
          < scalar(max(shardnat_map_version))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has used an old placement map for 2 minutes."

      - alert: ShardnatNodeNotReady
        expr: |
          max by (node) (max_over_time(shardnat_ready[15m]) and on (instance) up)
          unless max by (node) (shardnat_ready) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down or cannot carry traffic."

      - alert: ShardnatIncompatiblePeers
        expr: sum by (node, state) (shardnat_peers_with_link_problems{state=~".*_mismatch"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot link to a peer ({{ $labels.state }})."

      - alert: ShardnatUsageUnprotected
        expr: min by (node) (shardnat_shard_usage_protected) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has usage without a second copy."

      # A failure makes a host send copies once, of less than a second of its traffic.
      - alert: ShardnatHostSendsCopies
        expr: sum by (host) (rate(shardnat_shard_copied_bytes_total[5m])) > 10000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The host {{ $labels.host }} keeps sending copies, which are not billed."

      - alert: ShardnatFlowLogIncomplete
        expr: sum by (node) (rate(shardnat_events_total{event="flow_log_records_lost"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} loses flow log records."
