# What has not been checked in 0.4

This is the state at 52206e02. [Known issues](../docs/known-issues.md) lists the open bugs.

## Open losses and wrong answers, by what is left to try

| Bug | State |
|---|---|
| 1126 | Most of it is closed by disk positions. No fix was tried for the rest. |
| 1986, 2024 | Found by reading, or left by a fix. Neither has an expected failure. |
| 1462 | The fix for a wholly replaced block made more power cuts need `--accept-loss`. |

Two clients that share the printed NBD URI cannot be told apart, nor can nameless ones after a restart of their gateway.

## Checks

- `make soak`, `make faults`, `make prove` and `make audit` have not run on this code, although the protocol, the store and the gateway's ordering have changed. Only their parts in `make test` have.
- The fixes of 89, 1590, 1962, 1963, 1984 to 1986 and 2023 to 2028 have had no independent test. The recorded test under load was not repeated after them.
- The [review of changed tests](changed-tests-0.4/review.md) led to repairs of its rows 2, 8, 9, 13 and a part of 14. Its other findings stand, and tests that changed later were not reviewed. Among them are planted faults in `sim/tests/rollbacks.rs` that now need further rules switched off, and the test of bug 2040.
- The simulator's purposes still share random streams. [random-streams.patch](random-streams.patch) separates them. The divergence of seed 2 at level 1 was not traced.
- `node trust` just after a node's start was once refused because the node's record had changed meanwhile. A second try is safe.
