# 171. `mount --force` stopped the owner and then failed

## How it showed
A mistyped `-o` fenced a running database, and then mounted nothing. `mount -o ro` on an owned volume was answered with advice to pass `--force`, which stops the primary.

## Cause
Before the takeover, the command checked only that its user was root, and that the tools and device files existed.

## Fix
`--force` first makes a [trial mount](../losing-a-mount.md#checking-before-a-takeover) of a scratch disk. A read-only mount is not advised to use `--force`, and is refused with it.

## Test
`a_takeover_that_cannot_succeed_leaves_the_owner_alone` in `parvol/tests/mount/start.rs` makes twelve mistakes, in options, privileges, devices and tools. Each fenced the owner before the fix.
`a_read_only_mount_of_an_owned_volume_is_not_advised_to_take_it_over` failed too.
