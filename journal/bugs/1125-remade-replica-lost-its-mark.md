# 1125. `node trust` covered a replica that a cut journal had lost whole

## How it showed
[Bug 707](707-trust-covered-a-dropped-write.md)'s page listed it, and a scenario reproduced it. Damage cuts B's journal at a point before one of its replicas was made. The next node spec makes that replica again, empty.
With A down, plain trust covered it, and its acknowledged writes were lost although no disk had been restored.

## Cause
The recovery marked the state of each chunk that it found, and that one had no state left.

## Fix
A cut journal marks the node's own state too, in the same commit. From then on the node marks each replica that it makes for an assignment from before its present run. The mark needs level 2.

Marking every such replica on every node would need nothing stored. But a node that was merely down while a volume was made would then be said to have lost writes.

## Cost
The node's mark is never cleared. So on that disk, a replica that was assigned while the node was down needs `--accept-loss` if it must be trusted before it has caught up.

## Test
`nor_does_it_cover_a_replica_that_is_made_again_because_the_journal_has_lost_it` in `node/tests/scenarios/mistaken_trust.rs`, which failed without the fix.
