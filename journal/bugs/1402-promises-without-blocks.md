# 1402. A node promised room that its file did not have

## How it showed
In the simulator's seeds of [76](76-two-full-followers.md), and in three scenarios that a developer wrote for it. Something else fills a node's file system while its store is small, and another node dies.
Reads then wait until room is made. Nothing is lost.

## Cause
Credit and standby room counted space that the file had yet to grow into. Once its file system had refused it, a store under 576 MiB also gave its standby room to writes.

## Fix
The file allocates the standby room from the start, and keeps it when its file system fills. Such a store gives credit, and shares of its spare room, only from blocks that it has, and grows ahead of them.
[standby-room.md](../standby-room.md#real-blocks) has what failed, and the cost.

## Tests
In `node/tests/scenarios/standby.rs`: `a_node_dies_just_as_something_else_fills_the_file_system_of_another`, and the two that begin `a_small_file`.
All three failed before. With only the standby room allocated, one still failed.
