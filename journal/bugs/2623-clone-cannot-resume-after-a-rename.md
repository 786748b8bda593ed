# 2623. A clone could not resume once its source was renamed

## How it showed
In an independent test of the CSI driver, a snapshot was being restored, its claim was deleted, and the controller restarted. The driver had renamed the source to `NAME.deleted`, and the new claim stayed Pending for good.

## Cause
A fill resumed only under the same description of its source, which has the volume's name.

## Fix
A fill has always had a digest of its source's ids. The manager now shows that, and a command with the same digest goes on under the fill's own description. Nothing new is stored.
Only the description had kept `clone --encrypt` from resuming a clone with the source's data key, so that now has a digest of its own. One that 0.4.0 began starts again from its first byte.
For the same reason the manager does not compare the digests itself: a command of 0.4.0 sends the same for both kinds of clone.

The driver also deletes a half-filled volume whose snapshot has gone, which it used to leave behind.

## Test
`a_clone_resumes_after_its_source_is_renamed_unless_it_is_to_get_another_data_key` in `parvol/tests/copies/fills.rs`, and the trial `orphaned_restore` in `testing/kubernetes`.
`a_half_filled_volume_cannot_be_attached_and_its_fill_resumes` had stood for another source by another description with the same digest. It now gives that source another digest too.
