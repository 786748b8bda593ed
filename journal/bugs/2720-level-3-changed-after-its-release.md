# 2720. Messages of level 3 changed after 0.4.0 was released

## Who found it
A review of all that had changed since 8b827557, once that commit counted as the release.

## How it showed
It never shipped. A node of this tree and one of 0.4.0 could not read each other's echoes or positions, so a rolling upgrade would have stopped every chunk.

## Cause
The work that took pledges out took level 3 for unreleased. It dropped three fields and two variants, added `doubt` to `KeptPosition`, and stored notes of NBD clients at level 3.
`make golden` rewrote the pinned bytes with it, and the only test with two versions began at 0.3.0, on one machine, where no write needs a witness.

## The fix
| Change | Now |
|---|---|
| The invitation in an announcement, and two flags of an owner's echo | `Unused` fields. No leader invites a pledge, and no owner gives one |
| `Pledged` | Read as a plain command. The pledge is for an earlier term, since only a leader of 0.4.0 invites one |
| `AppendPledged`, and `holds_only_announced` | A follower does what 0.4.0's did: `group/pledged_entries.rs` |
| `doubt` | A message of its own, from level 4. At level 3 peers seem in no doubt, as in 0.4.0, so bug 2561 is fixed only by the raise |
| `Op::Note` | From level 4 |
| A list of clients without a `version` line | Merged with the gateway's own file. It was taken for older than any |
| `--redo-format` | Accepted, with no effect |
| The images of 0.4.0 | Written again by 8b827557. They had come from the changed tree, and held notes |

A design that lost: have a follower only echo a pledged entry, and wait for its repeat. That deletes 50 lines, but once two of a chunk's nodes are upgraded and the third leads, every write would wait for a timeout.

Until a chunk's leader or its owner is upgraded, the two still pledge, with the fork that [this allows](../pledges.md#why-they-were-removed).

## Tests
- `golden/last-release.txt` has 0.4.0's bytes of every variant, and `make golden` does not touch it.
- `postgresql_commits_all_through_a_rolling_upgrade_from_the_last_release` now starts from 0.4.0, with a machine for each node, in the safe mode.
- `model/tests/scenarios/pledged_entries.rs`, and `a_copy_without_a_version_is_not_taken_for_outdated`.
