# 38a. A renewed gateway could not release its volume

## How it showed
A gateway had taken up a renewed credential, and the old one had expired. A clean stop left the volume owned, so the next attach was
refused without `--force`.

## Cause
The release used the credential that the process had begun with.

## Fix
It uses what the credential's directory holds then, and the first credential only if that fails.

## Test
`a_gateway_drops_the_clients_of_an_authority_that_was_replaced_and_still_releases_its_volume` in `parvol/tests/security/credentials.rs`.
Without the fix, the volume keeps its owner.
