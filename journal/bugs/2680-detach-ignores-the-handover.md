# 2680. A forced detach did not wait for a live owner's handover

## How it showed
An independent test of the core left only the owner and a node that was down knowing of a write, and trusted an old disk. The chunk rightly waited.
`volume detach --force` then succeeded in 0.2 s, and the next owner read old data, in 5 runs of 5. `attach --force` waited.

## Cause
The route for an attach noted the owner that it replaced, and waited for it. The manager's own attachment did neither, and fenced with the watermarks from before. A later fence satisfies a watermark for good.
A forced `unassign` took the same way. Snapshots and rollbacks of detached volumes skipped the wait of a manager that has just started.

## Fix
No route notes anything. `Cluster::note_new_epochs` sees every decision, and notes the owner of any volume whose epoch rises.
There are two senders of a first fence, a gateway and the manager's own attachment, and both get their layout through `await_handover`.

A forced detach or unassign now takes up to 2 s longer, if the owner was heard within the last 2 s and does not hand over.

## Test
`a_forced_detach_gives_an_owner_that_lives_as_long_to_hand_over_as_a_takeover_does` in `parvol/tests/handovers.rs`.
