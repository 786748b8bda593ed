# 332. Nodes whose credentials have expired do not use the connections that they have

**This bug is open.** It loses nothing, and renewing the credentials ends it.

## How it showed
It was found by trying [321](321-new-connection-takes-the-old.md) on the other roles. With the credentials of all three nodes expired, the first write stalls, although they still answer each other's pings.
With only the leader's expired, the others take over and every write is served.

## Cause
Nodes open a connection for each kind of entry when they first need it. A peer that takes no new connection fails its path check and counts as a failed replica. That is right for one node that has run out of file descriptors, and leaves no majority if it holds for two.

## Why the gateway's fix was not copied
This was judged on paper. The only connection that two nodes always have is the one for pings. A node stops reading a connection whose entry its disk cannot take yet, so entries there would hold up the pings, and those prove that a node has not been restored.
Opening every connection at the start would serve until the first of them breaks, and cost seven for each pair of nodes.

## Test
`known_issue_an_attachment_outlives_the_credentials_of_all_its_nodes` in `parvol/tests/security/expiry.rs`.
