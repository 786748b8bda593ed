# 94. A store never learns that its file system has room again

## How it showed
Seed 228920005112 of the simulator. A node's file system was full for a while, and its replicas were rebuilt elsewhere. It then had ample space,
but went on reporting a capacity of 4 MiB, and a drain that had no other place never began.

## Cause
A store whose file could not grow reports the file's size as its capacity. It tried again only when it was short of room inside the file, and the
manager gives a node no replica that would make it so. Only a restart ended that.

## Fix
Such a store grows by one segment once its file system has room to spare (`store/src/space/growth.rs`). It looks at most once a second.

## Test
`a_node_regains_its_capacity_when_its_file_system_has_room_again` in `sim/tests/scenarios/`. Without the fix, the capacity stayed low.
