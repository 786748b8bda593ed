# For `promtool test rules`. Each alert keeps quiet when it should, and then fires. Values are a minute apart.
rule_files: [alerts.yml]

tests:
  # An election is no alarm, and a chunk that stays without a leader is.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_chunks_leaderless', values: 0 130 0 2 2 }
    alert_rule_test:
      - { alertname: ParvolChunksLeaderless, eval_time: 1m }
      - { alertname: ParvolChunksLeaderless, eval_time: 3m }
      - alertname: ParvolChunksLeaderless
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "2 chunks do not serve; `parvol status` says why."

  - interval: 1m
    input_series:
      - { series: 'parvol_gateway_oldest_wait_seconds{volume="db"}', values: 0 0.4 12 }
    alert_rule_test:
      - { alertname: ParvolVolumeStalled, eval_time: 1m }
      - alertname: ParvolVolumeStalled
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, volume: db }
            exp_annotations:
              summary: "A request to db has waited 12s."

  # Degraded and unknown are not unavailable.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_volume_health{volume="db"}', values: 1 1 3 3 2 2 }
    alert_rule_test:
      - { alertname: ParvolVolumeUnavailable, eval_time: 1m }
      - { alertname: ParvolVolumeUnavailable, eval_time: 3m }
      - { alertname: ParvolVolumeUnavailable, eval_time: 4m }
      - alertname: ParvolVolumeUnavailable
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, volume: db }
            exp_annotations:
              summary: "Some I/O to db is not served; `parvol volume show db` says why."

  # A quick takeover is no alarm.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_volume_owner_silent{volume="db"}', values: 0 1 0 1 1 }
    alert_rule_test:
      - { alertname: ParvolOwnerSilent, eval_time: 1m }
      - { alertname: ParvolOwnerSilent, eval_time: 3m }
      - alertname: ParvolOwnerSilent
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: critical, volume: db }
            exp_annotations:
              summary: "The owner of db is dead or cut off; take the volume over, or detach it."

  # A new manager takes a moment to hear from every leader.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_chunks_unknown', values: 0 130 0 8 8 }
    alert_rule_test:
      - { alertname: ParvolChunksUnknown, eval_time: 1m }
      - { alertname: ParvolChunksUnknown, eval_time: 3m }
      - alertname: ParvolChunksUnknown
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The manager cannot tell whether 8 chunks serve; their nodes are down or cut off from it."

  # A brief partition is no alarm.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_node_unknown{node="4"}', values: 0 1 0 1 1 1 }
    alert_rule_test:
      - { alertname: ParvolNodeUnknown, eval_time: 2m }
      - { alertname: ParvolNodeUnknown, eval_time: 4m }
      - alertname: ParvolNodeUnknown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, node: "4" }
            exp_annotations:
              summary: "Node 4 does not report and may be running; check that it reaches the managers."

  # First it stays 60% used, and then it grows by 12% an hour.
  - interval: 1m
    input_series:
      - { series: 'parvol_node_used_bytes{node="4"}', values: 600x60 602+2x60 }
      - { series: 'parvol_node_room_bytes{node="4"}', values: 400x60 398-2x60 }
    alert_rule_test:
      - { alertname: ParvolNodeFillingFast, eval_time: 60m }
      - alertname: ParvolNodeFillingFast
        eval_time: 105m
        exp_alerts:
          - exp_labels: { severity: warning, node: "4" }
            exp_annotations:
              summary: "At its present rate, node 4 will be full within four hours."

  # A replica that is catching up has no replacement waiting, and can be stuck all the same.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_repair_replicas', values: 0x20 }
      - { series: 'parvol_cluster_repair_bytes', values: 4096x20 }
    alert_rule_test:
      - { alertname: ParvolRepairStuck, eval_time: 9m }
      - alertname: ParvolRepairStuck
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A repair cannot finish; `parvol status` says why."

  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_volume_unserved{volume="db"}', values: 0x5 1x5 }
    alert_rule_test:
      - { alertname: ParvolDatabaseDown, eval_time: 5m }
      - alertname: ParvolDatabaseDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: critical, volume: db }
            exp_annotations:
              summary: "db has standby hosts, and no host runs its database; `parvol status` says why."

  # A planned move takes a standby away only for a moment.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_volume_standbys{volume="db"}', values: 2x5 1 2x5 1x10 }
      - { series: 'parvol_cluster_volume_standbys{volume="alone"}', values: 0x23 }
    alert_rule_test:
      - { alertname: ParvolStandbyGone, eval_time: 12m }
      - alertname: ParvolStandbyGone
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, volume: db }
            exp_annotations:
              summary: "db has fewer standby hosts than it had; `parvol status` names those that wait."

  # A server with a manager and a member of etcd is down, and its maintenance runs out.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_managers_down', values: 1x20 }
      - { series: 'parvol_cluster_etcd_members_down', values: 1x20 }
      - { series: 'parvol_cluster_node_down{node="4"}', values: 1x20 }
      - { series: 'parvol_cluster_node_maintenance{node="4"}', values: 1x10 0x10 }
    alert_rule_test:
      - { alertname: ParvolManagerDown, eval_time: 4m }
      - { alertname: ParvolNodeDown, eval_time: 10m }
      - alertname: ParvolManagerDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A standby manager is down; `parvol status` names it."
      - alertname: ParvolEtcdMemberDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A member of etcd does not serve; `parvol status` names it."
      - alertname: ParvolNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, node: "4" }
            exp_annotations:
              summary: "Node 4 is down; start it, or remove it."

  # Old failures are no news.
  - interval: 1m
    input_series:
      - { series: 'parvol_gateway_failures_total{volume="db"}', values: 3 3 3 4 }
    alert_rule_test:
      - { alertname: ParvolRequestsFailing, eval_time: 2m }
      - alertname: ParvolRequestsFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical, volume: db }
            exp_annotations:
              summary: "Requests to db fail: it was taken over, or they time out."

  - interval: 1m
    input_series:
      - { series: 'parvol_node_full{node="4"}', values: 0 1 0 1 1 }
    alert_rule_test:
      - { alertname: ParvolNodeFull, eval_time: 1m }
      - { alertname: ParvolNodeFull, eval_time: 3m }
      - alertname: ParvolNodeFull
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: critical, node: "4" }
            exp_annotations:
              summary: "Node 4 turns writes away; trim, delete volumes or add nodes. If a mount hangs, run `parvol node reserve release`."

  # One manager takes over from the other, and then both are gone.
  - interval: 1m
    input_series:
      - { series: 'parvol_manager_active{instance="a"}', values: 1 1 0 0 0 0 stale }
      - { series: 'parvol_manager_active{instance="b"}', values: 0 0 0 1 1 1 stale }
    alert_rule_test:
      - { alertname: ParvolNoActiveManager, eval_time: 3m }
      - { alertname: ParvolNoActiveManager, eval_time: 5m }
      - alertname: ParvolNoActiveManager
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "No manager is active. Attached volumes work on, but nothing is attached, repaired or relayed."

  # A restart is no alarm, and a change of manager does not delay one.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_node_down{node="4", instance="a"}', values: 0 1 0 1 stale }
      - { series: 'parvol_cluster_node_down{node="4", instance="b"}', values: _ _ _ _ 1 1 }
    alert_rule_test:
      - { alertname: ParvolNodeDown, eval_time: 2m }
      - { alertname: ParvolNodeDown, eval_time: 4m }
      - alertname: ParvolNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, node: "4" }
            exp_annotations:
              summary: "Node 4 is down; start it, or remove it."

  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_chunks_degraded', values: 400x40 }
    alert_rule_test:
      - { alertname: ParvolChunksDegraded, eval_time: 29m }
      - alertname: ParvolChunksDegraded
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "400 chunks still have fewer than three replicas in sync."

  # A long repair is not stuck for as long as it has a forecast.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_repair_replicas', values: 9x40 }
      - { series: 'parvol_cluster_repair_bytes', values: 0x40 }
      - { series: 'parvol_cluster_repair_seconds', values: 60x20 stale }
    alert_rule_test:
      - { alertname: ParvolRepairStuck, eval_time: 20m }
      - alertname: ParvolRepairStuck
        eval_time: 32m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A repair cannot finish; `parvol status` says why."

  - interval: 1m
    input_series:
      - { series: 'parvol_node_used_bytes{node="4"}', values: 79x15 84x15 }
      - { series: 'parvol_node_room_bytes{node="4"}', values: 21x15 16x15 }
    alert_rule_test:
      - { alertname: ParvolNodeFilling, eval_time: 15m }
      - alertname: ParvolNodeFilling
        eval_time: 27m
        exp_alerts:
          - exp_labels: { severity: warning, node: "4" }
            exp_annotations:
              summary: "Node 4 is 84% full."

  # A restart resets the counter, which is not damage.
  - interval: 1m
    input_series:
      - { series: 'parvol_node_damage_found_total{node="4"}', values: 5 5 0 0 1 }
    alert_rule_test:
      - { alertname: ParvolDamageFound, eval_time: 3m }
      - alertname: ParvolDamageFound
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: warning, node: "4" }
            exp_annotations:
              summary: "Node 4 has found damage; if it finds more, replace its disk."

  # First one write in a thousand is slow, and then one in ten.
  - interval: 1m
    input_series:
      - { series: 'parvol_gateway_write_seconds_bucket{volume="db", le="0.032768"}', values: 0+999x20 20880+900x20 }
      - { series: 'parvol_gateway_write_seconds_bucket{volume="db", le="0.131072"}', values: 0+1000x41 }
      - { series: 'parvol_gateway_write_seconds_bucket{volume="db", le="+Inf"}', values: 0+1000x41 }
    alert_rule_test:
      - { alertname: ParvolWritesSlow, eval_time: 20m }
      - alertname: ParvolWritesSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning, volume: db }
            exp_annotations:
              summary: "Writes to db have a p99 of over 50 ms."

  # Elections while replicas move are expected.
  - interval: 1m
    input_series:
      - { series: 'parvol_node_elections_total{node="4"}', values: 0+3x70 }
      - { series: 'parvol_cluster_chunks_moving', values: 4x30 0x40 }
    alert_rule_test:
      - { alertname: ParvolLeadersFlapping, eval_time: 30m }
      - alertname: ParvolLeadersFlapping
        eval_time: 60m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Elections keep being held; look for a slow disk or a bad link."

  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_credential_expiry_timestamp_seconds', values: 1209900x10 }
    alert_rule_test:
      - { alertname: ParvolCredentialExpiring, eval_time: 4m }
      - alertname: ParvolCredentialExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "A credential expires within two weeks; `parvol status` names it, unless it is the one that a standby shows to etcd."

  # A manager on empty metadata counts no chunks.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_health', values: 3 3 3 3 3 }
      - { series: 'parvol_cluster_chunks_unknown', values: 4 4 4 0 0 }
    alert_rule_test:
      - { alertname: ParvolHealthUnknown, eval_time: 2m }
      - alertname: ParvolHealthUnknown
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The manager cannot tell whether I/O is served, as when its metadata is lost; `parvol status` says why."

  # A node that is failing for a moment is no alarm.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_node_failing{node="2"}', values: 0 1 0 1 1 }
    alert_rule_test:
      - { alertname: ParvolNodeFailing, eval_time: 1m }
      - alertname: ParvolNodeFailing
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: warning, node: "2" }
            exp_annotations:
              summary: "Node 2 reports, but its replicas stay out of sync; check its disk and its network."

  # Nor is one that is slow for a moment.
  - interval: 1m
    input_series:
      - { series: 'parvol_node_slow{node="2"}', values: 0 0 0 1 0 0 0 0 1 1 0 1 1 1 1 }
    alert_rule_test:
      - { alertname: ParvolNodeSlow, eval_time: 4m }
      - alertname: ParvolNodeSlow
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: warning, node: "2" }
            exp_annotations:
              summary: "Node 2 is much slower than its peers, and avoids leading; `parvol status` says why."

  # Replicas that are out of sync have their own alert.
  - interval: 1m
    input_series:
      - { series: 'parvol_cluster_health', values: 1x80 }
      - { series: 'parvol_cluster_chunks_degraded', values: 3x40 0x39 }
    alert_rule_test:
      - { alertname: ParvolClusterDegraded, eval_time: 40m }
      - alertname: ParvolClusterDegraded
        eval_time: 75m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The cluster stays degraded with every replica in sync, as when one host holds two; `parvol status` says why."

  # An election in etcd is no alarm.
  - interval: 1m
    input_series:
      - { series: 'parvol_manager_cut_off', values: 0 1 0 1 1 1 }
    alert_rule_test:
      - { alertname: ParvolMetadataUnreachable, eval_time: 1m }
      - alertname: ParvolMetadataUnreachable
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The active manager cannot reach or change its metadata. Attached volumes work on, but nothing is attached or repaired."
