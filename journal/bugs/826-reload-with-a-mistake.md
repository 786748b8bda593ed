# 826. A reload with a bad setting stopped every node of a server

## How it showed
An independent test of the store found it. With `capacity = "2"` and SIGHUP, the log said "reloaded", all nodes stopped, and none started.

## Cause
Whatever depends on the disk or the machine was checked only by the new node, after the old one had stopped. The same held for `listen`, `data` and `id`.

## Fix
Before a reload stops anything, it tries each disk that would displace a running node: the address, the path, the capacity and the label. It does so on another thread, since a disk may hang.

Checking the capacity while the file is read would not do, because a device's size limits it, so a very large one is valid there. The cost is that a reload which changes a hung directory's other keys is refused after 10 s.

## Tests
`a_reload_with_a_mistake_in_any_key_stops_no_node` in `parvol/tests/disks/servers.rs`.
