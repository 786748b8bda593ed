# 1522. A candidate waited up to 40 s for entries that nobody would send again

## How it showed
An independent test that recorded clients' requests found it. It was never released. The leader dies, and the candidate needs entries from its voter.
- One of the voter's connections is reset, while another volume's writes keep a second one busy. The chunk had no leader for 41 s, in 3 runs of 4.
- Or packets are lost for 20 ms, so an entry overtakes the roll call's answer and is dropped. That cost 6 to 12 s.

## Cause
A voter sent its entries once. Only the timeout made up for a loss, and the fix of [bug 844](844-merge-never-ends.md) puts that off while bytes arrive. [Bug 1274](1274-election-awaits-a-reset-connection.md) was one case of this.

## Fix
Whoever learns of a loss has the entries sent again. A candidate fetches what a vote names after a disconnection, or once the roll call lets it accept them. A voter repeats them after its first disconnection.
The candidate's half was built first. It ended the second case, and left the first at 41 s, since only the sender hears of that reset.

## Cost
A reset during an election can send the entries three times. A second reset that only the voter notices still waits for the timeout.

## Tests
`an_entry_that_overtakes_the_roll_call_is_fetched_again` and the next test in `model/tests/scenarios/roll_calls.rs`.
