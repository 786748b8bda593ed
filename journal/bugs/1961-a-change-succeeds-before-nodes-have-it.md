# 1961. A change succeeds before any node has it

## How it showed
C16 listed it as a limit. With a volume's nodes down, `volume create`, `resize` and `set` warned and exited with 0. A loss of the metadata then undid the change.

## Fix
They succeed only once a majority of chunk 0 has stored the change. The wait is 10 s and not 3, since nodes can poll a hung manager for 8 s.

## What is left
A loss of the metadata can still undo these. [No fix is possible](../impossible.md#9-a-decision-that-only-the-metadata-had) while the nodes are down, and none by itself loses data or gives a wrong answer.

| What | Why it does not wait for the nodes | If it is forgotten |
|---|---|---|
| A snapshot's or a volume's deletion | It must work on a full cluster, and for a volume whose nodes are lost | It is listed again. A volume is not served unless a majority of each chunk still has it |
| A release | A stop must end while nodes are down | The volume needs a detach. Its watermarks return from the nodes that relayed them, unless all three have restarted |
| A drain, a backup's time | The same holds for the drain of a dead node | The node stays in use, or the backup seems older |

The HTTP API answers at once, and `has_unstored_change` tells.

## Test
`a_change_succeeds_only_if_it_would_outlast_the_metadata` in `parvol/tests/metadata.rs`.
