# 622. Frames still carried 0.1.0's version although the messages had changed

## How it showed
By reading both versions for [rolling upgrades](../rolling-upgrades.md). No release had it.

## Cause
Every frame names its version, which a developer had to remember to raise. Most messages changed after 0.1.0, the version stayed at 3, and no test pinned a message's bytes.
A node left at 0.1.0 would have been dropped for a malformed hello, with nothing in the log, where the documents promised a sentence.

## Fix
Frames have version 4. It covers the frame and the hello, and the cluster's level covers what follows them.

## Test
`golden_frames` in `testing/compat/tests/golden.rs` pins the head of a frame, with its version, and the bytes of every message. So no message changes unnoticed, though whoever rewrites the golden file
must still follow [the rules](../../docs/internals/compatibility.md#adding-a-message-or-a-record). `strangers_and_other_versions_are_told_apart` in `wire/tests/frames.rs` checks that another version is refused as such.
