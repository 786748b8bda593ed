# 1521. Pages of the manual disagreed

An independent listing of the promises of 0.2.0 found fifteen contradictions. Each was settled from the code. No test reads prose, so none shows them.

| Subject | What holds |
|---|---|
| One failure and the operator | It never needs `node trust`. A dead gateway's volume must still be attached again. |
| A hung disk | Its replicas are rebuilt unaided. Its node must be stopped only to change the disk. |
| When an owner vouches | It needs the same manager throughout. The stronger promise is [open bug 982](982-no-vouch-after-a-pause-or-a-new-manager.md). |
| Two restored machines | They lose nothing if the third answers. More is [impossible](../impossible.md). |
| Who can read a live volume | Any reader. |
| A wait for a volume's limit | It is no stall. |
| Managers' credentials | The deployment issues them with `--host`. |
| The order of stopping | Only the mounts must go first. |
| Late requests | They are safe with their ids, which the examples send. A request without them cannot be told from a new one. |
| Other chunks during a stall | With `fuse` one stalled trim holds them up, in the kernel's loop driver. C7 says so. |
| Slow links, and a test for each bug | Both pages were rewritten with the known issues. |
| The size of a store's file | About three times the most data that it has held. |
| Skipping a release | A cluster that is shut down may, by C19. |
| A purge | It keeps every file in `/etc/parvol`. |
| Cells | A repair takes a node of another cell if it must. |

A test of mounts also missed what a container needs, what to do after an interrupted format, and what a stop does with no manager. The page on databases has them.
