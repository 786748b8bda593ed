# The test of bug 550

`a_log_does_not_wait_for_reads_of_the_backlog_of_a_follower_that_has_failed` failed on a30a5ea7: the log waited 151 ms, and 143 are allowed. It failed in 3 of 24 seeds there, and in 3 of 72 on 085a9b93.

That append was already 80 ms old when the follower failed. With no fault at all it waited the same 151 ms, and so it did beside a killed follower, for which nothing was read meanwhile.
So the test charged the fault with a wait that was not its own. The first guess was the leader's sending before it writes, but reverting that changed nothing.

The fault now comes at the first tick of 10 ms at which the log has no append in flight. The limit, the load, the faults and the seed are unchanged. It passes in all 24 seeds.
With the fix of bug 550 taken out, it fails: 192 ms for 80 entries.

An independent reading found the old test wrong, and the new one as strict for this bug. It is looser in one respect: only its sibling, which allows 200 ms, now covers an append that is in flight at the fault.
Why a log can wait that long with no fault has not been traced, and such a wait could still fail this test.
