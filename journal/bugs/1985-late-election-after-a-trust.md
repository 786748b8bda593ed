# 1985. Beside a hung leader that hands over, the election after a trust was now and then late

## How it showed
It is what the fix of [bug 1983](1983-slow-election-after-a-trust.md) left: one case of 160 took over 2 s, where the others take about 40 ms.

## Cause
The hung node backed both followers, which stood in the same millisecond and split the vote. One of them had stood several times before the trust, and each time the hung node's vote had not come.
That had doubled its wait for votes to 3 s, and a candidate answers no poll. The handover had nothing to do with it.

## Fix
A trust makes a replica forget those candidacies, as a vouch already did.

## Test
`followers_replace_a_hung_leader_as_soon_as_the_untrusted_replica_is_trusted`, under seed 4 with the trust after 9 s.
