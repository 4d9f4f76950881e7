# For `promtool test rules`. In each test all is well for five minutes, and then the trouble begins.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  # n1 is cut off throughout. Then n2 dies, and nobody takes its shards.
  - interval: 30s
    input_series:
      - {series: 'keel_shards_stalled{job="keel",instance="n0"}', values: 0x10 12x30}
      - {series: 'keel_shards_stalled{job="keel",instance="n1"}', values: 24x10 24x30}
      - {series: 'keel_shards_stalled{job="keel",instance="n2"}', values: 0x10 stale}
    alert_rule_test:
      - {alertname: KeelShardsStalled, eval_time: 5m}
      - alertname: KeelShardsStalled
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "Some shards forward nothing, or no node can be scraped"
              runbook: docs/operate/runbook.md#keelshardsstalled

  - interval: 30s
    input_series:
      - {series: 'up{job="keel",instance="n0"}', values: 1x10 0x30}
      - {series: 'up{job="keel",instance="n1"}', values: 0x10 0x30}
    alert_rule_test:
      - {alertname: KeelShardsStalled, eval_time: 5m}
      - alertname: KeelShardsStalled
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "Some shards forward nothing, or no node can be scraped"
              runbook: docs/operate/runbook.md#keelshardsstalled

  - interval: 30s
    input_series:
      - {series: 'keel_shards_without_owner{job="keel",instance="n0"}', values: 0x10 6x30}
      - {series: 'keel_shards_without_owner{job="keel",instance="n1"}', values: 12x10 12x30}
    alert_rule_test:
      - {alertname: KeelShardsWithoutOwner, eval_time: 5m}
      - alertname: KeelShardsWithoutOwner
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "Some shards have no owner, and their subscribers have no service"
              runbook: docs/operate/runbook.md#keelshardswithoutowner

  - interval: 30s
    input_series:
      - {series: 'keel_bfd_up{job="keel",instance="n0",side="inside",router="a"}', values: 0x10 0x30}
      - {series: 'keel_bfd_up{job="keel",instance="n0",side="inside",router="b"}', values: 1x10 0x30}
      - {series: 'keel_shards_owned{job="keel",instance="n0"}', values: 6x10 6x30}
      - {series: 'keel_peers_in_contact{job="keel",instance="n0"}', values: 2x10 2x30}
      - {series: 'keel_bfd_up{job="keel",instance="n1",side="inside",router="a"}', values: 0x10 0x30}
      - {series: 'keel_shards_owned{job="keel",instance="n1"}', values: 0x10 0x30}
      - {series: 'keel_peers_in_contact{job="keel",instance="n1"}', values: 2x10 2x30}
    alert_rule_test:
      - {alertname: KeelBfdDownWithShards, eval_time: 5m}
      - alertname: KeelBfdDownWithShards
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel, instance: n0, side: inside}
            exp_annotations:
              summary: "n0 owns shards but has no router on one side"
              runbook: docs/operate/runbook.md#keelbfddownwithshards

  - interval: 30s
    input_series:
      - {series: 'keel_shard_losses_total{job="keel",instance="n0"}', values: 1x10 2x30}
      - {series: 'keel_shard_losses_total{job="keel",instance="n1"}', values: 0x3 1x40}
    alert_rule_test:
      - {alertname: KeelFlowsLost, eval_time: 5m}
      - alertname: KeelFlowsLost
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "A shard lost every copy of its flows"
              runbook: docs/operate/runbook.md#keelflowslost

  - interval: 30s
    input_series:
      - {series: 'keel_shards_with_one_copy{job="keel",instance="n0"}', values: 0x10 3x30}
      - {series: 'keel_peers_in_contact{job="keel",instance="n0"}', values: 1x10 1x30}
      - {series: 'keel_shards_with_one_copy{job="keel",instance="n1"}', values: 12x10 12x30}
      - {series: 'keel_peers_in_contact{job="keel",instance="n1"}', values: 0x10 0x30}
    alert_rule_test:
      - {alertname: KeelFlowsWithOneCopy, eval_time: 5m}
      - alertname: KeelFlowsWithOneCopy
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "Some shards have one copy, and another failure would lose their flows"
              runbook: docs/operate/runbook.md#keelflowswithonecopy

  - interval: 30s
    input_series:
      - {series: 'keel_shards_short_of_copies{job="keel",instance="n0"}', values: 3x41}
      - {series: 'keel_shards_with_one_copy{job="keel",instance="n0"}', values: 3x10 0x30}
      - {series: 'keel_peers_in_contact{job="keel",instance="n0"}', values: 1x41}
    alert_rule_test:
      - {alertname: KeelShardsShortOfCopies, eval_time: 5m}
      - alertname: KeelShardsShortOfCopies
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "Some shards have two copies of three"
              runbook: docs/operate/runbook.md#keelshardsshortofcopies

  - interval: 30s
    input_series:
      - {series: 'keel_verify_differences_total{job="keel",instance="n0"}', values: 0x10 1x30}
    alert_rule_test:
      - {alertname: KeelCopiesDiffer, eval_time: 5m}
      - alertname: KeelCopiesDiffer
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel, instance: n0}
            exp_annotations:
              summary: "n0 found a backup that differs from its owner"
              runbook: docs/operate/runbook.md#keelcopiesdiffer

  - interval: 30s
    input_series:
      - {series: 'keel_transactions_refused_total{job="keel",instance="n0"}', values: 0x10 1x30}
    alert_rule_test:
      - {alertname: KeelTransactionsRefused, eval_time: 5m}
      - alertname: KeelTransactionsRefused
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, instance: n0}
            exp_annotations:
              summary: "n0 refused a change that its table could not take"
              runbook: docs/operate/runbook.md#keeltransactionsrefused

  - interval: 30s
    input_series:
      - {series: 'keel_drops_total{job="keel",instance="n0",reason="pool_full"}', values: 0x10 9+9x30}
      - {series: 'keel_drops_total{job="keel",instance="n0",reason="no_flow"}', values: 0+9x41}
    alert_rule_test:
      - {alertname: KeelPoolFull, eval_time: 5m}
      - alertname: KeelPoolFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "New flows are refused for lack of ports"
              runbook: docs/operate/runbook.md#keelpoolfull

  - interval: 30s
    input_series:
      - {series: 'keel_drops_total{job="keel",instance="n0",reason="subscribers_full"}', values: 0x10 9+9x30}
    alert_rule_test:
      - {alertname: KeelTableFull, eval_time: 5m}
      - alertname: KeelTableFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "New flows are refused for lack of room in a table"
              runbook: docs/operate/runbook.md#keeltablefull

  - interval: 30s
    input_series:
      - {series: 'keel_drops_total{job="keel",instance="n0",reason="old_policy"}', values: 0x3 9x7 18+9x30}
    alert_rule_test:
      - {alertname: KeelOldPolicy, eval_time: 5m}
      - alertname: KeelOldPolicy
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel, instance: n0, reason: old_policy}
            exp_annotations:
              summary: "n0 refuses new flows because it lacks the newest policy"
              runbook: docs/operate/runbook.md#keeloldpolicy

  - interval: 30s
    input_series:
      - {series: 'keel_block_log_fullest_ratio{job="keel",instance="n0"}', values: 0.2x10 1x30}
    alert_rule_test:
      - {alertname: KeelBlockLogFull, eval_time: 5m}
      - alertname: KeelBlockLogFull
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "The port-block log's backlog is full, and new blocks are refused"
              runbook: docs/operate/runbook.md#keelblocklogfull

  - interval: 30s
    input_series:
      - {series: 'keel_block_log_troubles{job="keel",instance="n0"}', values: 0x10 1x30}
    alert_rule_test:
      - {alertname: KeelBlockLogFailing, eval_time: 5m}
      - alertname: KeelBlockLogFailing
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel, instance: n0}
            exp_annotations:
              summary: "The port-block log of n0 is not getting through"
              runbook: docs/operate/runbook.md#keelblocklogfailing

  - interval: 30s
    input_series:
      - {series: 'keel_etcd_reachable{job="keel",instance="n0"}', values: 1x10 0x30}
    alert_rule_test:
      - {alertname: KeelEtcdUnreachable, eval_time: 5m}
      - alertname: KeelEtcdUnreachable
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel, instance: n0}
            exp_annotations:
              summary: "n0 cannot reach etcd, so a failure now would stall shards"
              runbook: docs/operate/runbook.md#keeletcdunreachable

  - interval: 30s
    input_series:
      - {series: 'keel_etcd_alarms{job="keel",instance="n0"}', values: 0x10 1x30}
    alert_rule_test:
      - {alertname: KeelEtcdFull, eval_time: 5m}
      - alertname: KeelEtcdFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "etcd refuses writes, so a failure now would stall shards"
              runbook: docs/operate/runbook.md#keeletcdfull

  - interval: 30s
    input_series:
      - {series: 'keel_etcd_members_out{job="keel",instance="n0"}', values: 0x10 1x30}
    alert_rule_test:
      - {alertname: KeelEtcdMemberOut, eval_time: 8m}
      - alertname: KeelEtcdMemberOut
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "A member of etcd is out, so one more failure may stall shards"
              runbook: docs/operate/runbook.md#keeletcdmemberout

  - interval: 30s
    input_series:
      - {series: 'keel_etcd_behind{job="keel",instance="n0"}', values: 0x10 1x30}
    alert_rule_test:
      - {alertname: KeelEtcdBehind, eval_time: 5m}
      - alertname: KeelEtcdBehind
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "etcd has lost data, and a failure now may stall shards"
              runbook: docs/operate/runbook.md#keeletcdbehind

  - interval: 30s
    input_series:
      - {series: 'keel_etcd_unusable_values{job="keel",instance="n0"}', values: 0x10 1x30}
    alert_rule_test:
      - {alertname: KeelEtcdDamaged, eval_time: 5m}
      - alertname: KeelEtcdDamaged
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel}
            exp_annotations:
              summary: "etcd holds a value that the nodes cannot use"
              runbook: docs/operate/runbook.md#keeletcddamaged

  - interval: 30s
    input_series:
      - {series: 'keel_drops_total{job="keel",instance="n0",reason="shed"}', values: 0+1x10 500+500x30}
      - {series: 'keel_packets_in_total{job="keel",instance="n0"}', values: 0+10000x41}
    alert_rule_test:
      - {alertname: KeelOverloaded, eval_time: 5m}
      - alertname: KeelOverloaded
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel, instance: n0}
            exp_annotations:
              summary: "n0 drops more than one packet in a thousand because it cannot keep up"
              runbook: docs/operate/runbook.md#keeloverloaded

  - interval: 30s
    input_series:
      - {series: 'keel_failovers_total{job="keel",instance="n0"}', values: 4x10 5x30}
    alert_rule_test:
      - {alertname: KeelFailover, eval_time: 5m}
      - alertname: KeelFailover
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "A node failed, and its shards were given to others"
              runbook: docs/operate/runbook.md#keelfailover

  - interval: 30s
    input_series:
      - {series: 'up{job="keel",instance="n0"}', values: 1x10 0x30}
    alert_rule_test:
      - {alertname: KeelNodeDown, eval_time: 5m}
      - alertname: KeelNodeDown
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, instance: n0}
            exp_annotations:
              summary: "n0 does not answer Prometheus"
              runbook: docs/operate/runbook.md#keelnodedown

  - interval: 30s
    input_series:
      - {series: 'keel_peers_in_contact{job="keel",instance="n0"}', values: 2x10 0x30}
    alert_rule_test:
      - {alertname: KeelNodeIsolated, eval_time: 5m}
      - alertname: KeelNodeIsolated
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, instance: n0}
            exp_annotations:
              summary: "n0 runs, but is in contact with no other node"
              runbook: docs/operate/runbook.md#keelnodeisolated

  - interval: 30s
    input_series:
      - {series: 'keel_serving{job="keel",instance="n0"}', values: 1x10 0x30}
      - {series: 'keel_serving{job="keel",instance="n1"}', values: 1x10 1x30}
      - {series: 'keel_serving{job="keel",instance="n2"}', values: 1x10 1x30}
    alert_rule_test:
      - {alertname: KeelTooFewNodes, eval_time: 5m}
      - alertname: KeelTooFewNodes
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "Fewer than three nodes serve, so the next failure may stop all forwarding"
              runbook: docs/operate/runbook.md#keeltoofewnodes

  - interval: 30s
    input_series:
      - {series: 'keel_bfd_up{job="keel",instance="n0",side="inside",router="a"}', values: 1x10 0x30}
      - {series: 'keel_serving{job="keel",instance="n0"}', values: 1x10 1x30}
    alert_rule_test:
      - {alertname: KeelBfdDown, eval_time: 5m}
      - alertname: KeelBfdDown
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, instance: n0, side: inside, router: a}
            exp_annotations:
              summary: "BFD is down between n0 and a router"
              runbook: docs/operate/runbook.md#keelbfddown

  - interval: 30s
    input_series:
      - {series: 'keel_bad_paths{job="keel",instance="n0",from="n1"}', values: 0x10 2x30}
      - {series: 'keel_bad_paths{job="keel",instance="n0",from="n2"}', values: 0x10 0x30}
    alert_rule_test:
      - {alertname: KeelBadPath, eval_time: 5m}
      - alertname: KeelBadPath
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, instance: n0, from: n1}
            exp_annotations:
              summary: "Datagrams from n1 to n0 are being lost"
              runbook: docs/operate/runbook.md#keelbadpath

  - interval: 30s
    input_series:
      - {series: 'keel_address_drops_per_second{job="keel",instance="n0",address="198.18.0.63"}', values: 200x10 70000x2 0x20}
      - {series: 'keel_address_blackholed{job="keel",instance="n0",address="198.18.0.63"}', values: _x12 1x20}
    alert_rule_test:
      - {alertname: KeelAddressFlooded, eval_time: 5m}
      - alertname: KeelAddressFlooded
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, address: 198.18.0.63}
            exp_annotations:
              summary: "198.18.0.63 is flooded from outside"
              runbook: docs/operate/runbook.md#keeladdressflooded

  - interval: 30s
    input_series:
      - {series: 'keel_pool_fullest_ratio{job="keel",instance="n0"}', values: 0.8x10 0.87x30}
    alert_rule_test:
      - {alertname: KeelPoolNearlyFull, eval_time: 5m}
      - alertname: KeelPoolNearlyFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "An external address has given out 85% of its ports"
              runbook: docs/operate/runbook.md#keelpoolnearlyfull

  - interval: 30s
    input_series:
      - {series: 'keel_table_fullest_ratio{job="keel",instance="n0"}', values: 0.8x10 0.87x30}
    alert_rule_test:
      - {alertname: KeelTableNearlyFull, eval_time: 5m}
      - alertname: KeelTableNearlyFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "A shard's table is 85% full"
              runbook: docs/operate/runbook.md#keeltablenearlyfull

  - interval: 30s
    input_series:
      - {series: 'keel_subscribers_fullest_ratio{job="keel",instance="n0"}', values: 0.8x10 0.87x30}
    alert_rule_test:
      - {alertname: KeelSubscribersNearlyFull, eval_time: 5m}
      - alertname: KeelSubscribersNearlyFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "85% of the room for subscribers is used, in the cluster or in one shard"
              runbook: docs/operate/runbook.md#keelsubscribersnearlyfull

  - interval: 30s
    input_series:
      - {series: 'keel_subscribers{job="keel",instance="n0"}', values: 400x10 440x30}
      - {series: 'keel_subscribers{job="keel",instance="n1"}', values: 420x41}
      - {series: 'keel_subscribers_max{job="keel",instance="n0"}', values: 1000x41}
      - {series: 'keel_subscribers_max{job="keel",instance="n1"}', values: 1000x41}
    alert_rule_test:
      - {alertname: KeelSubscribersNearlyFull, eval_time: 5m}
      - alertname: KeelSubscribersNearlyFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "85% of the room for subscribers is used, in the cluster or in one shard"
              runbook: docs/operate/runbook.md#keelsubscribersnearlyfull

  - interval: 30s
    input_series:
      - {series: 'keel_commit_latency_seconds_bucket{job="keel",instance="n0",le="0.001"}', values: 0+100x10 1000x30}
      - {series: 'keel_commit_latency_seconds_bucket{job="keel",instance="n0",le="0.05"}', values: 0+100x41}
      - {series: 'keel_commit_latency_seconds_bucket{job="keel",instance="n0",le="+Inf"}', values: 0+100x41}
    alert_rule_test:
      - {alertname: KeelCommitSlow, eval_time: 5m}
      - alertname: KeelCommitSlow
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, instance: n0}
            exp_annotations:
              summary: "Packets on n0 wait over 10 ms for their second copy"
              runbook: docs/operate/runbook.md#keelcommitslow

  - interval: 30s
    input_series:
      - {series: 'keel_load_after_failure_ratio{job="keel",instance="n0"}', values: 0.9x30 1.2x30}
      - {series: 'keel_load_after_failure_ratio{job="keel",instance="n1"}', values: 0.9x30 1.1x30}
    alert_rule_test:
      - {alertname: KeelNoCapacityForFailure, eval_time: 20m}
      - alertname: KeelNoCapacityForFailure
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel}
            exp_annotations:
              summary: "If a node or a zone failed, the rest could not carry the load"
              runbook: docs/operate/runbook.md#keelnocapacityforfailure

  - interval: 30s
    input_series:
      - {series: 'keel_room_shards{job="keel",instance="n0"}', values: 6x10 2x30}
      - {series: 'keel_shards_to_inherit{job="keel",instance="n0"}', values: 6x10 6x30}
    alert_rule_test:
      - {alertname: KeelNoRoomForFailure, eval_time: 5m}
      - alertname: KeelNoRoomForFailure
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, instance: n0}
            exp_annotations:
              summary: "One more failure would not fit in the memory of n0"
              runbook: docs/operate/runbook.md#keelnoroomforfailure

  - interval: 30s
    input_series:
      - {series: 'keel_drops_total{job="keel",instance="n0",reason="kernel_wire"}', values: 7x10 500+500x30}
      - {series: 'keel_packets_in_total{job="keel",instance="n0"}', values: 0+10000x41}
    alert_rule_test:
      - {alertname: KeelKernelDrops, eval_time: 5m}
      - alertname: KeelKernelDrops
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, job: keel, instance: n0, reason: kernel_wire}
            exp_annotations:
              summary: "The kernel of n0 drops packets before Keel can read them"
              runbook: docs/operate/runbook.md#keelkerneldrops
      - alertname: KeelOverloaded
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel, instance: n0}
            exp_annotations:
              summary: "n0 drops more than one packet in a thousand because it cannot keep up"
              runbook: docs/operate/runbook.md#keeloverloaded

  - interval: 30s
    input_series:
      - {series: 'keel_drops_total{job="keel",instance="n0",reason="retained_log_full"}', values: 0x10 900x30}
      - {series: 'keel_drops_total{job="keel",instance="n1",reason="retained_log_full"}', values: 0x41}
    alert_rule_test:
      - {alertname: KeelRetainedLogFull, eval_time: 5m}
      - alertname: KeelRetainedLogFull
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, job: keel, instance: n0, reason: retained_log_full}
            exp_annotations:
              summary: "n0 dropped packets because a new copy took too long after a failover"
              runbook: docs/operate/runbook.md#keelretainedlogfull
      - {alertname: KeelRetainedLogFull, eval_time: 17m}

  - interval: 30s
    input_series:
      - {series: 'keel_bytes_out_total{job="bytes",instance="n0"}', values: 0+1e9x50 5e10+4e8x20}
      - {series: 'keel_flows_opened_total{job="flows",instance="n0"}', values: 0+1e4x50 5e5x20}
      - {series: 'keel_bytes_out_total{job="idle",instance="n0"}', values: 0+1e4x50 5e5x20}
      - {series: 'keel_bytes_out_total{job="drained",instance="n0"}', values: 0+1e9x50 5e10x20}
      - {series: 'keel_bytes_out_total{job="drained",instance="n1"}', values: 0+1e9x50 5.2e10+2e9x20}
    alert_rule_test:
      - {alertname: KeelTrafficFell, eval_time: 25m}
      - alertname: KeelTrafficFell
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: warning, job: bytes}
            exp_annotations:
              summary: "Traffic or new flows are under half of what they were 15 minutes ago"
              runbook: docs/operate/runbook.md#keeltrafficfell
          - exp_labels: {severity: warning, job: flows}
            exp_annotations:
              summary: "Traffic or new flows are under half of what they were 15 minutes ago"
              runbook: docs/operate/runbook.md#keeltrafficfell
