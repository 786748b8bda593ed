# Critical means that a database is waiting, or soon will be. docs/troubleshooting.md has the remedies.
# Every rule drops `instance`, so that a change of active manager does not start its clock again.
groups:
  - name: parvol
    rules:
      - alert: ParvolChunksLeaderless
        expr: max(parvol_cluster_chunks_leaderless) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} chunks do not serve; `parvol status` says why."

      - alert: ParvolVolumeUnavailable
        expr: max by (volume) (parvol_cluster_volume_health) == 2
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Some I/O to {{ $labels.volume }} is not served; `parvol volume show {{ $labels.volume }}` says why."

      - alert: ParvolOwnerSilent
        expr: max by (volume) (parvol_cluster_volume_owner_silent) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The owner of {{ $labels.volume }} is dead or cut off; take the volume over, or detach it."

      - alert: ParvolDatabaseDown
        expr: max by (volume) (parvol_cluster_volume_unserved) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.volume }} has standby hosts, and no host runs its database; `parvol status` says why."

      - alert: ParvolChunksUnknown
        expr: max(parvol_cluster_chunks_unknown) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The manager cannot tell whether {{ $value }} chunks serve; their nodes are down or cut off from it."

      # With lost metadata there is no chunk and no volume for the rules above to count.
      - alert: ParvolHealthUnknown
        expr: >
          max(parvol_cluster_health) == 3
          unless max(parvol_cluster_chunks_unknown) > 0 unless max(parvol_cluster_volume_owner_silent) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The manager cannot tell whether I/O is served, as when its metadata is lost; `parvol status` says why."

      # This needs no manager if gateways are scraped at their own ports.
      - alert: ParvolVolumeStalled
        expr: max by (volume) (parvol_gateway_oldest_wait_seconds) > 5
        labels: { severity: critical }
        annotations:
          summary: "A request to {{ $labels.volume }} has waited {{ $value | humanizeDuration }}."

      - alert: ParvolRequestsFailing
        expr: max by (volume) (increase(parvol_gateway_failures_total[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Requests to {{ $labels.volume }} fail: it was taken over, or they time out."

      - alert: ParvolNodeFull
        expr: max by (node) (parvol_node_full) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Node {{ $labels.node }} turns writes away; trim, delete volumes or add nodes. If a mount hangs, run `parvol node reserve release`."

      - alert: ParvolNoActiveManager
        expr: absent(max(parvol_manager_active) == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No manager is active. Attached volumes work on, but nothing is attached, repaired or relayed."

      - alert: ParvolMetadataUnreachable
        expr: max(parvol_manager_cut_off) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The active manager cannot reach or change its metadata. Attached volumes work on, but nothing is attached or repaired."

      - alert: ParvolManagerDown
        expr: max(parvol_cluster_managers_down) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A standby manager is down; `parvol status` names it."

      - alert: ParvolEtcdMemberDown
        expr: max(parvol_cluster_etcd_members_down) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A member of etcd does not serve; `parvol status` names it."

      - alert: ParvolNodeDown
        expr: max by (node) (parvol_cluster_node_down) == 1 unless max by (node) (parvol_cluster_node_maintenance) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} is down; start it, or remove it."

      - alert: ParvolNodeFailing
        expr: max by (node) (parvol_cluster_node_failing) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} reports, but its replicas stay out of sync; check its disk and its network."

      # A node that is slow on and off counts too.
      - alert: ParvolNodeSlow
        expr: max by (node) (avg_over_time(parvol_node_slow[5m])) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} is much slower than its peers, and avoids leading; `parvol status` says why."

      - alert: ParvolNodeUnknown
        expr: max by (node) (parvol_cluster_node_unknown) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} does not report and may be running; check that it reaches the managers."

      - alert: ParvolChunksDegraded
        expr: max(parvol_cluster_chunks_degraded) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} chunks still have fewer than three replicas in sync."

      - alert: ParvolClusterDegraded
        expr: max(parvol_cluster_health) == 1 unless max(parvol_cluster_chunks_degraded) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The cluster stays degraded with every replica in sync, as when one host holds two; `parvol status` says why."

      # It ends by itself a day after a standby was retired.
      - alert: ParvolStandbyGone
        expr: >
          max by (volume) (max_over_time(parvol_cluster_volume_standbys[1d])) > max by (volume) (parvol_cluster_volume_standbys)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.volume }} has fewer standby hosts than it had; `parvol status` names those that wait."

      - alert: ParvolRepairStuck
        expr: max(parvol_cluster_repair_replicas) + max(parvol_cluster_repair_bytes) > 0 unless max(parvol_cluster_repair_seconds)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A repair cannot finish; `parvol status` says why."

      - alert: ParvolNodeFilling
        expr: max by (node) (parvol_node_used_bytes / (parvol_node_used_bytes + parvol_node_room_bytes)) >= 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} is {{ $value | humanizePercentage }} full."

      - alert: ParvolNodeFillingFast
        expr: >
          max by (node) (parvol_node_used_bytes / (parvol_node_used_bytes + parvol_node_room_bytes)) > 0.5
          and max by (node) (predict_linear(parvol_node_room_bytes[30m], 4 * 3600)) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "At its present rate, node {{ $labels.node }} will be full within four hours."

      - alert: ParvolDamageFound
        expr: max by (node) (increase(parvol_node_damage_found_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} has found damage; if it finds more, replace its disk."

      # Set this to what your databases can bear.
      - alert: ParvolWritesSlow
        expr: histogram_quantile(0.99, sum by (volume, le) (rate(parvol_gateway_write_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Writes to {{ $labels.volume }} have a p99 of over 50 ms."

      # One failure is one burst of elections, which has left the window before this fires.
      - alert: ParvolLeadersFlapping
        expr: sum(rate(parvol_node_elections_total[5m])) > 0 unless max(max_over_time(parvol_cluster_chunks_moving[6m])) > 0
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: "Elections keep being held; look for a slow disk or a bad link."

      - alert: ParvolCredentialExpiring
        expr: min(parvol_cluster_credential_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A credential expires within two weeks; `parvol status` names it, unless it is the one that a standby shows to etcd."
