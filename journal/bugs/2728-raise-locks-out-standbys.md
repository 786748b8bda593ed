# 2728. A raise of the level locked out every standby

## Who found it
An independent test of upgrades. An earlier one had seen it with the patched next version.

## How it showed
After the manual's upgrade, the managers refused both standbys of a volume. When the owner died, nobody took over.

## Cause
A standby ignores a reload, and runs its mounts from its own program. It was not counted among the cluster's members.

## The fix
The manager takes each standby's version from the header of its reports, so this works for those of 0.4.0. One that is behind holds up `cluster upgrade`, and the manual says how to restart them in turn.
They are listed as gateways, since a command of 0.4.0 could not read a new role.

It costs one planned move of each database at each upgrade. A standby that replaced itself at a reload would save that, from the next upgrade on.

## Test
`an_older_standby_holds_up_the_raise`.
