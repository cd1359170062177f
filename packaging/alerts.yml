# Example alert rules for Prometheus. docs/operations.md describes the metrics endpoints.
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
        expr: increase(tusker_compute_exits_total[10m]) > 2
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
