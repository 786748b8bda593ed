# 1502. The sentinel's death granted the opens that waited for the lease

## How it showed
An independent test killed the sentinel of a mount that was cut off and taken over. A reader that waited in `open` got old data.

## Cause
The kernel grants all waiting opens at the last close of a fanotify group, and only the sentinel held that.

## Fix
The sentinel leaves the group as an unread message in a socket that the mount holds too. Its successor takes it out when the lease is renewed.

| Rejected by reasoning | Why |
|---|---|
| The mount keeps a plain copy | While it is paused, a renewal could not open the gate |
| One lasting group, whose requests are granted one by one | Reading a request opens its file, which can wait or fail, and a failure refuses the open |

Readers that were suspended still run until the successor has found them: [1154](1154-users-that-outlive-a-takeover.md).

## Test
`a_waiting_open_outlasts_the_sentinel` in `parvol/tests/mount/eviction.rs`.
