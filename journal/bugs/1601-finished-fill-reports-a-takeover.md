# 1601. A finished clone can fail if an attach overtakes its last call

**This bug is open.**

## How it showed
An independent test of [bug 1542](1542-restored-volume-locked.md)'s fix found it. A clone ends while the nodes cannot reach the manager, and an attach waits for the new volume. The manager restarts, and the nodes return.
In 4 runs of 11 the clone failed with "another command has taken over filling volume r", although it had finished. A restore ends by the same call. One run of 0.2.0 passed.

## Cause
Since that fix, the last call is repeated until the nodes have stored the end of the fill. `note_fill` in `cluster/fills.rs` accepts a repeat only under the latest epoch, and the attach has raised that.

## What a fix needs
The manager could keep the token that ended the fill. Or it could answer that the volume is complete, if no fill is left and the request is for the whole size.

## Tests
`known_issue_the_end_of_a_fill_cannot_be_repeated_after_an_attach` in `manager/tests/fills.rs`.
