# 2240. An owner that reaches only the managers stalls readers and repair

## How it showed
In the safe mode, a database's host lost its way to the nodes and kept the managers. One node died. The chunks that it had led elected nobody, so readers and repair waited for as long as the cut lasted. 0.3.0 went on.

## Cause
Beside a lost voter, a decision needs the owner as a witness, or a manager that says that it is gone. This owner was neither.

## Fix
The manager already tells an owner which chunks want it. If that has reached no majority of such a chunk for 4 s, it hands the chunk over and says so. For the next 2 s the manager stands in, with that watermark.
That is as safe as for an owner that is gone, which may merely be cut off too, and which has handed nothing on.

The first run then had `status` advise `--accept-loss` for a sound chunk: one question was older than the move that had just raised the watermark. A replica must now fall short for 1 s.

## Test
`testing/cases/operator/owner-reaches-no-node.py`, and `manager/tests/owners.rs`.
