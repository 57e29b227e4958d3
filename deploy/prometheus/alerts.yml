# Every voter exports the cluster's gauges, so the rules take their maximum.
groups:
  - name: reshard
    rules:
      - alert: ReshardHasNoLeader
        expr: max(reshard_cluster_up) == 0 or absent(reshard_cluster_up)
        for: 30s
      - alert: ReshardIsUnreadable
        expr: max(reshard_cluster_extents{copies="0"}) > 0
        for: 30s
      - alert: ReshardIsDegraded
        expr: max(reshard_cluster_problems) > 0
        for: 10m
      - alert: ReshardHostIsSlow
        expr: rate(reshard_stage_wait_seconds_sum[10m]) / rate(reshard_stage_wait_seconds_count[10m]) > 10
      # `reshard show` names the slowest replica and its cause. Set the limit to what your job can bear.
      - alert: ReshardSyncIsSlow
        expr: max by (model) (reshard_cluster_sync_seconds{until="95%"}) > 60
        for: 5m
      - alert: ReshardDiskIsDamaged
        expr: increase(reshard_damaged_extents_total[1h]) > 0
      - alert: ReshardVersionWasLost
        expr: max(increase(reshard_cluster_lost_versions_total[1h])) > 0
      # `reshard show` says why. One whole read now and then is normal, as after a trainer is given a new layout.
      - alert: ReshardReadsAreWhole
        expr: increase(reshard_whole_reads_total[30m]) >= 3
      # The reader lacks the version that was the newest ten minutes ago. Readers on a pinned version are left out.
      - alert: ReshardReaderIsBehind
        expr: >-
          max by (model, reader, host) (max_over_time(reshard_cluster_reader_version{state!="pinned"}[2m]))
          < on (model) group_left max by (model) (reshard_cluster_newest_version offset 10m)
        for: 5m
      # Only for models that readers follow. Set the limit to a few of your trainer's steps.
      - alert: ReshardModelIsStale
        expr: >-
          max by (model) (reshard_cluster_commit_age_seconds) > 900
          and on (model) max by (model) (reshard_cluster_readers{state!="pinned"}) > 0
