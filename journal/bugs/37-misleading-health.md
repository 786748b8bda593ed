# 37. Health misled in four ways

| How it showed | Cause | Fix |
|---|---|---|
| With lost metadata no alert fired, even with two of three nodes dead. | The manager counted no chunks, and no rule read `parvol_cluster_health`. | The alert `ParvolHealthUnknown`. |
| With etcd dead, an idle manager said ok. | It noticed, and told only its callers' routing. | Health is degraded, `status` gives the error, and `ParvolMetadataUnreachable` fires. |
| A volume was unavailable while it served, after a node was started with `--without-manager`. | The node's clean shutdown was believed although its peers reached it. | A node that a peer reaches is unknown, whatever it last said. |
| A chunk that needed `node trust` was "waiting for a leader to be elected". | A successor that had never voted was counted as a voter, after a second new disk. | The three oldest members are taken for the voters. |

## Test
In that order: `monitoring/alerts_test.yml`, whose case needs the new rule; `an_idle_manager_says_that_it_has_lost_etcd` in `parvol/tests/metadata.rs`,
which times out without the fix; and in `manager/tests/health.rs`, `a_node_that_shut_down_and_runs_again_without_a_manager_is_unknown` and
`a_chunk_that_waits_for_trust_says_so_also_after_a_second_new_disk`, which get the two wrong verdicts above.

## What did not work
The first fix of the last row passed its test and failed on real processes. There the leader finishes the copy and appends the promotion, so the replaced disk is
one of four voters. `a_chunk_that_waits_for_trust_says_so_also_while_a_new_disk_is_being_promoted` shows that, and failed before the second fix.
