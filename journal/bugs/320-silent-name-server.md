# 320. One silent name server took away the whole control plane

## How it showed
The managers were given by name, and the first of two name servers stopped answering. Every other program got an answer after 5 s. No node, gateway or command reached a manager again, and no manager reached an etcd that was given by name.

## Cause
The HTTP client looked the name up for each request, even one on an open connection, and gave up after 3 s. So each look-up was abandoned 2 s before the resolver would have asked the second server.

## Fix
`api/src/names.rs` is a cache for the process. A look-up has its own thread and outlives its caller. Only the first for a name is waited for, and a caller that retries waits 11 s for it, which outlasts two silent servers. A first version waited for as long as the resolver took, and the test of [43d](43d-smaller-in-the-control-plane.md) refused that. All its names are looked up side by side: one after another, three names take 15 s, and a command has 6.
Later look-ups refresh the cache in the background, and one that fails leaves the last addresses in use.

Rejected on paper: a longer timeout, which makes each request cost 5 s, so that heartbeats miss their deadline; looking up once, which never follows a manager that moves; and a resolver library, which bypasses `nsswitch.conf`.

## Test
`parvol/tests/environment/names.rs`, with name servers in a network namespace. Both tests fail without the fix.
