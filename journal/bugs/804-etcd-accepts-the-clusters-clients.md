# 804. A manager starts although etcd accepts the cluster's credentials

## How it showed
An independent test gave etcd a certificate of another authority, and the manager an `etcd_credential` that the cluster's authority had issued. The manager served, and a viewer deleted every key in etcd.

## Cause
The manager compared only the two `ca-cert.pem` files. The one for etcd names the authority of etcd's members, and the danger lies in that of its clients.

## Fix
The manager also refuses an `etcd_credential` whose certificate the cluster's authority issued.
That misses an etcd which trusts both authorities, or checks no client. So a starting manager also asks each member for one key with its own credential, and refuses to start if any answers.
It asks again each minute, and `status` then names that member. Stopping a running manager would protect nothing. etcd logs each rejected connection, and a silent member delays a start by 3 s.

## Test
`managers_share_an_etcd_over_mutual_tls` and `a_manager_refuses_an_etcd_that_trusts_the_clusters_authority_beside_its_own` in `parvol/tests/security/credentials.rs`.
