# 530. A manager was deposed while it loaded a large cluster

## How it showed
With 400,000 chunks on a busy machine, a standby took the seat and lost it to the other standby, which loaded everything again.

## Cause
A manager answered challenges only once it had loaded the metadata. That took 3 s, and a standby waits 1.25 s.

## Fix
It answers them while it loads. A load that fails still ends the answers, so another manager then takes over.

## Test
`a_manager_is_not_deposed_while_it_loads_the_metadata` in `manager/tests/traffic`. Without the fix, two managers deposed each other for the whole minute in one run, and neither served. In another, one served after 11 s.
