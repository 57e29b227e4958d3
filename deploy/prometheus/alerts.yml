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
      - alert: ReshardDiskIsDamaged
        expr: increase(reshard_damaged_extents_total[1h]) > 0
