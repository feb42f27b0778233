# Unit tests of the rules that combine several series: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: only a group with pending requests and no commits is stalled
    interval: 15s
    input_series:
      - {series: 'qcx_pending_requests{group="stalled"}', values: 5+0x20}
      - {series: 'qcx_committed_height{group="stalled"}', values: 9+0x20}
      - {series: 'qcx_pending_requests{group="idle"}', values: 0+0x20}
      - {series: 'qcx_committed_height{group="idle"}', values: 9+0x20}
      - {series: 'qcx_pending_requests{group="busy"}', values: 5+0x20}
      - {series: 'qcx_committed_height{group="busy"}', values: 9+9x20}
    promql_expr_test:
      - expr: &firing count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="QcxGroupStalled", group="stalled"}', value: 1}]
  - name: backfill and checkpoints alert only without progress
    interval: 1m
    input_series:
      - {series: 'qcx_history_missing_batches{group="stalled"}', values: 99+0x30}
      - {series: 'qcx_history_backfilled_total{group="stalled"}', values: 0+0x30}
      - {series: 'qcx_history_missing_batches{group="busy"}', values: 99-1x30}
      - {series: 'qcx_history_backfilled_total{group="busy"}', values: 0+1x30}
      - {series: 'qcx_checkpoints_skipped_total{group="stalled"}', values: 0+1x30}
      - {series: 'qcx_checkpoints_written_total{group="stalled"}', values: 0+0x30}
      - {series: 'qcx_checkpoints_skipped_total{group="busy"}', values: 0+1x30}
      - {series: 'qcx_checkpoints_written_total{group="busy"}', values: 0+1x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="QcxHistoryIncomplete", group="stalled"}', value: 1}
          - {labels: '{alertname="QcxCheckpointsSkipped", group="stalled"}', value: 1}
  - name: only a lasting archive failure alerts
    interval: 1m
    input_series:
      - {series: 'qcx_archive_failures_total{group="lasting"}', values: 0+1x30}
      - {series: 'qcx_archive_failures_total{group="transient"}', values: 0 1+0x29}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="QcxArchiveFailing", group="lasting"}', value: 1}]
  - name: a disk alerts before it is full, but not once the archive keeps up
    interval: 1m
    input_series:
      # These disks fill faster than at the peak load of docs/performance.md.
      - {series: 'qcx_disk_headroom_bytes{instance="filling"}', values: 240e9-2.4e9x99}
      - {series: 'qcx_disk_headroom_bytes{instance="archiving"}', values: 240e9-2.4e9x7 223e9+0x91}
      - {series: 'qcx_disk_headroom_bytes{instance="idle"}', values: 3e9+0x99}
    promql_expr_test:
      - expr: &firing_instances count by (alertname, instance) (last_over_time(ALERTS{alertstate="firing"}[2h]))
        eval_time: 50m
        exp_samples:
          - &filling {labels: '{alertname="QcxDiskFilling", instance="filling"}', value: 1}
          - &idle {labels: '{alertname="QcxDiskAlmostFull", instance="idle"}', value: 1}
      - expr: *firing_instances
        eval_time: 75m
        exp_samples:
          - *filling
          - *idle
          - {labels: '{alertname="QcxDiskAlmostFull", instance="filling"}', value: 1}
