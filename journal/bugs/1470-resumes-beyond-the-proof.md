# 1470. A resume loses writes in cases that its proof does not cover

## How it showed
The [review of the proofs](../review-of-proofs.md) found that C8 excused more than [section 1](../impossible.md#1-a-resume-that-looks-like-a-pause) proves. A node is resumed unnoticed, the only holder of the last writes is lost, and one of these holds too:

1. The owner outlived the resume, or left cleanly before it. It knew of the writes, and its successor is not told.
2. The holder was replaced, so a manager has acted meanwhile.
3. The hypervisor signals the resume with a generation counter, which parvol did not read. [It now does](../waiver.md); see `node/tests/scenarios/signalled_resumes.rs` and `parvol/tests/guest/resumes.rs`. The line that tells of a new VM generation id can come late, so it narrows this case and only VMClock closes it.

## Fix
Cases 1 and 2: [watermarks](../watermarks.md). Case 3: a node takes a hypervisor's signal for a restart.

## Tests
`node/tests/scenarios/watermarks.rs`, `model/tests/scenarios/watermarks.rs` and `parvol/tests/handovers.rs`.
