# Example alert rules for Prometheus. docs/monitoring.md describes the metrics endpoints.
groups:
  - name: tusker
    rules:
      - alert: TuskerServiceDown
        expr: up{job=~"tusker.*"} == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not serve its metrics."
      - alert: TuskerNoController
        expr: max(tusker_controller_is_leader) == 0 or absent(tusker_controller_is_leader)
        for: 1m
        annotations:
          summary: No controller leads, so databases cannot be created or fail over.
      - alert: TuskerNodeDown
        expr: tusker_node_up == 0
        for: 1m
        annotations:
          summary: "Node {{ $labels.node }} in zone {{ $labels.zone }} does not answer."
      - alert: TuskerNoSpareCopy
        expr: tusker_controller_databases_without_spare_copy > 0
        for: 1m
        annotations:
          summary: "{{ $value }} databases have at most four current copies, and need four to commit."
      - alert: TuskerScheduleAtRisk
        expr: tusker_controller_databases_with_schedule_at_risk > 0
        for: 1m
        annotations:
          summary: "The hosts of {{ $value }} databases lack room for their schedules. Move databases off them."
      - alert: TuskerCopyLagging
        expr: tusker_storage_lagging_volumes > 0
        for: 5m
        annotations:
          summary: "{{ $value }} copies on storage node {{ $labels.instance }} lag behind their writers."
      - alert: TuskerEtcdMemberDiverged
        expr: tusker_controller_diverged_etcd_members > 0
        for: 1m
        annotations:
          summary: "An etcd member was wiped or restored apart from the others, so controller {{ $labels.instance }} does not use it."
      - alert: TuskerArchiveBehind
        expr: tusker_controller_archives_behind > 0
        for: 1m
        annotations:
          summary: "The archives of {{ $value }} databases fail, or are more than 10 s behind."
      - alert: TuskerArchiveGap
        expr: increase(tusker_controller_archive_gaps_total[1h]) > 0
        annotations:
          summary: "Log was dropped before it was archived, so some moments cannot be restored."
      - alert: TuskerStorageDiskFull
        expr: tusker_storage_disk_full == 1
        annotations:
          summary: "The disk of storage node {{ $labels.instance }} is full, so it acknowledges no commit."
      - alert: TuskerStorageRebuildSlow
        expr: tusker_storage_empty_volumes > 0
        for: 1h
        annotations:
          summary: "Storage node {{ $labels.instance }} has been rebuilding copies for an hour."
      - alert: TuskerFailover
        expr: increase(tusker_controller_failovers_total[10m]) > 0
        annotations:
          summary: Databases have failed over from a dead host.
      - alert: TuskerDatabaseDown
        expr: tusker_compute_up == 0
        for: 30s
        annotations:
          summary: "Database {{ $labels.database }} does not serve; `tusker db status` says why."
      - alert: TuskerComputeCrashing
        expr: sum by (database) (increase(tusker_compute_exits_total[10m])) > 2
        annotations:
          summary: "The compute of {{ $labels.database }} keeps exiting."
      - alert: TuskerResizeDelayed
        expr: tusker_compute_resize_delayed == 1
        for: 2m
        annotations:
          summary: "A resize of {{ $labels.database }} is delayed; `tusker db status` says why."
      - alert: TuskerHostFull
        expr: tusker_host_committed_units / tusker_host_budget_units > 0.9
        for: 5m
        annotations:
          summary: "Host {{ $labels.instance }} has granted over 90% of its budget."
      - alert: TuskerGatewayFull
        expr: tusker_gateway_connections / tusker_gateway_max_connections > 0.8
        annotations:
          summary: "Gateway {{ $labels.instance }} is near its connection limit."
      - alert: TuskerSlowStatements
        expr: histogram_quantile(0.99, rate(tusker_compute_statement_seconds_bucket[2m])) > 0.5 and rate(tusker_compute_statement_seconds_count[2m]) > 10
        for: 2m
        annotations:
          summary: "The p99 of {{ $labels.database }} is above 500 ms; `tusker top` shows its main wait."
      - alert: TuskerLockWaits
        expr: rate(tusker_compute_wait_seconds_total{wait="Lock:object"}[2m]) > 5 and on (database) tusker_compute_oldest_transaction_seconds > 30
        for: 1m
        annotations:
          summary: "Sessions of {{ $labels.database }} wait for locks; `tusker db sessions` lists the holder first."
      - alert: TuskerCpuLimitAtMaxUnits
        expr: rate(tusker_compute_cpu_throttled_seconds_total[2m]) > 0.1 and tusker_compute_units >= tusker_compute_max_units
        for: 2m
        annotations:
          summary: "Database {{ $labels.database }} needs more CPU than its max_units allow."
      - alert: TuskerServerErrors
        expr: rate(tusker_compute_errors_total{class=~"08|53|58|XX"}[2m]) > 0.1
        for: 1m
        annotations:
          summary: "Statements of {{ $labels.database }} fail with SQLSTATE class {{ $labels.class }}."
      - alert: TuskerQuotaNearlyFull
        expr: tusker_compute_storage_used_bytes / tusker_compute_storage_quota_bytes > 0.9
        for: 5m
        annotations:
          summary: "Database {{ $labels.database }} uses over 90% of its storage quota."
      - alert: TuskerSlowDisk
        expr: histogram_quantile(0.99, rate(tusker_storage_flush_seconds_bucket[2m])) > 0.05
        for: 5m
        annotations:
          summary: "Journal flushes on {{ $labels.instance }} have a p99 above 50 ms."
      - alert: TuskerDiskNearlyFull
        expr: tusker_disk_available_bytes / tusker_disk_capacity_bytes < 0.1
        for: 5m
        annotations:
          summary: "The data directory of {{ $labels.instance }} has under 10% of free space."
      - alert: TuskerCertificateExpires
        expr: tusker_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        annotations:
          summary: "{{ $labels.path }}, as {{ $labels.instance }} loaded it, expires within 30 days."
