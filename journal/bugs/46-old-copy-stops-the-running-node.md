# 46. An old copy that started while no manager answered stopped the running node

## How it showed
A store is copied to another machine and address after a crash, and runs there. The old machine reboots and starts its copy while no manager
answers. The running node exited, and its chunks had two replicas until a manager was back.

## Cause
To the old copy this is a start after a power cut, which must work without a manager (C12). Its peers took the trust id that they heard
last for the latest.

## Fix
A hello names the caller's address. A peer hangs up on a caller that has missed the disk's latest run and is not at the address which the managers
gave. It could not have answered that caller anyway. The old copy runs unheard until a manager refuses it.

## Test
`an_old_copy_that_starts_at_its_old_address_without_a_manager_does_not_stop_the_node` (`parvol/tests/disks/copies.rs`). Without the fix, the running node exits.

## What did not work
Hanging up on every unknown trust id from another address was rejected on paper. A peer that has yet to be told of a move would then not learn of
the later copy, and could not refuse the earlier one.
