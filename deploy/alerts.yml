# Example Prometheus alerts, for one cluster that is scraped as the job "waybill".
# The thresholds are starting points. See docs/operators/monitoring.md.
groups:
  - name: waybill
    rules:
      - alert: WaybillShardsWithoutOwner
        expr: sum(waybill_shards_owned) < max(waybill_cluster_shards)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Some keys can't be read or written. `waybill shard list` says which nodes they need.

      - alert: WaybillNoNodeReady
        # With all nodes down, the other pages have no series to go by.
        expr: (sum(waybill_ready) or vector(0)) == 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Every node is down or not ready. `waybill node list` says why, if one answers.

      - alert: WaybillWritesUnanswered
        expr: >
          sum(rate(waybill_answers_total{kind="write", outcome="UNKNOWN"}[5m]))
          > 0.05 * sum(rate(waybill_answers_total{kind="write"}[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 5% of writes are told to retry. waybill_refusals_total has the causes.

      - alert: WaybillNodeDown
        expr: up{job="waybill"} == 0 or waybill_ready == 0
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready, so its shards can stand one failure less."

      - alert: WaybillShardsShortOfAReplica
        # The balancer begins to replace a silent node after 5 minutes.
        expr: sum(waybill_shards_short_of_a_replica) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards lack a replica, and can stand one failure less. `waybill status` says why."

      - alert: WaybillCatalogDown
        expr: sum(waybill_catalog_member_up) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Writes go on, but no shard can be placed anew, so a dead node is not replaced.

      - alert: WaybillCatalogShortOfAMember
        expr: sum(waybill_catalog_member_up) < max(waybill_catalog_seats)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A member of the catalog is down. `waybill status` names it.

      - alert: WaybillBackupIsOld
        # For `waybill backup --follow`. With one backup a day, allow 26 hours.
        expr: min(waybill_backup_age_seconds) > 120
        for: 3m
        labels: {severity: page}
        annotations:
          summary: The loss of this cluster would now cost more than a few seconds of writes. See the backup's output.

      - alert: WaybillShardsWentBack
        expr: max(waybill_shards_went_back) > 0
        labels: {severity: page}
        annotations:
          summary: Shards have lost a part of their logs that the backup had read. See `waybill status` and the backup's output.

      - alert: WaybillWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(waybill_answer_seconds_bucket{kind="write"}[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The p99 of writes is over 100 ms.

      - alert: WaybillDiskSlow
        expr: histogram_quantile(0.99, rate(waybill_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of fsync on {{ $labels.instance }} is over 50 ms."

      - alert: WaybillDiskFillsSoon
        expr: predict_linear(waybill_disk_free_bytes[6h], 3 * 86400) < 0 and waybill_disk_free_bytes < 0.5 * waybill_disk_size_bytes
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within three days. Make room, or add nodes."

      - alert: WaybillDiskAlmostFull
        expr: predict_linear(waybill_disk_free_bytes[1h], 4 * 3600) < 0 or waybill_disk_free_bytes < 0.05 * waybill_disk_size_bytes
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 5% free, or will be full within four hours. The node then stops."

      - alert: WaybillLateToErase
        expr: waybill_store_late_to_erase_bytes > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} may still hold records that were erased over erase-within ago."

      - alert: WaybillFiltersOutgrowMemory
        expr: waybill_store_filter_bytes_needed > 0.9 * waybill_store_filter_bytes_limit
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The filters of {{ $labels.instance }} hardly fit. Raise its --memory, or each cold record will take several reads."

      - alert: WaybillOverloaded
        expr: avg_over_time(waybill_overloaded[5m]) > 0.2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps requests waiting for admission. Look for a hot shard, or add nodes."

      - alert: WaybillSlowNode
        expr: avg_over_time(waybill_slow[10m]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers, and has given them its shards. Look at its disk and processors."

      - alert: WaybillOwnersKeepChanging
        expr: sum(increase(waybill_owner_changes_total[5m])) > 0.1 * max(waybill_cluster_shards)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Shards have kept changing owners for half an hour. Unless nodes are being added, suspect a link or a disk.

      - alert: WaybillClockWrong
        expr: waybill_clock_error_milliseconds > 2000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from cluster time. If only a few nodes say so, mend their clocks before more go wrong."

      - alert: WaybillRetriesTooLate
        expr: sum(increase(waybill_answers_total{kind="write", outcome="EXPIRED"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Clients retried after the window, and must settle those writes by look-up.

      - alert: WaybillIDsReused
        expr: sum(increase(waybill_refusals_total{cause="ID_REUSED"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: One id came with two different writes. Two devices may share a name.

      - alert: WaybillFollowUpsRefused
        expr: sum(waybill_follow_ups_refused) > 0
        labels: {severity: ticket}
        annotations:
          summary: Some follow-ups could not apply, or were lost in a forced recovery. `waybill refused list` shows them.

      - alert: WaybillFollowUpsLate
        expr: max(waybill_follow_ups_lag_milliseconds) > 60000
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Follow-ups have waited for over a minute. Look for a shard without an owner, a broken link, or a full list of refused ones.

      - alert: WaybillConsumerBehind
        expr: min by (consumer) (waybill_changes_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The consumer of changes {{ $labels.consumer }} is over a minute behind, or has stopped. It loses changes once it is further behind than keep-log."

      - alert: WaybillCertificateEnds
        expr: waybill_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within two weeks. `waybill certs` renews it."
