# 37. Health misled in four ways

| How it showed | Cause | Fix |
|---|---|---|
| With lost metadata no alert fired, even with two of three nodes dead. | The manager counted no chunks, and no rule read `parvol_cluster_health`. | The alert `ParvolHealthUnknown`. |
| With etcd dead, an idle manager said ok. | It noticed, and told only its callers' routing. | Health is degraded, `status` gives the error, and `ParvolMetadataUnreachable` fires. |
| A volume was unavailable while it served, after a node was started with `--without-manager`. | The node's clean shutdown was believed although its peers reached it. | A node that a peer reaches is unknown, whatever it last said. |
| A chunk that needed `node trust` was "waiting for a leader to be elected". | A successor that had never voted was counted as a voter, after a second new disk. | The replicas' reports say whether the voters are the three oldest members, the target, or both. |

## Test
In that order: `monitoring/alerts_test.yml`, whose case needs the new rule; `an_idle_manager_says_that_it_has_lost_etcd` in `parvol/tests/metadata.rs`,
which times out without the fix; and in `manager/tests/health.rs`, `a_node_that_shut_down_and_runs_again_without_a_manager_is_unknown` and
`a_chunk_that_waits_for_trust_says_so_also_after_a_second_new_disk`, which get the two wrong verdicts above.

## What did not work
The first fix of the last row passed its test and failed on real processes. There the leader finishes the copy and appends the promotion, so the replaced disk is
one of four voters. `a_chunk_that_waits_for_trust_says_so_also_while_a_new_disk_is_being_promoted` shows that, and failed before the second fix.

The second fix was a special case, and an independent review found wrong explanations beside it. The health itself was right in each.
- `status` advised `node trust` for a new disk whose vote was not needed, for a new disk while both other nodes were down, and for a voter whose vote was
  no longer needed because the old voter had been removed.
- In a move to another node, a promoted member was not counted. If it was down or could not vote, and so was one other voter, the chunk was "waiting for
  a leader to be elected" for good, and `status` named neither the nodes to start nor the one to trust.

Now every move is explained by the protocol's own rule: with four voters, a chunk needs a majority of the old three and of the new three. The two tests
`trust_is_not_advised_...`, `a_chunk_that_needs_a_promoted_member_on_another_node_says_what_it_waits_for` and `a_chunk_needs_the_old_voter_only_until_it_is_removed` failed before that.

That fix in turn advised `node trust` for a promoted member while two of the old three were down, when its vote could not help. `status` now names those two
(`trust_is_not_advised_for_a_promoted_member_while_the_old_voters_have_no_majority`).
