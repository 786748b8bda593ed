# 2727. A raise of the level cut off every running mount's own process

## Who found it
An independent test of upgrades, which raised the level beside a mount that 0.4.0 had started.

## How it showed
After the manual's upgrade, a takeover from a plain mount was refused for good, since that mount "does not answer". With its gateway paused and `--host-is-off`, the old host stayed mounted and read old data. Health was ok.

## Cause
A reload replaces only the gateway. The mount's own process also calls the managers and the nodes, with its own version, and both refused every caller below the level. The tests of upgrades only reloaded that mount, and then killed it.

## The fix
Those few calls are served to any program that has a level in common with the server: six of the managers', and `Extents` at the nodes. None gives an epoch or changes a block, so an older gateway is refused as before.

A wrong guess: that its hello would name its own levels. It raises its lowest to that of the layout, and so says "levels 4 to 3".

A design that lost: let the raise wait for every mount to be restarted. That is an outage of each database, against C20.

What is left: an older mount whose gateway ends in the middle of an attachment cannot release the volume, since that takes an epoch. It says so, and the next attach needs `--force`.
A release that drops level 3 must let its raise wait for such mounts.

## Tests
`an_older_mount_still_gives_way_to_a_takeover` and `an_older_mount_still_learns_of_a_takeover_from_the_nodes`.
