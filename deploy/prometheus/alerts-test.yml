# Run with `promtool test rules deploy/prometheus/alerts-test.yml`.
rule_files: [alerts.yml]
tests:
  - name: everything is down
    interval: 1m
    input_series:
      - {series: 'pactfs_writable', values: 1 1 stale}
      - {series: 'pactfs_scheduler_active', values: 1 1 stale}
      - {series: 'up{job="pactfs"}', values: 1 1 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PactfsWritesWait"}', value: 1}
          - {labels: '{alertname="PactfsNoScheduler"}', value: 1}
          - {labels: '{alertname="PactfsNodeDown"}', value: 1}
  - name: nothing has ever been scraped
    interval: 1m
    input_series:
      - {series: 'up{job="other"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PactfsWritesWait"}', value: 1}
          - {labels: '{alertname="PactfsNoScheduler"}', value: 1}
  - name: a rack is away for maintenance
    interval: 1m
    input_series:
      - {series: 'pactfs_writable{instance="a"}', values: 1x200}
      - {series: 'pactfs_writable{instance="b"}', values: 0x200}
      - {series: 'pactfs_scheduler_active', values: 1x200}
      - {series: 'pactfs_datanodes_dead', values: 12x200}
      - {series: 'pactfs_datanodes_away', values: 12x200}
      - {series: 'pactfs_datanodes_fetching', values: 0x200}
      - {series: 'pactfs_under_replicated_blocks', values: 9000x200}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples: []
  - name: a disk dies meanwhile
    interval: 1m
    input_series:
      - {series: 'pactfs_writable{instance="a"}', values: 1x200}
      - {series: 'pactfs_writable{instance="b"}', values: 0x200}
      - {series: 'pactfs_scheduler_active', values: 1x200}
      - {series: 'pactfs_datanodes_dead', values: 13x30}
      - {series: 'pactfs_datanodes_away', values: 12x30}
      - {series: 'pactfs_blocks_one_loss_from_lost', values: 40x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PactfsDatanodesDead"}', value: 1}
          - {labels: '{alertname="PactfsBlocksOneLossFromLost"}', value: 1}
  - name: there is no room to repair
    interval: 1m
    input_series:
      - {series: 'pactfs_writable{instance="a"}', values: 1x200}
      - {series: 'pactfs_writable{instance="b"}', values: 0x200}
      - {series: 'pactfs_scheduler_active', values: 1x200}
      - {series: 'pactfs_datanodes_away', values: 0x200}
      - {series: 'pactfs_datanodes_fetching', values: 0x200}
      - {series: 'pactfs_under_replicated_blocks', values: 5x200}
      - {series: 'pactfs_free_bytes', values: 1x200}
      - {series: 'pactfs_used_bytes', values: 99x200}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="PactfsRepairStalled"}', value: 1}
          - {labels: '{alertname="PactfsSpaceLow"}', value: 1}
