# The baseline

**3ec0424** is the first commit with all of the first cluster: real NBD clients on three synced replicas, the tests that
kill one process and all of them and that write ten times a node's capacity, `make run`, `make bench` and the simulator.
Later work is measured against it.

`make bench ARGS="--size 512M --rounds 3 --seconds 2 --parvol BASELINE commit steady pages read"` on a quiet machine with
32 virtual cores and one disk. Medians, in µs; every block was read back. `busy` was not taken.

| | local | baseline | ratio |
|---|---|---|---|
| commit, p50 | 109 | 412 | 3.8x |
| commit, p99 (range) | 232 (226 to 261) | 856 (668 to 889) | 3.7x |
| steady, the log's p99 (range) | 995 (881 to 1,073) | 3,195 (1,221 to 3,555), 81% delivered in the worst round | 3.2x |
| pages a second (range) | 42,811 (39,311 to 47,704) | 21,126 (19,186 to 21,950) | 0.49x |
| read, p50 (range) | 55 (51 to 55) | 194 (183 to 198) | 3.5x |
| CPU of three nodes for each write, pages / steady | | 131 / 220 | |
