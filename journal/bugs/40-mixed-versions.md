# 40. Mixed versions did harm before they refused

## How it showed
`attach --force` at a manager of another version took the epoch, failed to read the answer, and left the running owner
fenced. Sound metadata of another version was called damaged, with the advice to recover it. operate.md offered a rolling upgrade.

## Cause
The API had no version. The metadata's format byte had not been raised with its records, and a wrong one counted as damage.

## Fix
Every request and answer has a `parvol-version` header. A manager refuses another version, and earlier callers, which it
knows by their user agent. Since an earlier manager checks nothing, a caller sends no change to an address until that has answered
a read as this version. The metadata's checksum now covers the format byte, so another version is told from damage, and both
`manager run` and `manager recover` refuse it. The wire already had a version, and a node now logs a mismatch. operate.md says that there is no upgrade.
An earlier manager still calls this version's metadata damaged, but its recovery hears no node and changes nothing.

## Test
`no_change_is_sent_to_a_manager_of_another_version` and `a_caller_of_another_version_changes_nothing` (`manager/tests/stores.rs`),
and `metadata_of_another_version_is_refused_and_not_recovered_over` (`parvol/tests/metadata.rs`). Without the checks the
requests were sent, the volume was deleted, and the recovery replaced the metadata.
