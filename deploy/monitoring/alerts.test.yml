# Tests of the alert rules. Run them with: promtool test rules deploy/monitoring/alerts.test.yml

rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: an election, a restart and a slow repair raise no alert
    interval: 1m
    input_series:
      - {series: 'catena_manager_leads{instance="a"}', values: 1x10 0x60}
      - {series: 'catena_manager_leads{instance="b"}', values: 0x11 1x59}
      - {series: 'catena_meta_leads{instance="a", volume="0"}', values: 1x10 0x60}
      - {series: 'catena_meta_leads{instance="b", volume="0"}', values: 0x11 1x59}
      - {series: 'catena_cluster_server_up{server="s"}', values: 1x5 0 0 1x60}
      - {series: 'up{job="catena-storage"}', values: 1x5 0 0 1x60}
      - {series: 'up{job="something-else"}', values: 0x70}
      - {series: 'catena_cluster_chains{state="unavailable"}', values: 0x5 3 0x60}
      - {series: 'catena_cluster_chains{state="read_only"}', values: 0x5 3x5 0x60}
      - {series: 'catena_cluster_rolled_back_chains{state="diverged"}', values: 0x70}
      - {series: 'catena_cluster_possibly_rolled_back_chains', values: 0x70}
      - {series: 'catena_cluster_work_chains{kind="repair"}', values: 50x70}
      - {series: 'catena_drive_copied_bytes_total', values: 0+1000x70}
      - {series: 'catena_cluster_drive_state{state="draining"}', values: 1x70}
      - {series: 'catena_drive_works', values: 1x70}
      - {series: 'catena_drive_repaired_total', values: 4x10 0x60}
      - {series: 'catena_drive_unrepairable_total', values: 0x70}
      - {series: 'catena_mount_oldest_call_seconds', values: 11x70}
      - {series: 'catena_mount_errors_total{errno="EDQUOT"}', values: 0+1x70}
      - {series: 'catena_mount_lacks_syncfs', values: 0x70}
      - {series: 'catena_cluster_free_bytes', values: 16x70}
      - {series: 'catena_cluster_health{health="degraded"}', values: 1x70}
      - {series: 'catena_cluster_health{health="unavailable"}', values: _x5 1 stale}
      - {series: 'catena_cluster_capacity_bytes', values: 100x70}
      - {series: 'catena_volume_failing_schedules', values: 0x70}
      - {series: 'catena_volume_limit_used', values: 79x70}
      - {series: 'catena_volume_limit', values: 100x70}
      - {series: 'catena_meta_commit_seconds_bucket{le="0.1"}', values: 0+95x70}
      - {series: 'catena_meta_commit_seconds_bucket{le="1"}', values: 0+100x70}
      - {series: 'catena_meta_commit_seconds_bucket{le="+Inf"}', values: 0+100x70}
      - {series: 'catena_credentials_left_seconds', values: 1300000x70}
    promql_expr_test:
      - {expr: 'last_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: []}

  - name: each trouble raises its alert, and a thousand hosts raise it once
    interval: 1m
    input_series:
      - {series: 'catena_manager_leads', values: 0x40}
      - {series: 'catena_meta_leads{volume="0"}', values: 1x40}
      - {series: 'catena_meta_leads{volume="1"}', values: 1 stale}
      - {series: 'catena_cluster_server_up{server="s"}', values: 0x40}
      - {series: catena_cluster_partitioned_hosts, values: 0x39 1 1}
      - {series: 'catena_cluster_unreachable_from{service="meta", address="m"}', values: _x39 3 3}
      - {series: 'up{job="catena-mount", instance="a"}', values: 0x40}
      - {series: 'up{job="catena-mount", instance="b"}', values: 0x40}
      - {series: 'catena_cluster_chains{state="unavailable"}', values: 3x40}
      - {series: 'catena_cluster_chains{state="read_only"}', values: 3x40}
      - {series: 'catena_cluster_rolled_back_chains{state="diverged"}', values: 0x39 2}
      - {series: 'catena_cluster_possibly_rolled_back_chains', values: 0x39 2}
      - {series: 'catena_cluster_work_chains{kind="repair"}', values: 50x40}
      - {series: 'catena_drive_copied_bytes_total', values: 1000x40}
      - {series: 'catena_cluster_drive_state{state="slow"}', values: 1x40}
      - {series: 'catena_cluster_faulty_part{part="drive 0 of s"}', values: 1x40}
      - {series: 'catena_drive_works', values: 0x40}
      - {series: 'catena_drive_file_system_full', values: 1x40}
      - {series: 'catena_drive_has_read_errors', values: 1x40}
      - {series: 'catena_drive_repaired_total', values: 0x20 1x20}
      - {series: 'catena_drive_unrepairable_total', values: 0x20 1x20}
      - {series: 'catena_mount_oldest_call_seconds{instance="a"}', values: 0+60x40}
      - {series: 'catena_mount_oldest_call_seconds{instance="b"}', values: 0+60x40}
      - {series: 'catena_mount_errors_total{errno="EIO", instance="a"}', values: 0x30 1x10}
      - {series: 'catena_mount_errors_total{errno="EIO", instance="b"}', values: 0x30 1x10}
      - {series: 'catena_mount_lacks_syncfs{instance="a"}', values: 1x40}
      - {series: 'catena_mount_lacks_syncfs{instance="b"}', values: 1x40}
      - {series: 'catena_cluster_free_bytes', values: 14x40}
      - {series: 'catena_cluster_health{health="full"}', values: 1x40}
      - {series: 'catena_node_condition{name="writes_dropped", instance="a"}', values: 1x40}
      - {series: 'catena_node_condition{name="writes_dropped", instance="b"}', values: 1x40}
      - {series: 'catena_cluster_capacity_bytes', values: 100x40}
      - {series: 'catena_volume_failing_schedules', values: 1x40}
      - {series: 'catena_volume_limit_used', values: 81x40}
      - {series: 'catena_volume_limit', values: 100x40}
      - {series: 'catena_meta_commit_seconds_bucket{le="0.1"}', values: 0+80x40}
      - {series: 'catena_meta_commit_seconds_bucket{le="1"}', values: 0+100x40}
      - {series: 'catena_meta_commit_seconds_bucket{le="+Inf"}', values: 0+100x40}
      - {series: 'catena_credentials_left_seconds{instance="a"}', values: 1200000x40}
      - {series: 'catena_credentials_left_seconds{instance="b"}', values: 1200000x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CatenaApplicationsAffected"}', value: 1}
          - {labels: '{alertname="CatenaNodeCondition"}', value: 1}
          - {labels: '{alertname="CatenaChainsUnavailable"}', value: 1}
          - {labels: '{alertname="CatenaChainsReadOnly"}', value: 1}
          - {labels: '{alertname="CatenaPartFaulty"}', value: 1}
          - {labels: '{alertname="CatenaWritesLost"}', value: 1}
          - {labels: '{alertname="CatenaWritesPossiblyLost"}', value: 1}
          - {labels: '{alertname="CatenaNoManagerLeads"}', value: 1}
          - {labels: '{alertname="CatenaNoMetaLeads"}', value: 1}
          - {labels: '{alertname="CatenaLeaderOrStandbyUnreachable"}', value: 1}
          - {labels: '{alertname="CatenaHostPartitioned"}', value: 1}
          - {labels: '{alertname="CatenaCallsStall"}', value: 1}
          - {labels: '{alertname="CatenaApplicationErrors"}', value: 1}
          - {labels: '{alertname="CatenaWritesUnbuffered"}', value: 1}
          - {labels: '{alertname="CatenaDataCorrupt"}', value: 1}
          - {labels: '{alertname="CatenaServerDown"}', value: 1}
          - {labels: '{alertname="CatenaNodeUnreachable"}', value: 1}
          - {labels: '{alertname="CatenaDriveFailed"}', value: 1}
          - {labels: '{alertname="CatenaDriveFileSystemFull"}', value: 1}
          - {labels: '{alertname="CatenaDriveReadErrors"}', value: 1}
          - {labels: '{alertname="CatenaDriveImpaired"}', value: 1}
          - {labels: '{alertname="CatenaCorruptionRepaired"}', value: 1}
          - {labels: '{alertname="CatenaRepairStuck"}', value: 1}
          - {labels: '{alertname="CatenaSpaceLow"}', value: 1}
          - {labels: '{alertname="CatenaVolumeNearLimit"}', value: 1}
          - {labels: '{alertname="CatenaSnapshotScheduleFails"}', value: 1}
          - {labels: '{alertname="CatenaStoreSlow"}', value: 1}
          - {labels: '{alertname="CatenaCredentialsExpire"}', value: 1}

  - name: a change of manager does not restart the clock
    interval: 1m
    input_series:
      - {series: 'catena_cluster_server_up{instance="a", server="s7", domain="r1"}', values: 0 0 stale}
      - {series: 'catena_cluster_server_up{instance="b", server="s7", domain="r1"}', values: _ _ 0 0}
    alert_rule_test:
      - alertname: CatenaServerDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, server: s7, domain: r1}
            exp_annotations:
              summary: s7 in r1 sends no heartbeats
              runbook: /usr/share/doc/catena/docs/monitoring.md#catenaserverdown
