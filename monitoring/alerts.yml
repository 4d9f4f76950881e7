# Each alert has an entry in docs/operate/runbook.md, and a test in alerts-test.yml. One `job` is one cluster.
groups:
  - name: keel
    rules:
      # Each node counts the whole cluster's. One that is cut off sees no shard forward, so the best-informed counts.
      - alert: KeelShardsStalled
        expr: min by (job) (keel_shards_stalled) > 0 or max by (job) (up{job=~"keel.*"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Some shards forward nothing, or no node can be scraped"
          runbook: docs/operate/runbook.md#keelshardsstalled

      # A node that is cut off hears no owner but itself, so the best-informed node counts.
      - alert: KeelShardsWithoutOwner
        expr: min by (job) (keel_shards_without_owner) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Some shards have no owner, and their subscribers have no service"
          runbook: docs/operate/runbook.md#keelshardswithoutowner

      # A node that is alone takes its BFD down itself, and the others take its shards.
      - alert: KeelBfdDownWithShards
        expr: max by (job, instance, side) (keel_bfd_up) == 0 and on (job, instance) keel_shards_owned > 0
          and on (job, instance) keel_peers_in_contact > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} owns shards but has no router on one side"
          runbook: docs/operate/runbook.md#keelbfddownwithshards

      # Every node reports the cluster's count, and one that has just started may briefly report zero.
      - alert: KeelFlowsLost
        expr: max by (job) (keel_shard_losses_total) > max by (job) (min_over_time(keel_shard_losses_total[30m]))
        labels: {severity: critical}
        annotations:
          summary: "A shard lost every copy of its flows"
          runbook: docs/operate/runbook.md#keelflowslost

      # A node that is cut off goes on counting shards that others have long taken over.
      - alert: KeelFlowsWithOneCopy
        expr: sum by (job) (keel_shards_with_one_copy and keel_peers_in_contact > 0) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Some shards have one copy, and another failure would lose their flows"
          runbook: docs/operate/runbook.md#keelflowswithonecopy

      # The drops may be over between two scrapes, so they count for ten minutes.
      - alert: KeelRetainedLogFull
        expr: increase(keel_drops_total{reason="retained_log_full"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} dropped packets because a new copy took too long after a failover"
          runbook: docs/operate/runbook.md#keelretainedlogfull

      - alert: KeelCopiesDiffer
        expr: increase(keel_verify_differences_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a backup that differs from its owner"
          runbook: docs/operate/runbook.md#keelcopiesdiffer

      - alert: KeelTransactionsRefused
        expr: increase(keel_transactions_refused_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused a change that its table could not take"
          runbook: docs/operate/runbook.md#keeltransactionsrefused

      - alert: KeelPoolFull
        expr: sum by (job) (rate(keel_drops_total{reason="pool_full"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "New flows are refused for lack of ports"
          runbook: docs/operate/runbook.md#keelpoolfull

      - alert: KeelTableFull
        expr: sum by (job) (rate(keel_drops_total{reason=~"table_full|subscribers_full"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "New flows are refused for lack of room in a table"
          runbook: docs/operate/runbook.md#keeltablefull

      - alert: KeelOldPolicy
        expr: rate(keel_drops_total{reason="old_policy"}[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new flows because it lacks the newest policy"
          runbook: docs/operate/runbook.md#keeloldpolicy

      - alert: KeelBlockLogFull
        expr: max by (job) (keel_block_log_fullest_ratio) >= 1
          or sum by (job) (rate(keel_drops_total{reason="backlog_full"}[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "The port-block log's backlog is full, and new blocks are refused"
          runbook: docs/operate/runbook.md#keelblocklogfull

      # At full load the default backlog lasts less than a minute.
      - alert: KeelBlockLogFailing
        expr: keel_block_log_troubles > 0 or keel_block_log_fullest_ratio > 0.5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The port-block log of {{ $labels.instance }} is not getting through"
          runbook: docs/operate/runbook.md#keelblocklogfailing

      - alert: KeelEtcdUnreachable
        expr: keel_etcd_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, so a failure now would stall shards"
          runbook: docs/operate/runbook.md#keeletcdunreachable

      - alert: KeelEtcdFull
        expr: max by (job) (keel_etcd_alarms) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "etcd refuses writes, so a failure now would stall shards"
          runbook: docs/operate/runbook.md#keeletcdfull

      - alert: KeelEtcdBehind
        expr: max by (job) (keel_etcd_behind) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "etcd has lost data, and a failure now may stall shards"
          runbook: docs/operate/runbook.md#keeletcdbehind

      - alert: KeelEtcdDamaged
        expr: max by (job) (keel_etcd_unusable_values) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "etcd holds a value that the nodes cannot use"
          runbook: docs/operate/runbook.md#keeletcddamaged

      - alert: KeelOverloaded
        expr: sum by (job, instance)
          (rate(keel_drops_total{reason=~"overloaded|over_share|shed|worker_behind|gate_full|log_full|stale.*|send_failed|queued_in_stall|kernel_wire|kernel_peers"}[1m]))
          > 0.001 * rate(keel_packets_in_total[1m])
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} drops more than one packet in a thousand because it cannot keep up"
          runbook: docs/operate/runbook.md#keeloverloaded

      # Only with three copies. A shard with one has KeelFlowsWithOneCopy.
      - alert: KeelShardsShortOfCopies
        expr: sum by (job) ((keel_shards_short_of_copies - keel_shards_with_one_copy) and keel_peers_in_contact > 0) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Some shards have two copies of three"
          runbook: docs/operate/runbook.md#keelshardsshortofcopies

      - alert: KeelEtcdMemberOut
        expr: max by (job) (keel_etcd_members_out) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A member of etcd is out, so one more failure may stall shards"
          runbook: docs/operate/runbook.md#keeletcdmemberout

      - alert: KeelFailover
        expr: max by (job) (keel_failovers_total) > max by (job) (min_over_time(keel_failovers_total[10m]))
        labels: {severity: warning}
        annotations:
          summary: "A node failed, and its shards were given to others"
          runbook: docs/operate/runbook.md#keelfailover

      - alert: KeelNodeDown
        expr: up{job=~"keel.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus"
          runbook: docs/operate/runbook.md#keelnodedown

      - alert: KeelNodeIsolated
        expr: keel_peers_in_contact == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but is in contact with no other node"
          runbook: docs/operate/runbook.md#keelnodeisolated

      - alert: KeelTooFewNodes
        expr: sum by (job) (keel_serving) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Fewer than three nodes serve, so the next failure may stop all forwarding"
          runbook: docs/operate/runbook.md#keeltoofewnodes

      - alert: KeelBfdDown
        expr: keel_bfd_up == 0 and on (job, instance) keel_serving == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "BFD is down between {{ $labels.instance }} and a router"
          runbook: docs/operate/runbook.md#keelbfddown

      - alert: KeelBadPath
        expr: keel_bad_paths > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Datagrams from {{ $labels.from }} to {{ $labels.instance }} are being lost"
          runbook: docs/operate/runbook.md#keelbadpath

      - alert: KeelAddressFlooded
        expr: sum by (job, address) (keel_address_drops_per_second) >= 10000 or max by (job, address) (keel_address_blackholed) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.address }} is flooded from outside"
          runbook: docs/operate/runbook.md#keeladdressflooded

      - alert: KeelPoolNearlyFull
        expr: max by (job) (keel_pool_fullest_ratio) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An external address has given out 85% of its ports"
          runbook: docs/operate/runbook.md#keelpoolnearlyfull

      - alert: KeelTableNearlyFull
        expr: max by (job) (keel_table_fullest_ratio) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A shard's table is 85% full"
          runbook: docs/operate/runbook.md#keeltablenearlyfull

      - alert: KeelSubscribersNearlyFull
        expr: max by (job) (keel_subscribers_fullest_ratio) > 0.85
          or sum by (job) (keel_subscribers) / max by (job) (keel_subscribers_max) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "85% of the room for subscribers is used, in the cluster or in one shard"
          runbook: docs/operate/runbook.md#keelsubscribersnearlyfull

      - alert: KeelCommitSlow
        expr: histogram_quantile(0.99, rate(keel_commit_latency_seconds_bucket[2m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Packets on {{ $labels.instance }} wait over 10 ms for their second copy"
          runbook: docs/operate/runbook.md#keelcommitslow

      # Any count matters, since one may stand for a whole GRO batch.
      - alert: KeelKernelDrops
        expr: rate(keel_drops_total{reason=~"kernel_wire|kernel_peers|kernel_heartbeats|kernel_arp_bfd"}[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The kernel of {{ $labels.instance }} drops packets before Keel can read them"
          runbook: docs/operate/runbook.md#keelkerneldrops

      - alert: KeelNoCapacityForFailure
        expr: max by (job) (keel_load_after_failure_ratio) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "If a node or a zone failed, the rest could not carry the load"
          runbook: docs/operate/runbook.md#keelnocapacityforfailure

      - alert: KeelNoRoomForFailure
        expr: keel_room_shards < keel_shards_to_inherit
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One more failure would not fit in the memory of {{ $labels.instance }}"
          runbook: docs/operate/runbook.md#keelnoroomforfailure

      # A rule that drops too much shows first in the new flows. The floors spare a cluster that is nearly idle.
      - alert: KeelTrafficFell
        expr: >
          (sum by (job) (rate(keel_bytes_out_total[5m] offset 15m)) > 1e6) > 2 * sum by (job) (rate(keel_bytes_out_total[2m]))
          or (sum by (job) (rate(keel_flows_opened_total[5m] offset 15m)) > 100) > 2 * sum by (job) (rate(keel_flows_opened_total[2m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Traffic or new flows are under half of what they were 15 minutes ago"
          runbook: docs/operate/runbook.md#keeltrafficfell
