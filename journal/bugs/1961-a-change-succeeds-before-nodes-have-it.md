# 1961. A change succeeds before any node has it

## How it showed
C16 listed it as a limit. With a volume's nodes down, `volume create`, `resize` and `set` warned and exited with 0. A loss of the metadata then undid the change.

## Fix
They succeed only once a majority of chunk 0 has stored the change. The wait is 10 s and not 3, since nodes can poll a hung manager for 8 s.

## What is left
None of this is proved impossible, and none loses data.

| What | Why it was left |
|---|---|
| A snapshot's or a volume's deletion | It must work on a full cluster, whose nodes may be unable to store a record. A node that missed a volume's deletion brings it back in a recovery, unless other nodes keep a list of deletions. They do not. |
| A release, a drain, a backup's time | If one is forgotten, the volume needs a detach, the node stays in use, or a backup seems older. |
| Watermarks | Nodes keep no copy. After a recovery the last owner counts as having died, which matters only with an unnoticed resume and a lost replica as well. |
| The HTTP API | It answers at once, and `has_unstored_change` tells. |

## Test
`a_change_succeeds_only_if_it_would_outlast_the_metadata` in `parvol/tests/metadata.rs`.
