# Tests changed for the safe and the waived mode

| Test | Change | Reason |
|---|---|---|
| Scenario `deposed-leader` of `parvol-faults` | Plays its story as before, and then again with the leader and its gateway paused until the takeover has ended. The fenced owner then reads pages that the new one has written. | It passed with the round of a read removed, since a leader that runs stops serving within a second of the cut. It now fails with `C6: a fenced owner's request took effect`. |
| Every scenario and round of `parvol-faults` | Each host has a boot id of its own, and each job runs in both modes. Seeds, loads and limits are the same. `figures` measures the safe mode unless it is told otherwise. | With one boot id, every chunk would be waived. |
| `parvol-databases faults` | Runs once in each mode. Each node is first restarted with a boot id of its own. | The same. |
| The node's scenarios | Run a second time with `SCENARIO_MODE=waived`. Those that take images of memory, and `it_is_waited_for_again_once_it_has_returned`, stay in the safe mode in both runs. | They are about resumes without a signal, and the wait for every voter. `signalled_resumes.rs` has their counterparts. |
| `parvol-sim soak` | Half of the new seeds are waived ones. Seeds below 4,000,000,000,000 draw what they did. | A waived machine is resumed at any moment, and not only once a peer can notice. |
