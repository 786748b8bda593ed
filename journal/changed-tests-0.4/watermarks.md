# Tests that changed with watermarks

| Test | Change | Why, and what replaces it |
|---|---|---|
| `known_issue_the_next_owner_is_not_told_what_the_last_was_promised` in `node/tests/scenarios/roll_calls.rs` | deleted | Its owner was dropped without a handover, which is the run that no fix can cover, and it never started the holder again. `scenarios/watermarks.rs` has the same loss after a handover. It demands no answer for 20 s, and the right one once the holder is back. |
| `testing/cases/protocol/new-volume-beside-dead-node.py` | A timer lifts its firewall 3 s into `volume create` | The command used to return after 3 s with a warning, which lifted it. It now waits for the node that the firewall silences (bug 1961). The fault lasts as long as before. |
