# 43d. Three smaller faults of the control plane

## How it showed
1. One flipped bit in a crashed manager's file made it fall back one commit without a word.
2. A node of another cluster took the clean-shutdown mark of this cluster's node with the same id, which then started as a suspect.
3. With managers given by name and a name server that did not answer, a node took 30 s to start.

## Cause
1. redb chooses between its last two commits by a bit that has no checksum.
2. The request for a mark named only the node.
3. The look-up had no timeout.

## Fix
1. Every change is followed by an empty commit, so both hold it. A change to the embedded file now costs four syncs and not two. etcd is not affected.
2. The request names the disk. A mark from the wrong disk is refused in those words.
3. The look-up of a name has the call's timeout.

## Test
1. `no_flipped_bit_in_the_file_changes_what_is_read` (`manager/tests/stores.rs`) now flips every bit of that byte, and read the older value.
2. `a_mark_is_given_only_to_the_disk_that_left_it` (the same file) was given the mark.
3. `a_name_server_that_does_not_answer_holds_up_a_call_no_longer_than_a_manager_would` (`parvol/tests/commands.rs`) waited for the resolver to give up.
