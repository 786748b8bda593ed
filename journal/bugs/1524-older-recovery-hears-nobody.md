# 1524. The older program's `manager recover` said that no node had reported

## How it showed
The rolling upgrade from 0.2.0 in `make test`, which expects it to say that the cluster has been upgraded. It was never released, and changed nothing.

## Cause
At level 2 a node reports how far its journal has got, and 0.2.0 cannot read such a heartbeat.

## Fix
A node repeats a heartbeat that is called garbled without that part. That alone did not do, so inventories always leave it out. It costs nothing.

## Test
`postgresql_commits_all_through_a_rolling_upgrade_from_the_last_release`.
