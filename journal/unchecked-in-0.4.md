# What has not been checked in 0.4

This is the state at 52206e02. [Known issues](../docs/known-issues.md) lists the open bugs.

## Open losses and wrong answers, by what is left to try

| Bug | State |
|---|---|
| 1126 | Most of it is closed by disk positions. No fix was tried for the rest. |
| 1986, 2024 | Found by reading, or left by a fix. Neither has an expected failure. |
| 1462 | The fix for a wholly replaced block made more power cuts need `--accept-loss`. |

Of the NBD clients that could not be told apart, what is left is in bugs [2161](bugs/2161-lookalikes-with-the-printed-name-or-after-a-restart.md) and [2162](bugs/2162-gateway-address-moves.md).

## Checks

- `make soak` and `make prove` have not run on this code, although the protocol, the store and the gateway's ordering have changed. Only their parts in `make test` have.
- [The independent checks](independent-checks-of-0.4.md) list what they left out.
- The [review of changed tests](changed-tests-0.4/review.md) led to repairs of its rows 2, 8, 9, 13 and a part of 14. Its other findings stand.
- The simulator's purposes still share random streams. [random-streams.patch](random-streams.patch) separates them. The divergence of seed 2 at level 1 was not traced.
- `node trust` just after a node's start was once refused because the node's record had changed meanwhile. A second try is safe.

## Two guests that fell silent

At f989f7ba, with a load of over 100 on 32 cores, two tests of `crates/parvol/tests/guest` failed once each because the guest stopped answering. Neither was traced.

- `the_nbd_device_gets_no_flushes_passes_trims_on_and_serves_beside_a_stalled_chunk` waited for its last read after the paused nodes had gone on. The cluster's health was ok. It did not recur in three further runs.
- `resumes::a_node_sees_that_its_machine_has_slept` lost its guest at the suspend.
