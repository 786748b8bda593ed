# 293. A target that the leader had never logged voided every vouch

## How it showed
In seed 20,008,688, one voter was lost and another had restarted. The owner vouched twice a second, and nobody stood.

## Cause
A vouch demands members that are no older than the chunk's last status, in case restored metadata has forgotten a target. The status gave the generation of the leader's *target*.
That leader's window was full, so it never logged the target, and no members of that generation ever existed.

## Fix
The status gives the logged generation, and a later target as a whole. The owner demands that target's generation only if the manager does not name the very same target.

## Test
`two_serve_although_their_leader_had_told_the_owner_of_a_target_that_it_never_logged` in `model/tests/scenarios/restores.rs`, which failed before the fix.
