# 620. One node's revoked credential failed the heartbeats of its server's other nodes

## How it showed
An independent review read it in the code that batches a server's calls. No release had it.

## Cause
A node keeps its old credential if the server's renewed one does not name it. All the nodes shared each batch, which went out with the credential of whichever came first.
A manager refuses a revoked or expired credential in the handshake. That looks like a manager that is down, so the other nodes did not ask again by themselves.
Each lost that heartbeat or poll, warned that it served alone, and raced the same node again 200 ms later. A node that lost for 3.5 s would count as silent.

## Fix
Only nodes with the same credential share a batch, as was already so for connections.

## Test
`a_node_with_a_revoked_credential_silences_no_other_node_of_its_server` in `manager/tests/traffic`. Without the fix, the sound node is told that no manager could answer.
