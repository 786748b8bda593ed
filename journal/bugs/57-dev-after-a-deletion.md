# 57. `parvol dev --attach` failed for good once its volume had been deleted

## How it showed
After `parvol volume delete` of the volume that `make run` had made, every later `make run` on that directory exited with "send a new token".

## Cause
Since the fix of [bug 7](07-late-requests.md), the token of a deleted volume is never accepted again. `parvol dev` always sent 0.

## Fix
It draws a random token, as every other caller does.

## Test
`dev_makes_its_volume_again_after_that_was_deleted` in `parvol/tests/commands.rs`. Without the fix, `parvol dev` exits.
