# Tests that the shorter path affects

| Test | Change | Reason |
|---|---|---|
| `it_gives_back_the_memory_of_a_burst`, in `types/src/deque_map.rs` | A map with one item may keep room for 256, and not 16 | A busy log shrank and grew again at every checkpoint. An empty map must still hold nothing |
| `long_messages_leave_a_loop_that_has_time_to_spare…`, in `workers/tests/conformance/offloading.rs` | It also sets `overloaded_percent` to 101 | Its loop must never count as busy, and that is the second setting which says so |
