# 486. One request could hold a slowed volume for minutes

## How it showed
An independent review found it by reading. It was never seen.

## Cause
After a disk has hung for 3 s, the scheduler takes it to do 256 KiB a second, until it has seen better. A slowed volume that wrote 32 MiB just then owed two minutes.
A pace lapses unless it is renewed, but it is renewed for as long as another volume's log suffers (C24).

## Fix
No flow owes more than a second.

## Test
`one_request_holds_a_flow_for_a_second_at_most_however_often_its_pace_is_renewed` in `node/src/schedule/flow.rs`.
