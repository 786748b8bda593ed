# 1153. A second signal left the database answering

## How it showed
Found by reading, while fixing [789](789-cut-off-host-answers-from-its-cache.md). A second signal cut a busy mount off and released its volume. Its writers ran on, and could answer from their caches beside the next owner.

## Cause
Only a loss of the volume killed the writers.

## Fix
A second signal kills them too, as a kill of the mount does, unless `--on-fence wait` is given.

## Test
`a_second_signal_kills_the_writers` in `parvol/tests/mount/loss.rs`.
