# 1321. A reload could still end a server, or start a node empty

## How it showed
An independent test of the store made five finds. All but the second are in 0.2.0 too.

| Find | Cause | Fix |
|---|---|---|
| A node whose directory had been renamed was restarted empty | An unchanged `data` did not have to exist | It must, once the running node has seen it |
| A second reload during the check of a slow disk ended the server | Its check held the store's lock while the node started | One check at a time for each disk |
| A read-only device ended the server | The check only read | It shares the check of `node format` |
| So did a sparse copy that did not fit | The same | It allocates the copy's space |
| A link that changed while its node opened was never followed | The node looked up the path again after opening it | It asks the open file |

## The rule
Checks had missed something three times (826, 1014 and here), and a disk can fail just after one. So a reload never ends the server: a node that it starts, and that fails before it serves, stays down until the next reload.

## Cost
A service manager does not restart such a server, even if it has no other node. To empty a running node, its directory must be made again before the reload.

## Tests
Six in `parvol/tests/disks/servers.rs`, marked with this number.
