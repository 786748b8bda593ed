# 440: A salvage gave up when a replica moved

**How it showed.** The recipe for two lost disks failed once with "node 5 no longer serves its replica; repeat the command to go on", printed twice. The recipe had not stopped node 5.

**Cause.** A salvage chooses each chunk's source when it begins. But it runs just after disks were lost, when repair and balancing are moving the chunks that still have a majority,
and a move destroys the old replica. The nodes' logs of that run were not kept, so this cause is inferred. Draining the source gives the same error. Nothing was lost.

**Fix.** After a failure the salvage surveys again. It resumes only if every chunk has the same version as before ([bug 405](405-salvage-reads-a-replica-that-has-changed.md)), so it never
falls back on older data by itself. The sentence was doubled because an error both printed its cause and named it as its source.

**Test.** `a_salvage_follows_a_replica_that_is_moved` in `parvol/tests/copies/salvage.rs`.
