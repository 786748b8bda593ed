# 181. SIGHUP killed a node, a manager or an attachment

## How it showed
A gateway that got SIGHUP, as when its terminal closes, died with its volume still owned.

## Cause
Only `mount` handled the signal.

## Fix
Every role survives it. `parvol dev` is the exception: it stops its cluster in order, or a closed terminal would leave that running unseen. Under `nohup` it goes on.

## Test
`a_hang_up_kills_no_role_and_stops_dev_in_order` in `parvol/tests/commands.rs`.
