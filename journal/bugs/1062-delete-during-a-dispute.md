# 1062. An attached volume could be deleted while a node disputed the metadata

## How it showed
An independent test of the fix of [bug 89](89-hostile-node.md) found it, and no release has it. With old metadata that only one server had noticed, `volume delete` destroyed an attached volume and its snapshot without `--force`. A revoked administrator could do so with it.

## Cause
The deletion waited only for one particular refusal, and a dispute gave another. Nor did a dispute hold up commands in general.

## Fix
One check refuses every recorded command during a dispute, except a revocation and a takeover. A deletion without `--force` needs a confirmed volume, whatever the reason that it is not.

## Test
`under_tls_it_takes_the_word_of_two_servers_to_stop_a_manager` in `parvol/tests/returning_nodes`.

## Cost
A stolen node's key can hold up commands until it is revoked. A credential whose revocation only the disputing server knows can still attach a volume that this server does not hold.
