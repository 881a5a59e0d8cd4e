# Prometheus's alert rules for lakepin. docs/monitoring.md says what to do about each.
groups:
  - name: lakepin
    rules:
      - alert: LakepinQueriesFail
        expr: >
          sum by (outcome) (rate(lakepin_queries_total{outcome=~"overloaded|index_behind|.*_unavailable|deadline_exceeded|internal"}[5m]))
          / scalar(sum(rate(lakepin_queries_total[5m]))) > 0.001
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the queries end as {{ $labels.outcome }}"

      - alert: LakepinTableRefused
        expr: max by (table) (lakepin_table_refused) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Queries on {{ $labels.table }} are refused, since no fresh version is served"

      - alert: LakepinQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(lakepin_query_seconds_bucket[5m]))) > 0.4
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 of queries is {{ $value | humanizeDuration }}"

      - alert: LakepinStoreSlow
        expr: histogram_quantile(0.9, sum by (le) (rate(lakepin_store_wait_seconds_bucket[5m]))) > 0.6
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "A tenth of the store's replies take over {{ $value | humanizeDuration }} to begin"

      - alert: LakepinGreedyClient
        expr: max by (lane) (lakepin_lane_waiting_of_one_client) > 16
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "One client keeps {{ $value }} {{ $labels.lane }} queries in a node's line. `lakepin queries` names it"

      - alert: LakepinCoresFull
        expr: avg(avg_over_time(lakepin_lane_congested{lane="light"}[5m])) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Light queries wait for cores most of the time"

      - alert: LakepinNoIndexer
        expr: absent(up{job="lakepin-indexer"} == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No indexer answers. A table that changes is refused after a minute"

      - alert: LakepinTableBehind
        expr: max by (table) (lakepin_table_lag_seconds) > 30
        for: 15s
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.table }} is served {{ $value | humanizeDuration }} behind its head"

      - alert: LakepinTableFailing
        expr: max by (table) (lakepin_table_failing) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.table }} cannot be indexed or served. `lakepin index status` says why"

      - alert: LakepinCacheDiskFull
        expr: lakepin_cache_capacity_bytes{tier="disk"} < ignoring (tier) 0.9 * lakepin_cache_disk_limit_bytes
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The cache disk of {{ $labels.instance }} takes only {{ $value | humanize1024 }}B"

      - alert: LakepinCacheTooSmall
        expr: lakepin_lacking_disk_bytes > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanize1024 }}B more of --cache-disk to hold all that it owns"

      - alert: LakepinNodeDown
        expr: up{job="lakepin-query"} == 0 or absent(up{job="lakepin-query"})
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The query node {{ $labels.instance }} does not answer"

      - alert: LakepinClusterSplit
        expr: lakepin_cluster_members < scalar(sum(up{job="lakepin-query"}))
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} knows only {{ $value }} of the nodes that are up"

      - alert: LakepinRecallLow
        expr: >
          sum by (table) (increase(lakepin_recall_found_total[6h])) / sum by (table) (increase(lakepin_recall_expected_total[6h])) < 0.95
          and sum by (table) (increase(lakepin_recall_expected_total[6h])) > 500
          or sum by (table) (increase(lakepin_recall_new_found_total[6h])) / sum by (table) (increase(lakepin_recall_new_expected_total[6h])) < 0.95
          and sum by (table) (increase(lakepin_recall_new_expected_total[6h])) > 200
        labels: { severity: ticket }
        annotations:
          summary: "Sampled recall on {{ $labels.table }} is {{ $value | humanizePercentage }}"
