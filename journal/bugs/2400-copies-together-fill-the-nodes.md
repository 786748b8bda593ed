# 2400. Copies that started together filled the nodes

## How it showed
Six clones of 200 MiB were started at once on three nodes of 1 GiB. Each fitted alone. Every node filled up, and none of another volume's 20 writes was answered in 20 s. No release had the limit of 80%.

Each copy took half of the spare room that the nodes had last reported, so n copies took n/2 of it.

## Fix
A copy counts those that run, and takes [a share](../room-for-copies.md) that leaves room for any that may yet start. One that has just written over a hundredth of a node's spare room ends only when the reports show that, since the others no longer count it.

## Tests
`parvol/tests/copies/room.rs`.
