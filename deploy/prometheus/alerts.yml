# Example alerts for one cluster. Every gateway exports the same holdfast_cluster_* series, so the rules never add them up.
groups:
  - name: holdfast
    rules:
      - alert: HoldfastReadsMissed
        expr: |
          sum(rate(holdfast_gateway_missed_reads_total[5m]))
          / (sum(rate(holdfast_gateway_reads_total[5m])) + sum(rate(holdfast_gateway_missed_reads_total{reason="failed"}[5m]))) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads fail or take over 1 s plus 2 s per MB."
      - alert: HoldfastReadGoalMissed
        expr: |
          sum(rate(holdfast_gateway_missed_reads_total[1h]))
          / (sum(rate(holdfast_gateway_reads_total[1h])) + sum(rate(holdfast_gateway_missed_reads_total{reason="failed"}[1h]))) > 0.0001
          and sum(increase(holdfast_gateway_missed_reads_total[1h])) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the last hour's reads missed; the goal is 0.01%."
      - alert: HoldfastUplinksBusy
        expr: |
          sum(rate(holdfast_gateway_peer_fetched_bytes_total[5m]) + rate(holdfast_gateway_copied_bytes_total[5m]))
          / (max(holdfast_cluster_uplink_bytes_per_second) > 0) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the online peers' uplink is in use. Enlarge the gateways' caches, or add peers."
      - alert: HoldfastGatewaySlow
        expr: avg_over_time(holdfast_gateway_slow[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than the other gateways."
      - alert: HoldfastCertificateExpiring
        expr: (holdfast_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} has expired, or expires within 14 days."
      - alert: HoldfastServerDown
        expr: up{job=~"holdfast-.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: HoldfastMemoryShort
        expr: holdfast_memory_required_bytes / holdfast_memory_budget_bytes > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanizePercentage }} of its memory budget. Add memory or servers."
      - alert: HoldfastCatalogUnavailable
        expr: max(holdfast_cluster_status_up) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No gateway reaches every shard's leader. Uploads fail, and the file alerts have no data."
      - alert: HoldfastFilesUnreachable
        expr: max(holdfast_cluster_unreachable_files) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files have no reachable copy. The dashboard lists their holders."
      - alert: HoldfastFilesAtRisk
        expr: max(holdfast_cluster_files_at_risk) / max(holdfast_cluster_files) > 0.05
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the files have fewer than three reachable copies."
      - alert: HoldfastCopiesLow
        expr: max(holdfast_cluster_low_copy_files) / max(holdfast_cluster_files) > 0.01
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the files have at most half of their target copies. Check the free space and the floor."
      - alert: HoldfastFilesOverCopyLimit
        expr: max(holdfast_cluster_over_limit_files) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files have more copies than target plus spare."
      - alert: HoldfastUploadsNotAccepted
        expr: max(holdfast_cluster_accepting_uploads) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The capacity is used up, or fewer than three churn groups are online with free space."
      - alert: HoldfastUploadsRefused
        expr: sum by (reason) (rate(holdfast_gateway_upload_refusals_total{reason=~"unavailable|catalog|overloaded"}[10m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Uploads are refused with reason {{ $labels.reason }}."
      - alert: HoldfastReadsFailing
        expr: |
          sum(rate(holdfast_http_requests_total{operation=~"read|read_object",status=~"5.."}[5m])
            or rate(holdfast_s3_requests_total{operation="GetObject",status=~"5.."}[5m]))
          / sum(rate(holdfast_http_requests_total{operation=~"read|read_object"}[5m])
            or rate(holdfast_s3_requests_total{operation="GetObject"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads fail."
      - alert: HoldfastPeersHalved
        expr: max(holdfast_cluster_peers_online) < 0.5 * max(holdfast_cluster_peers_online offset 1d)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Under half as many peers are online as at this time yesterday."
      - alert: HoldfastCapacityLow
        expr: min(holdfast_cluster_capacity_left_seconds) < 30 * 86400
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "At the last week's growth, uploads will be refused in {{ $value | humanizeDuration }}."
      - alert: HoldfastQuotaNearlyFull
        expr: min(holdfast_cluster_capacity_room_bytes / holdfast_cluster_capacity_limit_bytes) < 0.2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the capacity for files is left."
      - alert: HoldfastRepairSpaceLow
        expr: min(holdfast_cluster_repairable_loss_ratio) < 0.25
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The peers' free space can repair a loss of only {{ $value | humanizePercentage }} of them."
      - alert: HoldfastCacheLeaseMissing
        expr: holdfast_gateway_leased_shards < holdfast_cluster_shards
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks a shard's lease, so its cached reads need a catalog lookup."
      - alert: HoldfastRaftNoLeader
        expr: max by (group) (holdfast_raft_is_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Raft group {{ $labels.group }} has no leader."
      - alert: HoldfastCatalogHalted
        expr: max by (group) (holdfast_raft_halted) == 1
        labels: {severity: critical}
        annotations:
          summary: "Raft group {{ $labels.group }} has lost changes. Run 'holdfast log-stores list'."
      - alert: HoldfastCatalogWaiting
        expr: max by (group) (holdfast_raft_waiting) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Raft group {{ $labels.group }} waits for servers. Run 'holdfast log-stores list'."
      - alert: HoldfastLogStoreFailing
        expr: max by (store) (holdfast_raft_log_store_failing) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Log store {{ $labels.store }} takes no entries, and has not been replaced."
      - alert: HoldfastRaftReplicaRecovering
        expr: holdfast_raft_recovering == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} may not vote in group {{ $labels.group }}."
      - alert: HoldfastRaftFrequentElections
        expr: max by (group) (changes(holdfast_raft_term[30m])) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Raft group {{ $labels.group }} elects leaders repeatedly. Check its disks and network."
