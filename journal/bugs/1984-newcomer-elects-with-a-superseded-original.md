# 1984. A newcomer can form a majority with the original of a copied disk

**This bug is open.** It has been seen only in the model, and loses acknowledged writes there.

## How it showed
The model's `walk 5000005876`, at 74be4cd0. A copy of voter 0's disk is readmitted while the original runs on, and acknowledges writes with voter 2. A move then adds a voter that has never met the copy.
The original is still trusted, reaches only that newcomer, and elects it without those writes.

## Cause
Every voter stores the copy's trust id before it votes, but a later voter is not told which copies are superseded. [Positions](../positions-of-disks.md) do not help, since the newcomer has none of the copy either.
On real nodes the original would have to keep a peer throughout, reach no manager, and be reached by the newcomer at the address which the managers give for that node. That has not been tried.

## What is left to try
Promote a learner only once it has stored each voter's present trust id, or have the leader pass those on.
