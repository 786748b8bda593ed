# 786. A mount missed one revocation, and stopped needlessly for another

## How it showed
An independent test of the fixes to mounts found both.

1. A revoked mount that reached the nodes and no manager still served old data 20 s after a takeover.
2. A credential was renewed and the old one revoked, while the configuration file was missing. The mount killed its database. The fix of [bug 773](773-mount-misses-a-takeover.md) caused this.

## Cause
Only a manager's refusal counted as a revocation, and a gateway that no node admitted still said that it was checking. The mount found a new credential only through the configuration.

## Fix
A gateway with a stalled chunk no longer says that it checks, so the mount asks the nodes itself. It believes two that call it revoked, since one node's word must not stop a database. It looks for a new credential in the old one's directory too.

## Tests
`a_mount_that_reaches_no_manager_hears_of_its_revocation_from_the_nodes` and `a_new_credential_saves_the_writers_although_the_configuration_has_gone` in `parvol/tests/mount/takeover.rs`.
