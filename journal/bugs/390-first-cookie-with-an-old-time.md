# 390. A first cookie with an old time hid a slow clock, so the owner could not vouch

## How it showed
As a stall in 2 of about 2,000 seeds, 40000530 and 40001590 at 93d9048. In both, clocks drift by up to 40%. One node was dead. A second restarted and was vouched for, and later was
cut off or paused for seconds. When it returned, no vouch came. It was in no release.

## Cause
A holder measures the issuer's pace from the first [cookie](../evidence-of-a-restore.md) that it takes ([bug 285](285-slow-clock-taken-for-a-restore.md)), and assumes that this one has just left.
But an issuer repeats a cookie until it is shown, and each copy bore the time of the first. In seed 40000530 the restarted node took, at 23.4 s, a cookie that the manager had stamped at 19.2 s.
The manager's clock thus seemed faster than it was. After a cut of 10 s it seemed to have lost 3.7 s, which ends every session. No chunk can be armed again while it waits for a vouch.

## Fix
Each copy bears the time at which it leaves. The time of issue goes into the nonce, so it still tells the cookies of two lives apart. No rule of detection is relaxed.

A first cookie that spends over 50 ms on its way still makes the pace seem higher, by that delay over the length of the acquaintance. The pace is never taken as higher than the holder's own, so this can
cost a vouch only where a clock runs slow. An exact bound exists, since a second cookie leaves only after the first was taken. It was not chosen, because it would see less of a restore in the first seconds.

## Test
`a_first_cookie_that_was_lost_for_a_while_hides_no_slow_pace` in `types/src/set_back/tests.rs`.
