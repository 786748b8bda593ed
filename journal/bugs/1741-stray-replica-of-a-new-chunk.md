# 1741. A stray replica of a new chunk panicked the manager

An independent tester found it by reading commit 1cc2feb6. A resize panicked if a node reported a replica of a chunk that it would add.

`keeps_replaced` looked up the chunk's record before there was one. It now uses `find_chunk`.

Test: `a_volume_grows_beside_stray_replicas_of_its_next_chunk` in `manager/tests/repair/lost_writes.rs`.
