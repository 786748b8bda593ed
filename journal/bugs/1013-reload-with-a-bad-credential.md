# 1013. A reload restarted a node on a credential that it had just refused

## How it showed
An independent test of the fix of [826](826-reload-with-a-mistake.md) found it, and 0.2.0 has it too. Each node's directory held a revoked credential, or one of another authority. A reload that changed `capacity` then took all nodes down.

## Cause
A running node checks a renewal before it takes it up. A reload loaded the same files with no such check.

## Fix
Before a node is stopped, its successor's credential must pass the checks of a renewal. A reload that would turn TLS on or off is refused too. The cost is that those changes need a restart.

## Tests
`a_reload_restarts_no_node_on_a_credential_that_its_peers_would_refuse` in `parvol/tests/disks/servers.rs`.
