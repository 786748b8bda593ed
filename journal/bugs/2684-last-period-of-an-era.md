# 2684. A trust in an era's last period passed for a vouch

## How it showed
An independent test of the core gave 62 right trusts on 0.4.0, and then a wrong one beside a live owner. The two nodes elected, and the replica that returned with the write was overwritten in silence.
With `never_restored`, the 32nd restart beside a dead node left the chunk waiting, and `status` said to trust neither.

## Cause
What began a period is read from its number: a vouch if it is the first of an era, and otherwise a trust. But a trust could land on an era's start too.

## Fix
[Bug 2387](2387-trust-overrules-an-owner.md#the-end-of-an-era) made a trust skip that period, which ends both finds on real processes. One way in was left, and was found by reading:
a trust's first leader may come any number of elections after the word, and 16,384 of them in an era's last period led into the vouch's. Elections now skip it too, by the same function.

## Why the kind is not stored
A term comes from one of three functions: `Receipts::vouch`, `period_after` and `next_term`. Only the first can give an era's first period, so the number is a stored kind, in every record and message that has a term.
A field would have to be in the floor, in each term history, and in the messages that carry those, and would need level 4. A replica that enters a term on a peer's word would have to learn it too.

The converse does not hold: many elections after a vouch reach the next period, which then passes for a trust's. That errs to the safe side. It gets an id, and a replica that loses an entry to it keeps that for the operator.

| Beside 0.4.0, by reading | Result |
|---|---|
| Its node is trusted in the last period | It lands on the era's start, as before. Its partner of this version goes one period further, and the higher term wins. With two of 0.4.0 the bug is still there. |
| Its node follows one of this version into the next era | It becomes untrusted, as in any new era, and needs a second trust. |
| Its owner vouches | That leaps half an era, and a node of this version takes it for a leap unless it has been through 458,752 unheard terms, where 0.4.0 allowed 524,288. |
| It has stored a trust's term at an era's start | That period's leader has been elected, and the next trust is like any other. If none has, one `node trust` by hand ends the wait. |

## Other meanings of numbers
| Number | At its edge |
|---|---|
| The terms of an epoch | An owner whose terms are used up does not vouch, which only waits. |
| The eight ended runs of a disk, and the eight trusts of a term history | Each has a stored or explicit rule for what it has dropped, and a test. |
| An era above zero in a chunk's floor | It means a vouch only together with the era's first period. |
| The audit log's ring, the limits' revision and sessions' tokens | They wrap, and mean nothing by their value. |

## Test
`elections_that_use_up_an_era_do_not_enter_the_period_of_a_vouch` in `node/tests/scenarios/trust_and_owner.rs`. `so_do_seeds_whose_terms_are_at_the_end_of_an_era` plays the simulator with every chunk in the last period or the last terms of its era before each storm.
