# 2025. A stop never ended if the file system was frozen after it had begun

## How it showed
An independent test sent a busy mount SIGTERM. The job that kept it busy then ran `fsfreeze`, and exited.

## Cause
The fix of [2020](2020-stop-of-a-frozen-file-system.md) thawed at the signal, and once more a second later.

## The fix
From then on, each failed try to free the device is followed by a thaw.

## Test
`a_stop_ends_although_the_file_system_is_frozen_while_it_is_busy` in `parvol/tests/mount/stop.rs`.
