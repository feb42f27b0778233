# Prometheus alert rules for a scrape job named "qcx". docs/operations.md has a runbook for each.
groups:
  - name: qcx
    rules:
      - alert: QcxNodeDown
        expr: up{job="qcx"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node does not answer scrapes.
      - alert: QcxReplicaNotReady
        expr: qcx_group_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The replica of group {{ $labels.group }} does not vote or answer.
      - alert: QcxGroupStalled
        expr: qcx_pending_requests > 0 and changes(qcx_committed_height[1m]) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} has requests and commits nothing.
      - alert: QcxReplicaDiverged
        expr: qcx_diverged == 1
        labels: {severity: critical}
        annotations:
          summary: Two peers signed results of group {{ $labels.group }} that differ from this replica's.
      - alert: QcxOperatorEquivocated
        expr: qcx_operator_equivocations > 0
        labels: {severity: critical}
        annotations:
          summary: Operator {{ $labels.operator }} signed conflicting statements.
      - alert: QcxDiskFull
        expr: qcx_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: The replica of group {{ $labels.group }} refuses requests for lack of space.
      - alert: QcxDiskAlmostFull
        expr: qcx_disk_headroom_bytes < 4 * 2^30 or predict_linear(qcx_disk_headroom_bytes[5m], 1800) < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node will refuse requests within 30 minutes, or after 4 GiB more.
      - alert: QcxDiskFilling
        expr: predict_linear(qcx_disk_headroom_bytes[30m], 86400) < 0
        for: 45m
        labels: {severity: warning}
        annotations:
          summary: At its current growth, the data directory is full within a day.
      - alert: QcxPeerUnreachable
        expr: min by (job, instance, peer) (qcx_peer_connected) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A connection to operator {{ $labels.peer }} is down.
      - alert: QcxClockSkew
        expr: max by (job, instance, operator) (abs(qcx_operator_clock_skew_seconds)) >= 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The wall clock of operator {{ $labels.operator }} is {{ $value }} s from the others'.
      - alert: QcxConsensusTimeAhead
        expr: qcx_log_clock_lead_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The timestamps of group {{ $labels.group }} are {{ $value }} s ahead of the wall clocks.
      - alert: QcxOperatorExcluded
        expr: qcx_operator_excluded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Operator {{ $labels.operator }} is out of the leader rotation.
      - alert: QcxInvalidPeerData
        expr: increase(qcx_operator_invalid_headers_total[10m]) > 0 or increase(qcx_invalid_transfers_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A peer of group {{ $labels.group }} sent data that failed verification.
      - alert: QcxRequestsShed
        expr: sum by (job, instance) (rate(qcx_refused_requests_total{cause="overloaded"}[1m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node refuses requests as overloaded.
      - alert: QcxStageSaturated
        expr: rate(qcx_stage_iteration_seconds_sum{stage=~"frontend|ordering|execution|history"}[1m]) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Stage {{ $labels.stage }} is busy more than 90% of the time.
      - alert: QcxSlowLogSync
        expr: histogram_quantile(0.99, rate(qcx_stage_iteration_seconds_bucket{stage="log"}[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 of the log's write and fsync exceeds 10 ms.
      - alert: QcxHistoryCopyMissing
        expr: qcx_operator_history_complete == 0 and qcx_operator_responsive == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Operator {{ $labels.operator }} votes in group {{ $labels.group }} while it copies or verifies history. Replace no other disk.
      - alert: QcxHistoryIncomplete
        expr: qcx_history_missing_batches > 0 and rate(qcx_history_backfilled_total[5m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The history of group {{ $labels.group }} has a gap that is not closing.
      - alert: QcxCheckpointsSkipped
        expr: increase(qcx_checkpoints_skipped_total[15m]) > 0 and increase(qcx_checkpoints_written_total[15m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} completes no checkpoint.
      - alert: QcxArchiveFailing
        expr: increase(qcx_archive_failures_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} cannot move history to its archive.
