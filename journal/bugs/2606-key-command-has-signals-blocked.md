# 2606. A mount ran `key_command` with signals blocked

## How it showed
An independent test against outside reports used a script that tries one key server under `timeout`, and then another. It served `volume create`, but a mount failed after 30 s.

## Cause
A mount starts its gateway with SIGTERM, SIGINT, SIGHUP and SIGUSR1 blocked, and a mask survives `exec`.

## Fix
The command starts with an empty mask.

## Test
`a_command_has_no_signal_blocked` in `encryption/tests`.
