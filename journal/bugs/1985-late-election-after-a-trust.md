# 1985. Beside a hung leader that hands over, the election after a trust is now and then late

**This bug is open.** Nothing is lost.

## How it showed
It is what the fix of [bug 1983](1983-slow-election-after-a-trust.md) leaves: one case of 160 took over 2 s, where the others take about 40 ms. It has not been traced.
The trust came about when the hung leader would next have tried to hand over.

## Test
`followers_replace_a_hung_leader_as_soon_as_the_untrusted_replica_is_trusted`, under seed 4 with the trust after 9 s. That case has a longer limit.
