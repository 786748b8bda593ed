# A server with many disks

## The problem
A node was one process and one disk. A server of eight disks needed eight files, credentials and units, and the shipped unit allowed one.
It should need one of each, and a failed disk should still cost only its own replicas.

## The choice: a node for each disk
Each disk has its own node id, port, store, thread and connections. No stored format changes, and the simulator and the model check go on covering
the code that ships. The main thread starts and stops the others, and never touches a disk, since even `stat` can hang on one.

## What sharing a process changes
| Problem | Choice | Rejected |
|---|---|---|
| A panic aborted the process. One that a store provokes at each start would keep all eight disks down | Panics unwind. The hook aborts unless the thread is a disk's. No destructor writes to a store, so unwinding equals a crash. The disk is restarted, unless it also crashed in the last minute | Parking the thread in the hook keeps its port and its lock. A child process for each disk isolates best, but is the eight processes again |
| A hung disk never lets its thread end | The thread closes its sockets before it waits for the disk. After 10 s the server goes on without it, and it may not report again | Letting it send its last heartbeat when the disk wakes: that comes from the node's own address, so the manager would take the old disk for a new one |
| Stopping was a message in a bounded queue | It is a flag, and metrics use `try_send` with a deadline | A stuck loop would have blocked the main thread |
| A reload for one disk would reopen another that had failed a sync | The process remembers failed stores, also without `--retired-dir` | |
| An idle disk can be swapped without any write failing | A reload compares the device or inode behind `data` with the open one, on a thread of its own | Comparing only the configuration |
| Two disks of one process are restored together | A pong names its process, and never proves continuity within it. Reports name it too, so placement keeps a chunk's replicas in distinct processes even with `allow_shared_hosts` | The host's name alone: peers on one host do count until a node has met two other hosts |
| A reload could give two disks different hosts | Only the disks and the credential are reloaded | Restarting every disk on a changed key, which makes a reload an outage |
| A certificate names several nodes | The caller says in the TLS preamble which it is, and that is checked once | A set of ids in `Principal`, which is copied for each frame |
| `node format --force` meant "the disk" | With several disks it needs ids | |
