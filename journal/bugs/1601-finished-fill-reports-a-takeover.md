# 1601. A finished clone can fail if an attach overtakes its last call

## How it showed
An independent test of [bug 1542](1542-restored-volume-locked.md)'s fix found it. A clone ends while the nodes cannot reach the manager, and an attach waits for the new volume. The manager restarts, and the nodes return.
In 4 runs of 11 the clone failed with "another command has taken over filling volume r", although it had finished. A restore ends by the same call. One run of 0.2.0 passed.

## Cause
Since that fix, the last call is repeated until the nodes have stored the end of the fill. `note_fill` in `cluster/fills.rs` accepted a repeat only under the latest epoch, and the attach had raised that.

## Fix
The epoch that ended the fill is in the record that [bug 1547](1547-restart-refused-after-a-new-manager.md)'s fix added, which is stored from level 2. A repeat under that epoch succeeds.

Accepting any request for the whole size was rejected. A command that had been replaced would then have reported success for a volume that holds another's contents.

## Test
`only_the_command_that_ended_a_fill_can_repeat_that_after_an_attach` in `manager/tests/fills.rs`.
