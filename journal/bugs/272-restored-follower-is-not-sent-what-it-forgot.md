# 272. A restored follower was never sent what it had forgotten

## How it showed
In 201 of the first 600 unnoticed restores in the simulator, a group never fell silent. Its follower lacked entries, and the leader counted them as stored there.

## Cause
A leader only adds to what one incarnation has acknowledged. A follower that is restored, and that some peer still proves, keeps its incarnation.

## Fix
A comparison tells the follower what it has acknowledged. If it lacks any of that, it is untrusted under a new incarnation.

## Test
`a_restored_follower_is_sent_again_what_it_had_acknowledged` in `model/tests/scenarios/roll_calls.rs`.
