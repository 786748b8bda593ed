# 1467. A change that was garbled on its way to etcd was confirmed

## How it showed
An independent review found it in what [bug 1302](1302-etcd-in-the-clear.md) had left. Without TLS, a flipped bit was stored, and only the next manager found that the metadata was damaged.

## Cause
etcd's answer says nothing of what it has stored.

## Fix
Without TLS, a manager reads each transaction's keys back at its revision. If they differ, it confirms nothing and gives up its seat. The metadata still needs `manager recover`, since etcd cannot check a value before it stores it.

## Cost
One more call to etcd for each decision, without TLS only.

## Test
`a_value_that_is_garbled_on_its_way_is_not_confirmed` in `manager/tests/etcd_members`.
