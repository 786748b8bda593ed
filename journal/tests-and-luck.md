# Tests must not pass by luck

## The problem
The node's scenarios ran at level 1 and under one seed. Another seed broke up to 8 of the 258 quickest, and such scenarios held back the fix of bug 1462.
At the newest level 14 of 373 failed. Two of those that were traced, by level or by seed, hid bugs: [1900](bugs/1900-displaced-ids-hide-a-peers-own.md) and [1901](bugs/1901-released-reserve-frees-no-write.md).

The simulator's 400 fixed seeds had to pass, while 1 new seed in 440 stalls. So a change of timing failed that test with a chance of about 60%.

## What was chosen
- A scenario sets its state up by holding messages or disks, and `reach` fails if it misses that state. `under_seeds` plays it four times. `SCENARIO_SEED` picks the first seed, and `SCENARIO_TRACE=1` prints the logs.
- A fixed seed that only stalls is recorded in `sim/known-stalls.txt` with its page. The test prints the line, and fails again when it is out of date. A run that stalls is healed and audited, so that it hides no wrong answer.

## What was not
- **`cov-mark`.** It puts marks in shipping code, and the states at issue could all be read from the groups.
- **Skipping a seed that misses its state.** A scenario could then decay unnoticed.
- **Four seeds for every scenario.** One seed takes 37 minutes of CPU time. Only the scenarios that were rewritten use four, and the others have not all been tried under further seeds.

## The last two scenarios
One hid [bug 1940](bugs/1940-rebuild-gains-little-between-deletions.md). The other [filled a node by accident](bugs/1921-long-write-waits-on-empty-stores.md).

## Still lucky
The simulator draws a plan from one random stream.
[A patch](random-streams.patch) gives each purpose its own, and has replaced gateways hand over. Two tests fail with it: one meets [bug 1902](bugs/1902-drain-beside-a-node-that-cannot-call.md), and
`the_rule_that_trusts_a_witness_is_caught` finds no wrong answer from its planted mistake in 300 seeds of a replaced disk. It also makes the pinned seeds of bugs 1703 and 1941 play other runs.
