# 2763. Under a manager of 0.4.0, a standby stayed out after a rename was undone

## How it showed
An independent check of the fixes of names renamed a standby's volume and renamed it back, under a manager of 0.4.0. The standby never reported again. No release had this.

## Cause
That manager refuses a report with an obstacle, and only the answer to a report ended the obstacle.

## Fix
When such a report is refused, the standby asks which volumes have its names, and drops the obstacle if they are its own. Reporting without the obstacle lost, since the manager would count on a standby that takes nothing.

## Test
`a_standby_waits_again_under_an_older_manager_once_a_rename_is_undone` in `parvol/tests/mount/upgrade.rs`.
