# 1470. A resume loses writes in cases that its proof does not cover

**This bug is open.**

## How it showed
The [review of the proofs](../review-of-proofs.md) found that C8 excused more than [section 1](../impossible.md#1-a-resume-that-looks-like-a-pause) proves. A node is resumed unnoticed, the only holder of the last writes is lost, and one of these holds too:

1. The owner outlived the resume, or left cleanly before it. It knew of the writes, and its successor is not told.
2. The holder was replaced, so a manager has acted meanwhile.
3. The hypervisor signals the resume with a generation counter, which parvol does not read.

## What is left to try
None of it has been tried. An owner could leave its count of commands for each chunk with the manager, and a node could take a new generation for a restart.

## Test
`known_issue_the_next_owner_is_not_told_what_the_last_was_promised` in `node/tests/scenarios/roll_calls.rs`, for case 1.
