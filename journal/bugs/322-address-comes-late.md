# 322. A role whose address came late at boot stayed down

## How it showed
`network-online.target` can be reached before an address is there: with DHCP on a second interface, or while IPv6 checks for duplicates. The node ended with an error, and its unit does not restart after one.

## Cause
`EADDRNOTAVAIL` was treated like a port that is taken.

## Fix
A node, a manager and `attach --listen` wait for the address and log that. They wait before they open a store or take a volume, and a signal ends the wait. A port for metrics waits in the background, and holds up nothing.

Rejected on paper: `IP_FREEBIND`, with which a mistyped address gives no message at all, and the node registers where nobody can reach it; and restarting after every error, which also retries a failed disk.

A missing disk is still an error, since it has usually failed or was mistyped. systemd orders the unit after a device or a mount.

## Test
`parvol/tests/environment/addresses.rs`. Without the fix the first role ends at once.
