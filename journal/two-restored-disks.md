# Two disks that forget at once

## The problem
The model and the simulator let only one disk of a chunk forget before it was readmitted. [Bug 2562](bugs/2562-new-manager-forgets-positions.md) and its neighbours lay just beyond that, and only scenarios that are spelt out by hand guarded their fixes.

## What was chosen
One new seed in seven ends with two restores (`sim/src/two_restores.rs`), unless its disks are small or damaged. The seed decides whether the third voter is away, what the two forget beside writes, whether the first has begun to catch up,
whether the manager restarts, and in which order all return. Takeovers and readers go on throughout, and every answer is checked. The run must end whole, or with `status` naming the older copies.

The backups are older than the 2 s of C9, and a manager returns first if there are readers, since C9 promises no more.

The model was left as it is. What stops two old disks is the positions that nodes and managers keep, and the model has neither. It would lose writes in nearly every such walk, or would test a second copy of those rules.

## What it found
Nothing. In 408 seeds of both modes, 320 waited for the operator and 88 caught up. 669 seeds of an earlier form, in which both disks always went back together, passed too.
With the fault `IgnorePositions` some fixed seed must find a wrong answer. The first 14 did so only until the next change of timing, so both tests now draw 80 in each mode, of which 7 find one.

A run that waits for the operator ends there, so what follows `--accept-loss` is not played. Nor are an empty disk beside an old one, and old metadata beside both.

## An older lead
A test of a forgotten trust once [ended with different replicas](changed-tests-0.4/seeds-and-levels.md) at level 1, under one seed. That level is gone, and it gave trusts no ids ([bug 1126](bugs/1126-mistaken-trust-goes-unreported.md)), which is the likely cause.
At level 4 the same scenario and its neighbour in `mistaken_trust.rs` end with equal replicas, and a reported loss, under each of 200 seeds.
