# 1542. A restored volume was used before any node had stored the end of its fill

## How it showed
An independent test of the operator's tools found it, and 0.2.0 has it too. A restore or a clone ends while the nodes are cut off from the manager, and the volume is attached and written.
After a recovery it could not be attached, and `status` called it 0% filled and advised deleting it.

## Cause
Nothing waited for the nodes to store the end. The same went for the answers to a creation, a growth, a change of limits and a snapshot's deletion.

## Fix
The end of a fill makes the volume unconfirmed, as a growth does. No report shows a fill, so for a volume without an owner a new manager counts only nodes that had the last version of the manager before, or have its own.
The last call of a fill is answered with 425 until a majority of chunk 0 has stored it. The other four commands wait 3 s for that, and then warn. Answering those with 425 too was tried and undone: the API documents that they return at once, and no data rests on them. Beside an owner that the metadata lacks, `status` names `volume salvage`.

## Cost
Those commands take one synced write on the nodes and one report longer. With two nodes of chunk 0 away, a restore fails and says that all is copied.
If a manager hangs within a second of any decision, attaching a released volume can wait up to 8 s.

## Tests
All three in `manager/tests/fills.rs`. Bug 1541's test covers the flag that the other commands wait for.
