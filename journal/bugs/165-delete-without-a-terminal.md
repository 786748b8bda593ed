# 165. `volume delete` asked nothing when there was no terminal

## How it showed
At a terminal, `parvol volume delete db` asks first. Through ssh, in a script, or with its standard error redirected, the same words deleted the volume at once.

## Cause
A question that could not be asked was taken as answered with yes.

## Fix
Without a terminal on both standard input and standard error, the command refuses unless it has `--yes`. `--force` does not stand in for that.

No other command asks a question. Those that can destroy something behave alike with and without a terminal: `node format` needs `--force` for a disk that holds anything,
`manager recover` needs `--no-other-nodes` to give a chunk up, and `tls init` and `tls issue` never overwrite an authority.

## Test
`deleting_asks_at_a_terminal_and_needs_yes_elsewhere` in `parvol/tests/seeing/terminal.rs`. Before the fix, its first command without a terminal deleted the volume.
