# 804. A manager starts although etcd accepts the cluster's credentials

## How it showed
An independent test gave etcd a certificate of another authority, and the manager an `etcd_credential` that the cluster's authority had issued. The manager served, and a viewer deleted every key in etcd.

## Cause
The manager compared only the two `ca-cert.pem` files. The one for etcd names the authority of etcd's members, and the danger lies in that of its clients.

## Fix
The manager also refuses an `etcd_credential` whose certificate the cluster's authority issued.
It does not ask etcd, so it still misses one that accepts the cluster's authority beside that of `etcd_credential`.

## Test
`managers_share_an_etcd_over_mutual_tls` in `parvol/tests/security/credentials.rs`.
