# 1524. The older program's `manager recover` said that no node had reported

## How it showed
The rolling upgrade from 0.2.0 in `make test`, which expects it to say that the cluster has been upgraded. It was never released, and changed nothing.

## Cause
At level 2 a node reports how far its journal has got, and 0.2.0 cannot read such a heartbeat.

## Fix
If a manager refuses a report, and its version header shows that it lacks level 2, the report is sent again without that part (`post_report` in `api/src/remote.rs`). It costs nothing.

The first fix matched the text of the refusal. It needed a second rule for inventories, and missed a node's first heartbeat.

## Tests
`postgresql_commits_all_through_a_rolling_upgrade_from_the_last_release`, and `only_a_manager_of_level_1_is_sent_a_report_again_without_the_journals_span` in `manager/tests/other_managers/mod.rs`.
