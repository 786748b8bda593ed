# 1822. Two full replicas wait for the unanswered writes of a leader that gave way

**This bug is open.** It loses nothing.

## How it showed
The model's long walks found it. Walk 4,000,007,534 went through 60 terms without a leader that served. All three replicas are up and full. One alone has two unanswered writes, for which the others have no room.

## Cause
That replica wins an election, cannot seal its term, and gives way so that the others drop those writes. They vote for each other.
But a candidate's roll call finds that the third voter has entries that may have been answered, and so it does not merge without them.
Each withdraws in turn, and the first replica wins again.

## Fix
Not fixed. Room on either of the other nodes ends it.
Ignoring the entries of a voter that has given way was rejected by argument. The roll call exists because two replicas can agree on a past that is too short (C8), and a wait is better than that loss.
A fix must let that voter show that nobody else has ever stored them.

## Test
`known_issue_full_replicas_wait_for_the_unanswered_writes_of_a_leader_that_gave_way` in `model/tests/scenarios/known_issues.rs`. It then gives room, and demands every write back.
