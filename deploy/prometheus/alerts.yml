# Prometheus's alert rules for one cluster, whose nodes are scraped as the job `pactfs`. See docs/operating/monitoring.md.
# A node that is down has no metrics, so the rules about what must exist use `absent`.
groups:
  - name: pactfs
    rules:
      - alert: PactfsWritesWait
        expr: absent(pactfs_writable == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: 'No namenode can commit, or none is running. Run `pactfs status`.'}
      - alert: PactfsBlocksLost
        expr: max(pactfs_lost_blocks) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: 'Some files cannot be read. Start the datanodes that are down.'}
      - alert: PactfsBlocksOneLossFromLost
        expr: max(pactfs_blocks_one_loss_from_lost) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: 'Start the datanodes that are down, and take no disk away.'}
      - alert: PactfsRefusesFiles
        expr: max(pactfs_refuses_files) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: 'The namenodes or datanodes are full, or too few datanodes are up. Run `pactfs status`.'}
      - alert: PactfsNoScheduler
        expr: absent(pactfs_scheduler_active == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: 'No scheduler is active, or none is running, so jobs wait.'}
      - alert: PactfsNodeDown
        expr: up{job="pactfs"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} does not answer.'}
      - alert: PactfsNamenodeOut
        expr: pactfs_member == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} is out of the view, and the next fault may stop writes.'}
      - alert: PactfsNoArbiter
        expr: pactfs_coordinator == 1 and pactfs_has_arbiter == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: 'Losing a namenode now would stop writes.'}
      - alert: PactfsDatanodesDead
        expr: max(pactfs_datanodes_dead - pactfs_datanodes_away) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: 'Datanodes are down outside any maintenance. `pactfs df` names them.'}
      - alert: PactfsDiskDown
        expr: pactfs_datanode_disk_up == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} does not serve {{ $labels.folder }}. Its log says why.'}
      - alert: PactfsDatanodeSick
        expr: pactfs_datanode_sick == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.datanode }} is sick ({{ $labels.sickness }}).'}
      - alert: PactfsRepairStalled
        expr: max(pactfs_under_replicated_blocks) > 0 and max(pactfs_datanodes_fetching + pactfs_datanodes_away) == 0
        for: 2h
        labels: {severity: ticket}
        annotations: {summary: 'Blocks are short of copies, and none is being made. `pactfs admin wait-safe` says why.'}
      - alert: PactfsSpaceLow
        expr: max(pactfs_free_bytes / (pactfs_free_bytes + pactfs_used_bytes)) < 0.15
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: 'Look at `pactfs df`, old snapshots and `pactfs txn list`.'}
      - alert: PactfsSnapshotsShed
        expr: max(pactfs_snapshots_shed) == 1
        labels: {severity: ticket}
        annotations: {summary: 'Disks ran short, so scheduled snapshots were deleted early. Add room, or keep fewer.'}
      - alert: PactfsScrubOld
        expr: pactfs_datanode_scrub_age_seconds > 70 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.instance }} has copies that nobody has read for ten weeks. Raise its --scrub-rate.'}
      - alert: PactfsAuditGap
        expr: pactfs_audit_failing == 1 or increase(pactfs_audit_dropped_total[10m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: 'The disk of {{ $labels.instance }} is full or slow, and its audit log will have a gap.'}
      - alert: PactfsCommitsSlow
        expr: histogram_quantile(0.99, rate(pactfs_commit_seconds_bucket[5m])) > 0.25
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: 'See "Where commits wait" in monitoring.md.'}
      - alert: PactfsOverloaded
        expr: min_over_time(pactfs_admission_waiting[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: 'Requests keep waiting for the coordinator.'}
      - alert: PactfsUpgradeUnfinished
        expr: max(pactfs_format_newest) > max(pactfs_format_in_force)
        for: 7d
        labels: {severity: ticket}
        annotations: {summary: 'An upgrade was begun, and never finalized.'}
      - alert: PactfsWorkerSick
        expr: pactfs_scheduler_worker_sick == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: '{{ $labels.worker }} is sick ({{ $labels.sickness }}).'}
      - alert: PactfsBackupFailing
        expr: max by (target) (pactfs_backup_failing) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: 'Backups to {{ $labels.target }} wait, fail or have stopped. `pactfs status` says why.'}
