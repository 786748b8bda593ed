# 852. A new disk that starts before a recovery is shut out after it

## How it showed
An independent test of the operator's commands found it in 0.2.0.
The metadata is lost, and a node starts on a new disk before the recovery. Afterwards `status` calls it down, and its chunks stay on two copies.

## Cause
Verified: the empty manager gives its new cluster id to the first node that calls (`cluster/staleness.rs`), and the recovery leaves that node out.

## Fix
`status` says that the node runs and is refused, and how to format its disk. The operator still has to do that.

Letting a disk without replicas change its cluster was rejected. The spare nodes of a sound cluster would then join empty metadata too, and no longer expose it.

## Tests
`the_status_says_why_a_node_on_another_clusters_disk_is_not_heard` in `manager/tests/repair/recoveries.rs`, and the case `operator/new-disk-joins-empty-metadata.py`.
