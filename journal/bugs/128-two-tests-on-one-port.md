# 128. Two tests could choose the same port

## How it showed
`make test` failed at 2884d27, where it had passed before. A gateway could not serve its metrics on port 9577, which was in use. The fault was the tests'.

## Cause
A test drew one of 2,000 ports, checked that it was free, and released it. Its server bound the port seconds later, and another test could draw it meanwhile.
The ports of etcd, of the audit's small clusters and of a stopped `parvol dev` were unprotected in the same way.

## Fix
A socket that does not listen holds each port from the moment that it is chosen, as `parvol dev` already did for its first run. A test's cluster holds its ports once it stops.
`parvol-bench` still releases the ports that the kernel chooses for it, but it runs one cluster at a time.

## Test
Both tests in `parvol/tests/seeing/ports.rs`.
