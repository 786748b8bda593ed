# 69. A forgotten takeover could fence a later owner

## How it showed
An independent review found it by reading. `attach --force` on a machine that is cut off from the managers waits. The operator takes the
volume over elsewhere. Days later the cut ends, and the first command fences the running database.

## Cause
Since the fix of [bug 41a](41a-documented-steps-of-the-mount.md), every attachment waited for a manager for ever. One that has reached no manager
cannot name the owner that it means to replace.

## Fix
A takeover gives up when no manager has answered it for a minute. Within that minute, the later of two to reach the manager still wins.
An attachment without `--force` fences nobody, and waits as before.

## Test
`a_takeover_gives_up_when_no_manager_answers` in `gateway/src/ownership.rs`, with a shorter patience. Without the fix, it waits until it is stopped.
