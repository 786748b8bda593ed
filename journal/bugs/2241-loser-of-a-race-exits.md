# 2241. A standby that had lost a race exited at the winner's clean stop

## How it showed
An independent test had two standbys try for a dead owner's volume, and later stopped the winner. The loser exited with its old error. Under systemd it would have been started again, and would have mounted the free volume.

## Cause
A standby exits if its failed mount has released the volume, since nobody else would start the database. It took the epoch after the one that it had seen for its own, and that was the winner's.

## Fix
Only the first look after the failure counts. A mount that releases its volume does so before it ends.

## Test
`the_loser_of_a_race_outlasts_the_winners_clean_stop` in `parvol/src/mount/standby/decision.rs`.
