# 25b. An incomplete leader of four voters never gave way

## How it showed
A voter failed between a promotion and the removal that follows it. The incomplete replica won the election, and the newcomer was behind
its log. The chunk had no serving leader, with three of four voters up and room everywhere.

## Cause
The seal needed the newcomer, which needed a copy, and an incomplete replica sends none. It gave way only if no follower could succeed it.
One could, but a hand-over needs the seal.

## Fix
An incomplete leader also gives way when the followers that its log can reach make no majority with it (`lacks_a_successor`).

## Test
`a_log_only_leader_gives_way_when_its_seal_needs_a_copy` in `model/tests/scenarios/two_copies.rs`. Without the fix it ends with "C leads for ever".
