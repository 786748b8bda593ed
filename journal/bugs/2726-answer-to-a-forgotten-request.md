# 2726. A resumed gateway took the answer to a forgotten request for its own

## Who found it
An independent test with a QEMU guest that was really resumed, on a tap device, so that the nodes' ends of its connections outlived it.

## How it showed
The first life sent a request, and ended before the answer came. The second sent another of the same length. A read of one file gave another's bytes, in 7 of 14 resumes, and a write that was never stored succeeded, in 3 of 26.

## Cause
The second request had the first's TCP sequence numbers. The node's kernel dropped it as a repeat, and sent the old answer again. Only the tag tied an answer to its call, and that was a counter, which is in the image.
The simulator closes a resumed machine's connections or leaves them dead, so it never replays bytes.

## The fix
A tag is 28 bits of that counter, and 24 of the nonce of the step in which the call first leaves (`router/tags.rs`). An answer with another tag is ignored, and the call is sent again. A forgotten command then shows, and stops the gateway.
Nodes only repeat a tag, so this works at once with those of 0.4.0. Readers, and the manager's own attachments, now have a source of nonces too.

It costs 5 bytes in each request and answer, and one `getrandom` in a step that only reads. That was not timed. One such resume in 16 million still passes.

A design that lost: have answers repeat the range or the fingerprint. That needs level 4, and an earlier read of the same range would still pass.

Not covered: answers to probes, to `Identify` and to `volume verify`, and the managers' HTTP answers other than those of an owner's session.

## Test
`client/tests/volume/resumes.rs`.
