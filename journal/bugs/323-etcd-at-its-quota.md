# 323. With etcd at its quota there was no warning, and then no status

## How it showed
Another user filled a shared etcd, which then answers reads and refuses writes. `status` said ok. After the next change it failed, although a manager that cannot reach etcd at all goes on describing the cluster.

## Cause
Every failed transaction counted as in doubt. The manager settles a doubt by giving up the seat and taking it again, which is a write.

## Fix
`StoreError::Refused` means that a transaction has had no effect and never will. The manager then undoes its digest and stays active. That also covers a refused connection, which now goes to the next member, a denied or oversized request, and our own limit on a transaction's size.
The manager asks etcd for its alarms whenever it looks at the seat, so `status` and the alert tell before any change is tried.

**"Database space exceeded" is not a refusal,** though it reads as one. etcd checks its quota before it proposes a transaction and again when it applies it. If only the second check fails, it applies the transaction and answers with that error.
With etcd 3.4.23 and 32 writers, one of the 32 transactions that got this error had been applied. So after this error the manager reads back a key that the transaction both guards and writes.

A manager that starts while etcd is full still cannot become active, and says why. A failed write to the metadata file stays in doubt.

## Test
`parvol/tests/environment/etcd.rs` fails without the fix. In `manager/tests/stores.rs`, 32 writers run into the quota together, and each checks what it was told against what is stored.
