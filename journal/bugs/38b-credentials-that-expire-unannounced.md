# 38b. The credentials of etcd and of a standby expired with no warning

## How it showed
An hour before the manager's credential for etcd expired, `status` said nothing. After that no manager could start. A standby's credential was named by one call in a hundred.

## Cause
The warning looked only at the manager's own credential and at the connections that were open at that moment. A standby connects for each call.

## Fix
A caller's credential is remembered for five seconds. Each manager also knows its credential for etcd, and asks every member of etcd for its certificate once a
minute. Standbys export the earliest expiry too, so the alert covers their credentials for etcd, which the active manager never sees.

## Test
`status_warns_of_the_credentials_of_etcd_and_of_a_standby` in `parvol/tests/security/credentials.rs`. Without the fix, `status` has no warning.
