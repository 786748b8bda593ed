# 1525. A vouched replica gave up a command that only its leader held, and four seeds stall

**This bug is open.** None of this is traced, and it has no test in `make test`. It may have come with recent fixes.

The simulator failed 6 of 400 new seeds, just after the fix of [bug 1524](1524-older-recovery-hears-nobody.md). `parvol-sim replay SEED` shows each.

| Seed | Failure |
|---|---|
| 2518648000165 | C1. Space is short, and just after a vouch a leader cuts a resync short. The follower gives up a command that only the leader holds, so one more lost disk would lose it. The fixes of bugs 1307 and 1310 both cut more resyncs short. |
| 2518648000060 | An acknowledged write reads as zeroes. A later trim covered it and was split, so this is probably [bug 1581](1581-split-trim-lands-in-part.md). |
| 2518648000140, 2518648000199 | A drain never ends. |
| 2518648000175 | A chunk never has three trusted voters again. |
| 2518648000295 | Requests wait beside one broken node. |
