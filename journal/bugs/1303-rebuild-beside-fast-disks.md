# 1303. A flooded chunk is rebuilt very slowly onto a disk that is far slower than the others

**This bug is open.** It loses nothing.

## How it showed
The audit's part `hot-rebuilds` found it, twice in two runs, once it no longer slowed the other disks. The machine was overloaded both times.
A node is lost while one chunk is written flat out, and the spare's disk does 15 MiB a second. Five replicas were rebuilt within the 75 s that it allows, and the flooded one was not.
`status` gave 1.8 MB a second and 9 MB left. Whether it ends is not known. At 30 MiB a second it does.

## Cause
Not traced. It may be what [114](114-copy-to-a-much-slower-disk.md) left: the other five replicas' writes may leave the copy under 2 MiB a second.

## Test
`make audit ARGS="--only hot-rebuilds"` fails. `make test` has no expected failure for it yet.
