# 2162. A gateway whose address has moved to another host serves replaced NBD clients

**This bug is open.**

## How it shows
B replaces A as the writer. The gateway is then started on another host, under the same floating address. A reconnects, and overwrites B's data.

## Cause
Replaced clients are listed in a file on the gateway's host ([2161](2161-lookalikes-with-the-printed-name-or-after-a-restart.md)).

## What would fix it
The cluster would have to store the list. In the metadata, a new client's first write would wait for a manager, against C12. In the chunks' logs it needs a new kind of entry, which has not been tried.

## Test
`known_issue_a_gateway_on_another_host_does_not_know_the_replaced_clients` in `parvol/tests/real_clients.rs`.
