# 2040. In the waived mode, a flood of urgent writes got more than its share

It lost nothing, and starved nobody.

## How it showed
Two volumes write to the same slow disks: one 8 KiB at a time with 1,024 in flight, all marked as urgent, and the other 12 KiB with 128. [C24](../../docs/guarantees.md#c24-volumes-share-fairly) promises equal shares, and the test allows 1.5 to 1.
Under seeds 1 to 4 at 8d4d0f7d, the first got 1.7 to 1.8 times the other's share in the waived mode. In the safe mode it got 1.4 to 1.48, and [a shorter wait for witnesses](../wait-for-witnesses.md) made that 1.51.

## Cause
An urgent write may start without its volume's turn, which leaves a debt. Rounds wait only for a tenant that was refused in the last step and has not been admitted since.
When a batch ends and its window opens, the other volume uses up the requests that have arrived, and for a moment waits for nothing. Rounds then passed freely, and wiped the debt out.
So each volume simply filled its window, and the urgent one, which the store serves first, filled it more often.

## Fix
A tenant whose window has been full counts as waiting for 5 ms more. The disk has work for longer than that, so it does not go idle. Under seeds 1 to 8 the shares are 1.13 to 1.25 to 1, in both modes.

| Tried first | The shares, waived |
|---|---|
| At most a quantum without a turn in each round | 1.5 to 1.65, since the rounds still passed |
| A tenant still waits in the step that admits it | 1.7 to 1.8 |
| It waits for 1 ms after any refusal | 1.13 to 1.24, but up to 1.48 in the safe mode. It would also hold others up on a disk that is not full |

## Test
`urgent_writes_gain_nothing_in_the_waived_mode` in `node/tests/scenarios/sharing.rs`, which was the expected failure, with the same load and limit.
