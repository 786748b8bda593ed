# 1014. Four mistakes passed a reload's check

## How it showed
An independent test of the fix of [826](826-reload-with-a-mistake.md) found them, and 0.2.0 has them too. The first three ended the server. The fourth restarted its node empty.

## Cause and fix
| Mistake | Cause | Fix |
|---|---|---|
| An unchanged link leads to a blank device | A swapped disk was not checked | It gets the same check, and the node stays on its old disk |
| `data` is an unfinished copy | Only the label was read | The journal is replayed |
| `listen` keeps its port, at an address where that is taken | Port 0 was tried | The real port is tried, unless the server itself has it. For a wildcard the kernel's list of listeners then decides |
| `data` is misspelt | The check made and formatted the directory | A running node's new `data` must exist |

Opening the store for a trial would check more, but would record a run that never served. A wrong `advertise`, or a wrong directory that exists, cannot be told from an intended one.
The cost is a second replay of the journal, which must end within the check's 10 s, and a `mkdir` before a node is moved.

## Tests
`a_reload_does_not_move_a_node_to_a_missing_directory` and the three after it in `parvol/tests/disks/servers.rs`.
