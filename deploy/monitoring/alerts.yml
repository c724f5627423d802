# Prometheus alert rules for one Catena cluster. They expect the scrape job names that docs/monitoring.md gives.
#
# The severity `critical` means that applications are affected now. A fault that can hit thousands of hosts at once
# raises a single alert that counts them. Rules on a leader's metrics drop the `instance` label, so that a failover
# does not restart the alert's `for` timer.

groups:
  - name: catena
    rules:
      - alert: CatenaApplicationsAffected
        expr: max without (instance) (catena_cluster_health{health!~"healthy|warning|degraded"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster is {{ $labels.health }}, so some calls wait or fail. `catena status` says why"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenaapplicationsaffected

      - alert: CatenaNodeCondition
        expr: count by (name, health) (catena_node_condition)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes report {{ $labels.name }}. `catena status` and their logs say more"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenanodecondition

      - alert: CatenaChainsUnavailable
        expr: max without (instance) (catena_cluster_chains{state="unavailable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chains serve nothing. Reads and writes of their data wait"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenachainsunavailable

      - alert: CatenaChainsReadOnly
        expr: max without (instance) (catena_cluster_chains{state="read_only"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chains have too few copies to accept writes. Writes to their data wait"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenachainsreadonly

      - alert: CatenaWritesLost
        expr: max without (instance) (catena_cluster_rolled_back_chains) > 0
        labels: {severity: critical}
        annotations:
          summary: "DATA LOSS: {{ $value }} chains ({{ $labels.state }}) resumed without writes that they had acknowledged. Applications may have read old data"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenawriteslost

      - alert: CatenaWritesPossiblyLost
        expr: max without (instance) (catena_cluster_possibly_rolled_back_chains) > 0
        labels: {severity: info}
        annotations:
          summary: "Writes MAY have been lost on {{ $value }} chains, which `catena lost-writes` lists. Check that the drives honour flushes"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenawritespossiblylost

      - alert: CatenaNoManagerLeads
        expr: absent(catena_manager_leads == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No manager is the leader. Storage servers refuse requests, so all reads and writes wait"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenanomanagerleads

      - alert: CatenaNoMetaLeads
        expr: group by (volume) (last_over_time(catena_meta_leads[1d])) unless on (volume) catena_meta_leads == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.volume }} has no meta leader. Calls that need its metadata wait"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenanometaleads

      - alert: CatenaLeaderOrStandbyUnreachable
        expr: max without (instance) (catena_cluster_unreachable_from)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} machines cannot reach the {{ $labels.service }} server at {{ $labels.address }}"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenaleaderorstandbyunreachable

      - alert: CatenaHostPartitioned
        expr: max without (instance) (catena_cluster_partitioned_hosts) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts cannot reach a storage server that is up"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenahostpartitioned

      - alert: CatenaCallsStall
        expr: count(catena_mount_oldest_call_seconds > 30)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Calls on {{ $value }} mounts have waited for over 30 s"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenacallsstall

      - alert: CatenaApplicationErrors
        expr: count(increase(catena_mount_errors_total{errno="EIO"}[15m]) > 0)
        labels: {severity: critical}
        annotations:
          summary: "Applications on {{ $value }} mounts got EIO. Data may have been lost"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenaapplicationerrors

      - alert: CatenaWritesUnbuffered
        expr: count(catena_mount_lacks_syncfs == 1)
        labels: {severity: warning}
        annotations:
          summary: "On {{ $value }} mounts, every write waits for the drives, because the kernel sends no syncfs"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenawritesunbuffered

      - alert: CatenaDataCorrupt
        expr: increase(catena_drive_unrepairable_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "DATA LOSS: {{ $labels.instance }} drive {{ $labels.drive }} has a block that is corrupt in every replica"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenadatacorrupt

      - alert: CatenaServerDown
        expr: max without (instance) (catena_cluster_server_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} in {{ $labels.domain }} sends no heartbeats"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenaserverdown

      - alert: CatenaNodeUnreachable
        expr: count by (job) (up{job=~"catena-.+"} == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $value }} nodes of the job {{ $labels.job }}"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenanodeunreachable

      - alert: CatenaDriveFailed
        expr: catena_drive_works == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drive {{ $labels.drive }} has failed"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenadrivefailed

      - alert: CatenaDriveFileSystemFull
        expr: catena_drive_file_system_full == 1
        labels: {severity: warning}
        annotations:
          summary: "Another program has filled the file system of {{ $labels.instance }} drive {{ $labels.drive }}"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenadrivefilesystemfull

      - alert: CatenaDriveReadErrors
        expr: catena_drive_has_read_errors == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drive {{ $labels.drive }} fails reads with media errors"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenadrivereaderrors

      - alert: CatenaDriveImpaired
        expr: max without (instance) (catena_cluster_drive_state{state=~"slow|partitioned"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} drive {{ $labels.drive }} has been {{ $labels.state }} for 15 minutes"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenadriveimpaired

      - alert: CatenaCorruptionRepaired
        expr: increase(catena_drive_repaired_total[6h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drive {{ $labels.drive }} returned corrupt data, which was repaired from another replica"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenacorruptionrepaired

      - alert: CatenaRepairStuck
        expr: max without (instance) (catena_cluster_work_chains{kind="repair"}) > 0 unless on () sum(rate(catena_drive_copied_bytes_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} chains are short of copies, and nothing is being copied"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenarepairstuck

      - alert: CatenaSpaceLow
        expr: max without (instance) (catena_cluster_free_bytes / catena_cluster_capacity_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the cluster's space is free"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenaspacelow

      - alert: CatenaVolumeNearLimit
        expr: max without (instance) (catena_volume_limit_used / catena_volume_limit) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Volume {{ $labels.volume }} has used {{ $value | humanizePercentage }} of its {{ $labels.limit }} limit"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenavolumenearlimit

      - alert: CatenaSnapshotScheduleFails
        expr: max without (instance) (catena_volume_failing_schedules) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Volume {{ $labels.volume }} cannot take some of its scheduled snapshots"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenasnapshotschedulefails

      - alert: CatenaStoreSlow
        expr: histogram_quantile(0.9, sum by (volume, le) (rate(catena_meta_commit_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A tenth of volume {{ $labels.volume }}'s writes to etcd take more than {{ $value | humanizeDuration }}"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenastoreslow

      - alert: CatenaCredentialsExpire
        expr: min by (job, of) (catena_credentials_left_seconds) < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The first {{ $labels.of }} credentials of {{ $labels.job }} expire in {{ $value | humanizeDuration }}"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenacredentialsexpire

  # The manager reports a faulty part only after it has confirmed the fault, so this alert needs no `for` delay.
  - name: catena-faults
    interval: 2s
    rules:
      - alert: CatenaPartFaulty
        expr: max without (instance) (catena_cluster_faulty_part)
        labels: {severity: warning}
        annotations:
          summary: "Calls were delayed by {{ $labels.part }}, which is much slower than its peers"
          runbook: /usr/share/doc/catena/docs/monitoring.md#catenapartfaulty
