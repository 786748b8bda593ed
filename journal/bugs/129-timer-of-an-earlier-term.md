# 129. The timer of one term ended the election of the next

## How it showed
`make scale` on 30 nodes counted 10 to 36 needless elections for 4,000 new chunks on an idle machine, against 0 to 3 at 161ab0e. In the nodes' logs, a replica
timed out within a millisecond of standing or voting. No answer was wrong, but each such election delays a chunk's requests, and a busy node has more of them.

## Cause
A node handles its messages first and its timers afterwards. If a message began a new term, a timer that had run out in the old term was applied to the new one.
A candidate then gave up before it had asked for votes, and a voter stood against the candidate for which it had just voted.
161ab0e has the same mistake. Why it showed less often there is not known.

## Fix
A timer counts only in the term in which it was set. Three runs of `make scale` on 30 nodes then counted no needless election.
One run on 150 nodes still counted 58 for 20,000 chunks, and those were not traced.

## Test
`a_candidate_that_is_paused_briefly_at_any_moment_wins_its_first_term` in `node/tests/scenarios/main.rs`.
