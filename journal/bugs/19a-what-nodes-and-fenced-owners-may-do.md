# 19a. Fenced owners, nodes and local users could do more than the threat model said

## How it showed
1. A fenced owner forced about a hundred elections a second with `Lead`.
2. A peer that did not hold a chunk could read it with a request for block repair. It could also have asked for entries, or passed for the leader.
3. One heartbeat from a node that held nothing changed any volume's listed owner.
4. Any local user could keep nodes from starting, by making `/dev/shm/parvol-UID` first.

## Cause
`Lead` carries no epoch. A replica heard any node of the cluster. The manager believed any node about any chunk. The witness's directory
had one fixed name in a place that everyone can write.

## Fix
1. `Lead` is refused if the connection's grant is older than the chunk's owner.
2. A replica drops every message from a node that does not hold its chunk. Checking only reads would not do, since a false leader can
   make itself a member. A replica that has missed a move asks the members that it knows about the sender.
3. The manager takes an epoch only from a member of the chunk.
4. A node uses only a directory that its user owns, and makes one with a random suffix if the name is taken.

[The threat model](../../docs/security.md#threat-model) now lists what each credential can still do.

## Test
1. `a_fenced_owner_cannot_move_the_leadership` in `parvol/tests/security/roles.rs`. Without the fix the request was never refused.
2. `node/tests/scenarios/hostile/peer.rs`. Without the fix the outsider was sent the page.
3. `only_a_member_of_a_chunk_is_believed_about_its_owner` in `manager/tests/volumes.rs`. Without the fix the epoch became 1000.
4. `a_witness_has_one_lasting_directory_although_someone_else_has_taken_the_usual_name` in `io/tests/linux_disk.rs`. With the fixed name
   the witness did not open.
