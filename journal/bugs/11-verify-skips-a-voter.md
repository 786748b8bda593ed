# 11. `volume verify` said equal while a replica differed

## How it showed
While a chunk was moving, a voter that was down and had missed a write was left out without a word. Without TLS, a node
that had been given the address of another was compared with itself. Both times the command exited with 0.

## Cause
The command left out every member that was not in sync, in order to skip the one being copied. A digest did not say who had made it.

## Fix
The manager lists each chunk's voters, and the command compares exactly those. A digest names its replica by node and serial.
A voter that is absent, or in whose place another replica answers, is reported, and the command fails.

## Test
`verify_fails_without_a_voter_of_a_chunk_that_is_moving` (`parvol/tests/healing.rs`) saw the command succeed, and
`a_digest_from_another_node_or_another_replica_does_not_count` (`client/tests/volume/verify.rs`) got no finding.
