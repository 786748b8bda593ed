# 2023. Two mounts in different containers could have one identity

## How it showed
An independent test started two containers of one host in the same tick of the clock. Each ran `parvol mount` with the same pid. The second's `--force` returned after 0.8 s, and the first's database gave 31 old answers.

## Cause
A process was known by its host, its pid and its start time. A takeover that finds its own identity as the owner takes that for a repeated request, and waits for nothing. So does the manager.

## The fix
The digest of the start time also covers the PID namespace, since `OwnerProcess` cannot gain a field. The host's own namespace is left out, so that 0.3.0 still recognises such a process. A check of whether an owner runs also accepts the digest of 0.3.0.
A nonce was not chosen, because `--resume` must compute the identity of another process.

## Test
`a_takeover_waits_although_both_mounts_have_the_same_pid_and_start_time` in `parvol/tests/mount/plain.rs`.
